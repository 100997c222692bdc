package dev.unpick.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TimelinesTest {
  private static final int WIDE = 64;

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

  @Test
  void theLargerPagesOfTheFirstReleaseStayWhole() {
    var store = new MemoryStore();
    storeWideBranch(store);

    asNewLeader(store, lists -> lists.put(7L, Position.live(15, 1), 1, true));
    asNewLeader(store, lists -> lists.remove(7L, Position.live(330, 1)));

    asNewLeader(
        store,
        lists -> {
          var clocks = new ArrayList<Long>();
          for (var item = lists.next(7L, Position.START, 1);
              item != null;
              item = lists.next(7L, item.position(), 1)) {
            clocks.add(item.position().clock());
          }
          assertThat(clocks).hasSize(WIDE).isSorted().contains(15L).doesNotContain(330L);
        });
  }

  /** A root over one branch, over as many leaves as that release allowed, with an item each. */
  private static void storeWideBranch(MemoryStore store) {
    var pages = new TreeMap<Integer, Encoder>();
    int branch = WIDE + 1;
    var children = new Encoder().number(0).number(0).number(WIDE);
    for (int leaf = 1; leaf <= WIDE; leaf++) {
      Position position = Position.live(10L * leaf, 1);
      pages.put(leaf, new Encoder().number(0).number(1).position(position).mask(1).number(0));
      children.position(position).mask(1).number(leaf);
    }
    pages.put(branch, children);
    var root = new Encoder().number(branch).number(0).number(1);
    pages.put(0, root.position(Position.live(10, 1)).mask(1).number(branch));
    var puts = new ArrayList<Batch.Put>();
    pages.forEach(
        (number, page) -> {
          byte[] key = Staging.tagged('t', new Encoder().number(number).number(7).toBytes());
          puts.add(new Batch.Put(0, key, page.toBytes()));
        });
    store.apply(new Batch(1, 0, puts, List.of(), List.of(), 0));
  }

  @Test
  void theCallsOfReplayOnlyChainsAreFoundByANewLeader() {
    var store = new MemoryStore();
    var all = new TreeSet<Position>();
    for (int chain = 0; chain < 3; chain++) {
      Position call = Position.live(7 + chain / 2, 1);
      for (int depth = 0; depth < 70; depth++) {
        all.add(call);
        call = call.child(chain, 1_000_003L * depth, null);
      }
    }
    asNewLeader(store, lists -> all.forEach(position -> lists.put(1L, position, 1, true)));

    asNewLeader(
        store,
        lists -> {
          for (Position position : all.headSet(all.last())) {
            assertThat(lists.next(1L, position, 1).position()).isEqualTo(all.higher(position));
          }
        });
  }

  private static void asNewLeader(MemoryStore store, Consumer<Timelines<Long, Boolean>> work) {
    var staging = new Staging(store, 1, 2);
    work.accept(new Timelines<>(staging, 0, 't', Encoder::number, Timelines.NO_VALUE));
    Optional.ofNullable(staging.seal()).ifPresent(store::apply);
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
