package dev.unpick.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TimelinesTest {
  /** A tiny cache and late commits make every page pass through eviction and the store. */
  @Property(tries = 20)
  void agreesWithASortedMapAcrossBatchesAndLeaders(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var store = new MemoryStore();
    var expected = new TreeMap<Position, Long>();
    for (int term = 1; term <= 4; term++) {
      var staging = new Staging(store, term, 2);
      var lists = new Timelines<Long, Long>(staging, 0, 't', Encoder::number, Codec.NUMBER);
      var proposed = new ArrayDeque<Batch>();
      int removals = term % 2 == 0 ? 9 : 1;
      for (int step = 0; step < 8000; step++) {
        Position position = Position.live(random.nextInt(7000), 1);
        long mask = 1L << random.nextInt(random.nextInt(40) + 1);
        if (random.nextInt(10) < removals) {
          position = Objects.requireNonNullElse(expected.ceilingKey(position), position);
          lists.remove(7L, position);
          expected.remove(position);
        } else {
          lists.put(7L, position, mask, mask);
          expected.put(position, mask);
        }
        if (step % 16 == 0) {
          Position from = Position.live(random.nextInt(7000), 1);
          assertFinds(lists.next(7L, from, mask), expected.tailMap(from, false), mask);
          assertFinds(lists.ceiling(7L, from, mask), expected.tailMap(from, true), mask);
          assertFinds(
              lists.previous(7L, from, mask), expected.headMap(from, false).descendingMap(), mask);
          Optional.ofNullable(staging.seal()).ifPresent(proposed::add);
        }
        while (proposed.size() > 3) {
          assertThat(store.apply(proposed.getFirst())).isTrue();
          staging.committed(proposed.removeFirst().id());
        }
      }
      Optional.ofNullable(staging.seal()).ifPresent(proposed::add);
      proposed.forEach(store::apply);
    }
  }

  private static void assertFinds(
      Timelines.Item<Long> found, Map<Position, Long> candidates, long mask) {
    var first =
        candidates.entrySet().stream().filter(entry -> entry.getValue() == mask).findFirst();
    assertThat(found)
        .isEqualTo(
            first.map(entry -> new Timelines.Item<>(entry.getKey(), mask, mask)).orElse(null));
  }
}
