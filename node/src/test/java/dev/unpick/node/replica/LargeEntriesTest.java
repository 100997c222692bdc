package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.Batch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LargeEntriesTest {
  private final Batch large = batchOf(9 << 20);
  private final LargeEntries patient = new LargeEntries(Duration.ofDays(1));
  private final LargeEntries.Turn first = patient.new Turn();

  @Test
  void anotherLeaderWaitsUntilAllOfTheFirstsAreApplied() throws InterruptedException {
    first.begin(large);
    first.begin(large);
    first.end();

    Thread second = waitingLeader();
    first.end();

    second.join();
  }

  @Test
  void aLeaderThatIsDroppedGivesUpItsTurnOnlyOnce() throws InterruptedException {
    first.begin(large);
    Thread second = waitingLeader();

    first.abandon();
    second.join();
    first.end();

    waitingLeader().interrupt();
  }

  @Test
  void aClaimKeepsOthersOutUntilItsBatchIsApplied() {
    LargeEntries.Turn second = patient.new Turn();
    first.begin(large);
    assertThat(first.claim()).isTrue();
    first.end();
    assertThat(second.claim()).isFalse();

    assertThat(first.begin(batchOf(1))).isTrue();
    first.end();

    assertThat(second.claim()).isTrue();
  }

  @Test
  void aClaimThatLeadsToNoBatchIsGivenUp() {
    assertThat(first.claim()).isTrue();
    first.pass();

    assertThat(patient.new Turn().claim()).isTrue();
  }

  @Test
  void anOrdinaryBatchNeverWaits() {
    first.begin(large);

    assertThat(patient.new Turn().begin(batchOf(4 << 20))).isFalse();
  }

  @Test
  void aGroupThatCannotCommitOnlyDelaysTheOthers() {
    var brisk = new LargeEntries(Duration.ofMillis(1));
    brisk.new Turn().begin(large);

    assertThat(brisk.new Turn().begin(large)).isTrue();
  }

  private Thread waitingLeader() {
    Thread leader = Thread.ofPlatform().daemon().start(() -> patient.new Turn().begin(large));
    while (leader.getState() != Thread.State.TIMED_WAITING) {
      assertThat(leader.isAlive()).as("it waits for its turn").isTrue();
      Thread.onSpinWait();
    }
    return leader;
  }

  /** A value of this size, and its record. */
  private static Batch batchOf(int length) {
    byte[] bytes = new byte[length];
    var put = new Batch.Put(1, new byte[] {1}, bytes);
    var record = new Batch.Append(1, bytes, new long[0]);
    return new Batch(1, 0, List.of(put), List.of(), List.of(record), 0);
  }
}
