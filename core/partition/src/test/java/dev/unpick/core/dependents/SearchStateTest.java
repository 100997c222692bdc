package dev.unpick.core.dependents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.dependents.DependentSearch.Cursor;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Lead;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SearchStateTest {
  private static final RowRef ROW = new RowRef(3, "tea/1");

  private static Position at(long clock) {
    return Position.before(clock);
  }

  private static Mark.Span span(int step) {
    return new Mark.Span(-step, Long.MIN_VALUE | 6, 2, Position.END, step % 2 == 0);
  }

  private static Mark.Visited visit(int step) {
    return new Mark.Visited(at(step), step % 2 == 0, step % 3 == 0);
  }

  private static Mark.Swing swing(int step) {
    return new Mark.Swing(new Mark.Counter(ROW, step % 5, Position.END), at(step), step);
  }

  /** One of each kind, with no two members alike. */
  private static List<Task> tasks(int step) {
    var source = new Lead.Source("1-" + step, step % 2 == 0, step % 3 == 0);
    Position from = at(step);
    Position until = at(step + 1);
    var lookUps = new Lead.LookUps(4, source, 7, ROW, 10, from, until);
    return List.of(
        new Task.Follow(new Lead.LiveCall(4, source, from, 2)),
        new Task.Follow(new Lead.ReplayedCall(4, source, from)),
        new Task.Follow(new Lead.Parent(4, source, from, "shop", "sell")),
        new Task.Follow(lookUps),
        new Task.Visit(from, source),
        new Task.NextSets(ROW, 12, Map.of(2, Long.MAX_VALUE, 3, 5L), from, until, source),
        new Task.Scans(ROW, from, source),
        new Task.Reader(span(step), from, until, new Task.RowRead(ROW, 8), source),
        new Task.Reader(span(step), from, until, new Task.LookUp(lookUps), source),
        new Task.Reader(span(step), from, until, new Task.Scan(9), source),
        new Task.Reader(span(step), from, until, new Task.Guard(ROW, 5), source));
  }

  private static List<Task> takeAll(SearchState state) {
    return Stream.generate(state::takeTask).takeWhile(Objects::nonNull).toList();
  }

  @Test
  void leadersThatReadEachOthersPagesDoWhatOneWould() {
    var random = new Random(71);
    var steady = new SearchState();
    var stored = new SearchState();
    var pages = new ArrayList<byte[]>();
    int steps = 300;

    for (int step = 1; step <= steps; step++) {
      stored.keepPages();
      for (SearchState each : List.of(steady, stored)) {
        tasks(step).forEach(each::add);
        each.mark(visit(step));
        each.mark(new Mark.Searched(span(step), at(step)));
        each.moveTo(step < steps ? new Cursor(at(step), "pay") : null);
      }
      assertThat(stored.widen(swing(step))).isEqualTo(steady.widen(swing(step)));
      for (int taken = random.nextInt(22); taken > 0; taken--) {
        assertThat(stored.takeTask()).isEqualTo(steady.takeTask());
      }
      if (random.nextBoolean() || step == steps) {
        pages.add(SearchCodec.PAGE.encode(stored.turnPage()));
        if (random.nextBoolean() || step == steps) {
          stored = new SearchState();
          pages.stream().map(SearchCodec.PAGE::decode).forEach(stored::restore);
        }
      }
      assertThat(stored.cursor()).isEqualTo(steady.cursor());
      assertThat(stored.size()).isEqualTo(steady.size());
    }

    for (int step = 1; step <= steps; step++) {
      assertThat(stored.has(visit(step))).isTrue();
      assertThat(stored.searchedFrom(span(step))).isEqualTo(at(step));
    }
    assertThat(takeAll(stored)).isEqualTo(takeAll(steady));
  }
}
