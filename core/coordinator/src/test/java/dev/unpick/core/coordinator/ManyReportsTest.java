package dev.unpick.core.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.question.ListSize;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One thread keeps up with a repair that keeps every partition busy. */
final class ManyReportsTest {
  private static final Control.Author ANN = new Control.Author("ann", "wrong", "");
  private static final long SECOND = 1_000_000;

  /** With the directive that answers it, and its part of the steps. */
  private static final long BYTES_PER_REPORT = 30_000;

  @ParameterizedTest
  @ValueSource(ints = {2_000, 10_000})
  void itsWorkIsBoundedByTheTimeAndThePartitions_notByTheirProduct(int partitions) {
    var cluster = new BusyCluster(partitions);
    cluster.allocatedBytes = 0;
    cluster.messages = 0;
    cluster.directives = 0;

    RepairView repair = revoke(cluster);
    while (repair.state() != RepairView.State.DONE) {
      cluster.runFor(SECOND / 4);
      repair = cluster.order(new Control.Show(repair.id()));
      assertThat(repair.outage()).isNull();
      assertThat(cluster.now - repair.createdMicros()).isLessThan(30 * SECOND);
    }

    long micros = cluster.now - repair.createdMicros();
    long switchedAt =
        cluster.partitions.stream().mapToLong(it -> it.switchedAt).max().orElseThrow();
    assertThat(repair.blockedMicros() - repair.createdMicros()).isLessThan(SECOND / 2);
    assertThat(repair.doneMicros() - switchedAt).isLessThan(SECOND / 2);
    // Each partition hears of a few turns in the repair, and answers. The rest has a fixed rate.
    long allowed = 6L * partitions + 12_000 * micros / SECOND;
    assertThat(cluster.messages).isLessThan(allowed);
    assertThat(cluster.directives).isLessThan(allowed);
    assertThat(cluster.allocatedBytes).isLessThan(BYTES_PER_REPORT * allowed);
  }

  @Test
  void aCoordinatorThatIsBehindTakesNobodyForAbsent_butStillFindsALostNode() {
    var cluster = new BusyCluster(2_000);
    cluster.pace = 0;
    RepairView repair = revoke(cluster);

    for (int second = 0; second < 3; second++) {
      cluster.pace = second % 2;
      cluster.runFor(SECOND);
      assertThat(cluster.order(new Control.Show(repair.id())).outage()).isNull();
    }
    assertThat(cluster.unreadMicros()).isGreaterThan(SECOND);

    cluster.lostNodes.add(3);
    cluster.pace = 20;
    cluster.runFor(3 * SECOND);
    assertThat(requireNonNull(cluster.order(new Control.Show(repair.id())).outage()).absent())
        .hasSize(100);
  }

  @Test
  void aPartOfAListCostsNoMoreAfterManyOthers() {
    var repairs = new RepairStore(new Staging(new MemoryStore(), 1, 16));
    Repair repair = repairs.create(List.of(), "decide", ANN, 1);
    var question = new Question.Key(repair.id, Question.Kind.UNKNOWN_AUTHOR, "");
    var part = List.of(new ListSize(question, 1, 0, 1, 1));

    long before = BusyCluster.allocatedSoFar();
    IntStream.rangeClosed(1, 10_000).forEach(it -> repairs.questions().take(it, part, 1));

    assertThat(repairs.questions().open().getFirst().count()).isEqualTo(10_000);
    assertThat(BusyCluster.allocatedSoFar() - before).isLessThan(2_000 * 10_000);
  }

  private static RepairView revoke(BusyCluster cluster) {
    var all = List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE));
    return cluster.order(new Control.Revoke(ANN, all, true));
  }
}
