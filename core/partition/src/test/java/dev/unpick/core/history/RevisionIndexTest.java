package dev.unpick.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.Spaces;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RevisionIndexTest {
  private final MemoryStore store = new MemoryStore();
  private final ArrayDeque<Batch> proposed = new ArrayDeque<>();
  private final TreeMap<Long, List<RevisionRef>> expected = new TreeMap<>();
  private long term = 1;
  private Staging staging = new Staging(store, term, 4);
  private RevisionIndex index = new RevisionIndex(staging);

  @Test
  void itAnswersLikeAMapThroughSplitsExpiryLateCommitsAndNewLeaders() {
    var random = new SplittableRandom(1);
    long horizon = 1;
    for (int step = 1; step <= 60_000; step++) {
      long end = 40_000 + 3L * step;
      add(random.nextBoolean() ? end : random.nextLong(horizon, end), step);
      long asked = random.nextLong(1, end);
      assertThat(index.refs(at(asked))).isEqualTo(expected.getOrDefault(asked, List.of()));
      if (random.nextInt(2000) == 0) {
        horizon = random.nextLong(horizon, horizon + (end - horizon) / 8);
        index.expireBefore(Position.before(horizon));
        expected.headMap(horizon).clear();
      }
      if (random.nextInt(50) == 0) {
        commitAllBut(random.nextInt(4));
      }
      if (step % 20_000 == 0) {
        commitAllBut(0);
        for (long clock = 1; clock <= end; clock += 1 + random.nextInt(8)) {
          assertThat(RevisionPage.of(store, at(clock)).refs(at(clock)))
              .isEqualTo(expected.getOrDefault(clock, List.of()));
        }
        staging = new Staging(store, ++term, 4);
        index = new RevisionIndex(staging);
      }
    }
  }

  @Test
  void expiryEmptiesTheStoreButForOnePage() {
    for (long clock = 1; clock <= 1000; clock++) {
      add(clock, clock);
    }
    commitAllBut(0);

    index.expireBefore(Position.before(1000));
    commitAllBut(0);

    assertThat(store.scan(Spaces.REVISION_INDEX, new byte[0], null, 10))
        .flatMap(page -> RevisionPage.CODEC.decode(page.value()).items())
        .containsExactly(new RevisionPage.Item(at(1000), expected.lastEntry().getValue()));
  }

  /** Every page then comes from a split, and none from the store. */
  @Test
  void aLargeRepairInRisingOrderKeepsFewPagesInMemory() {
    for (long clock = 1; clock <= 100_000; clock++) {
      add(clock, clock);
      if (clock % 500 == 0) {
        commitAllBut(1);
      }
    }

    assertThat(index.knownRanges()).isLessThan(600);
    expected.forEach((clock, refs) -> assertThat(index.refs(at(clock))).isEqualTo(refs));
  }

  private void add(long clock, long address) {
    var ref = new RevisionRef(term, address, address % 2 == 0);
    index.add(at(clock), ref);
    expected.computeIfAbsent(clock, _ -> new ArrayList<>()).add(ref);
  }

  private void commitAllBut(int batches) {
    Batch sealed = staging.seal();
    if (sealed != null) {
      proposed.add(sealed);
    }
    while (proposed.size() > batches) {
      assertThat(store.apply(proposed.element())).isTrue();
      staging.committed(proposed.remove().id());
    }
  }

  private static Position at(long clock) {
    return Position.live(clock, 1);
  }
}
