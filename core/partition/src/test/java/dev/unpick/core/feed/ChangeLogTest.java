package dev.unpick.core.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.FeedPlace;
import dev.unpick.model.api.Query;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  private static final int HALF = 1 << 20;
  private static final int ROW = 50_000;
  private static final int LARGE_ROW = 300_000;

  /** A leader, on a store that has some batches of another. */
  private static final class Leader {
    final MemoryStore store = new MemoryStore();
    final List<Batch> batches = new ArrayList<>();
    final Staging staging;
    final ChangeLog log;
    long now;

    Leader(List<Batch> restored, long now) {
      restored.forEach(store::apply);
      staging = new Staging(store, 1, 16);
      log = new ChangeLog(staging, new ErasedKeys(staging, false), HALF, 4 * HALF);
      this.now = now;
    }

    void write(int rows, int bytes) {
      for (int row = 0; row < rows; row++) {
        staging.put(Spaces.ROWS, Keys.of(row), new byte[bytes]);
      }
      log.tick(++now);
      Batch batch = log.record(staging.seal(), now);
      if (batch != null) {
        batches.add(batch);
        assertThat(store.apply(batch)).isTrue();
      }
    }

    FeedPlace join() {
      FeedPlace start = requireNonNull(log.read(null, 0, now).next());
      write(0, 0);
      return requireNonNull(read(start).next());
    }

    Query.Changes read(FeedPlace place) {
      return log.read(place, 256 << 10, now);
    }

    int loggedBytes() {
      return store.scan(Spaces.FEED, new byte[0], null, 10_000).stream()
          .mapToInt(Store.Entry::bytes)
          .sum();
    }
  }

  private final Leader leader = new Leader(List.of(), 0);

  @Test
  void theLogIsBoundedAndOnlyAFollowerThatFallsOutOfItIsLost() {
    FeedPlace slow = leader.join();
    FeedPlace quick = slow;
    for (int batch = 0; batch < 100; batch++) {
      leader.write(1, ROW);
      quick = requireNonNull(leader.read(quick).next());
      assertThat(leader.loggedBytes()).isLessThan(2 * (HALF + 2 * ROW));
      if (batch * ROW < HALF) {
        assertThat(leader.read(slow).next()).isNotNull();
      }
    }
    assertThat(leader.read(slow).next()).isNull();
  }

  @Test
  void anAnswerEndsBetweenBatchesUnlessOneIsVeryLarge() {
    FeedPlace place = leader.join();
    leader.write(10, ROW);
    leader.write(40, ROW);

    Query.Changes first = leader.read(place);
    Query.Changes second = leader.read(requireNonNull(first.next()));

    assertThat(first.rows().length / ROW).isEqualTo(10);
    assertThat(second.rows().length / ROW).isBetween(20, 24);
    assertThat(second.more()).isTrue();
  }

  @Test
  void aBatchThatTheLogWouldMakeTooLargeLosesItsFollowersInstead() {
    FeedPlace place = leader.join();
    leader.write(50, ROW);

    assertThat(leader.loggedBytes()).isLessThan(ROW);
    assertThat(leader.read(place).next()).isNull();
    assertThat(leader.join().copyFrom()).isNotNull();
  }

  @Test
  void aRestoredBackupKeepsOnlyThePlacesThatItHadReached() {
    FeedPlace before = leader.join();
    leader.write(1, 10);
    var restored = new Leader(List.copyOf(leader.batches), 1000);
    leader.write(1, 20);
    FeedPlace after = requireNonNull(leader.read(before).next());

    assertThat(restored.read(after).next()).isNull();
    restored.write(1, 30);
    assertThat(requireNonNull(restored.read(before).next()).mark().number())
        .isEqualTo(after.mark().number());
    assertThat(restored.read(after).next()).isNull();
  }

  @Test
  void aLargeRowThatWasReadAfterTheBackupLosesItsFollowerToo() {
    FeedPlace start = leader.join();
    leader.write(1, LARGE_ROW);
    var restored = new Leader(List.copyOf(leader.batches), 1000);
    leader.write(1, LARGE_ROW + 100);

    Query.Changes read = leader.read(start);

    assertThat(leader.loggedBytes()).isLessThan(200);
    assertThat(read.rows().length).isBetween(LARGE_ROW + 100, LARGE_ROW + 200);
    assertThat(restored.read(requireNonNull(read.next())).next()).isNull();
    assertThat(leader.read(requireNonNull(read.next())).next()).isNotNull();
  }
}
