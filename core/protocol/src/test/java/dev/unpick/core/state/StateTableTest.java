package dev.unpick.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StateTableTest {
  private static final int SPACE = 40;
  private static final int KEYS = 5000;

  /** The first leader's filter fills a level, and the second has none. */
  @Property(tries = 20)
  void aTableThatBeganEmptyAgreesWithAMapAcrossLateCommitsAndLeaders(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var store = new MemoryStore();
    var expected = new TreeMap<Long, Long>();
    for (int term = 1; term <= 2; term++) {
      var staging = new Staging(store, term, 16);
      if (term == 1) {
        staging.begin(SPACE);
      }
      StateTable<Long, Long> table =
          staging.table(SPACE, key -> Keys.of(key.longValue()), Codec.NUMBER);
      var proposed = new ArrayDeque<Batch>();
      for (long step = 0; step < 4 * KEYS; step++) {
        long key = random.nextLong(random.nextLong(KEYS) + 1);
        assertThat(table.get(key)).isEqualTo(expected.get(key));
        Long value = random.nextInt(4) == 0 ? null : step;
        table.put(key, value);
        expected.compute(key, (_, _) -> value);
        // Some batches see many scans, and some none.
        if (random.nextInt(32) == 0) {
          long from = Math.max(0, key - random.nextInt(8));
          long to = from + random.nextInt(32);
          int limit = 1 + random.nextInt(16);
          assertThat(table.scan(Keys.of(from), Keys.of(to), limit))
              .map(StateTable.Found::value)
              .containsExactlyElementsOf(
                  expected.subMap(from, to).values().stream().limit(limit).toList());
        }
        if (random.nextInt(16) == 0) {
          Optional.ofNullable(staging.seal()).ifPresent(proposed::add);
        }
        while (proposed.size() > 3 + random.nextInt(5)) {
          assertThat(store.apply(proposed.getFirst())).isTrue();
          staging.committed(proposed.removeFirst().id());
        }
      }
      Optional.ofNullable(staging.seal()).ifPresent(proposed::add);
      proposed.forEach(store::apply);
    }
  }

  @Example
  void aReadThatEndsInAnErrorLeavesNoTraceInTheCache() {
    var store = new MemoryStore();
    var first = new Staging(store, 1, 16);
    first.<Long, Long>table(SPACE, key -> Keys.of(key.longValue()), Codec.NUMBER).put(7L, 1000L);
    store.apply(Objects.requireNonNull(first.seal()));
    var overflows = new AtomicBoolean(true);
    var fragile =
        new Codec<Long>(
            (out, number) -> out.number(number),
            in -> {
              if (overflows.getAndSet(false)) {
                throw new StackOverflowError();
              }
              return in.number();
            });
    StateTable<Long, Long> table =
        new Staging(store, 2, 16).table(SPACE, key -> Keys.of(key.longValue()), fragile);

    assertThatThrownBy(() -> table.get(7L)).isInstanceOf(StackOverflowError.class);
    assertThat(table.get(7L)).isEqualTo(1000);
  }

  @Example
  void allOfALeadersTablesTogetherKeepWithinItsMemory() {
    var store = new MemoryStore();
    var staging = new Staging(store, 1, 2048, () -> 4 << 20);
    var loads = new AtomicInteger();
    var counting =
        new Codec<Long>(
            (out, number) -> out.number(number),
            in -> {
              loads.incrementAndGet();
              return in.number();
            });
    List<StateTable<Long, Long>> tables =
        IntStream.range(0, 20)
            .mapToObj(
                space ->
                    staging.<Long, Long>table(
                        SPACE + space, key -> Keys.of(key.longValue()), counting))
            .toList();
    for (long key = 0; key < 2000; key++) {
      for (StateTable<Long, Long> table : tables) {
        table.put(key, key);
      }
      Batch batch = Objects.requireNonNull(staging.seal());
      store.apply(batch);
      staging.committed(batch.id());
    }

    for (StateTable<Long, Long> table : tables) {
      LongStream.range(0, 2000).forEach(key -> assertThat(table.get(key)).isEqualTo(key));
    }
    int measuredBytesPerEntry = 250;
    assertThat((20 * 2000 - loads.get()) * measuredBytesPerEntry).isBetween(1, 2 << 20);
  }

  @Example
  void aFilterThatMayNotGrowStillHasEveryKey() {
    var filter = new KeyFilter(() -> 0);
    IntStream.range(0, 50_000).forEach(filter::add);

    assertThat(IntStream.range(0, 50_000).allMatch(filter::mayHold)).isTrue();
  }

  @Example
  void twoTablesOfASpaceCannotShareATag() {
    var staging = new Staging(new MemoryStore(), 1, 16);
    staging.register(SPACE, 'x', Codec.NUMBER, 0L);
    staging.register(SPACE + 1, 'x', Codec.NUMBER, 0L);

    assertThatIllegalStateException()
        .isThrownBy(() -> new Timelines<>(staging, SPACE, 'x', Encoder::flag, Timelines.NO_VALUE))
        .withMessageContaining("tag x in space " + SPACE);
  }
}
