package dev.unpick.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SeriesTest {
  private static final Span SPAN = new Span(1_800_000_000_000_000L, 1_800_000_000_100_003L);
  private static final Duration GAP = Duration.ofMillis(7);
  private static final Field<Long> NUMBER = Table.of("test", "items").integer("number");

  @Property(tries = 100)
  void anyWindowsGiveEachTaskOnceAndTheSameTasks(
      @ForAll @IntRange(max = 500) int count,
      @ForAll @IntRange(min = 10, max = 50_000) int window) {
    Series series =
        Series.of(1, count, SPAN)
            .each((item, random) -> Task.set("ann", NUMBER, "first-" + item, random.nextLong()))
            .then(GAP, (item, _, out) -> out.accept(Task.set("ann", NUMBER, "then-" + item, 0L)));
    long end = Span.starting(SPAN.toMicros(), GAP).toMicros();
    var whole = new HashSet<Task>();
    series.between(SPAN.fromMicros(), end, (_, task) -> whole.add(task));

    var inParts = new ArrayList<Task>();
    for (long from = SPAN.fromMicros(); from < end; from += window) {
      series.between(from, from + window, (_, task) -> inParts.add(task));
    }

    assertThat(inParts).hasSize(2 * count);
    assertThat(new HashSet<>(inParts)).isEqualTo(whole);
  }

  @Test
  void aRateGivesThatManyASecond() {
    var due = new ArrayList<Long>();

    Series.atRate(1, 25_000, 0)
        .each((item, _) -> Task.set("ann", NUMBER, "row", item))
        .between(5_000_000, 6_000_000, (micros, _) -> due.add(micros));

    assertThat(due).hasSize(25_000).startsWith(5_000_000L, 5_000_040L);
  }
}
