package dev.unpick.core.replay;

import dev.unpick.core.exec.Program;
import dev.unpick.core.exec.Source;
import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.PastRow;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the reads that a hot key's next visits probably will, so that the store has them at hand.
 * It only warms caches, and no draft depends on it.
 */
public final class ReadAhead {
  private final JobResources bench;
  private final Spill spill;
  private final KeyView basis;

  public ReadAhead(JobResources bench, Spill spill) {
    this.bench = bench;
    this.spill = spill;
    basis = new KeyView(bench, new KeyDraft("", List.of(), bench.store, 0));
    bench.store.readAhead();
  }

  public void of(Position position, Visit visit) {
    Action action = visit.created() != null ? visit.created() : bench.history.live(position);
    if (action == null) {
      return;
    }
    Set<RowRef> recorded = rowsOf(action.run());
    recorded.forEach(row -> read(row, position));
    String input = visit.offer() == null ? null : visit.offer().input();
    if (input != null && !input.equals(action.run().input())) {
      for (RowRef row : rehearse(action, input)) {
        if (!recorded.contains(row)) {
          read(row, position);
          var _ = PastRow.find(row, position, basis);
        }
      }
    }
  }

  private void read(RowRef row, Position position) {
    if (!bench.step()) {
      return;
    }
    var _ = bench.history.next(Terms.row(row), Cells.ALL, position);
    var _ = bench.store.get(spill.space(), spill.rowKey(row));
  }

  private static Set<RowRef> rowsOf(Run run) {
    var rows = new HashSet<RowRef>();
    run.reads().rows().forEach(read -> rows.add(read.row()));
    run.writes().stream().map(Write::row).forEach(rows::add);
    return rows;
  }

  /** The rows that another input leads to, as far as the recorded reads tell. */
  private Set<RowRef> rehearse(Action action, String input) {
    Program program = bench.setting.code().forReplay(action, 0, input, _ -> false);
    var source = new AsRecorded(action, new HashSet<>());
    try {
      bench.executions++;
      return rowsOf(bench.setting.executor().run(action, input, program, source));
    } catch (Suspended _) {
      return source.unknown;
    }
  }

  /** It ends a run at the first read that the record lacks, and notes its row. */
  private record AsRecorded(Action action, Set<RowRef> unknown) implements Source {
    @Override
    public Value cell(RowRef row, int cell) {
      Value value = reads().cell(row, cell);
      if (value == null) {
        unknown.add(row);
      }
      return known(value);
    }

    @Override
    public boolean atLeast(RowRef row, int cell, long floor) {
      Reads.Guard guard = reads().guardImplying(row, cell, floor);
      return guard != null ? guard.held() : cell(row, cell).count() >= floor;
    }

    @Override
    public List<String> keys(int table, String from, String to, int limit) {
      return known(reads().keys(table, from, to, limit));
    }

    @Override
    public Position readPoint(int partition, RowRef row) {
      return action.readPoint(partition, row);
    }

    @Override
    public Value remote(int partition, RowRef row, Position point, int cell) {
      return known(reads().lookedUp(partition, row, cell));
    }

    @Override
    public long serial(String sequence, String name) {
      return known(action.run().serial(sequence, name)).number();
    }

    private Reads reads() {
      return action.run().reads();
    }

    private static <T> T known(@Nullable T value) {
      if (value == null) {
        throw new Suspended();
      }
      return value;
    }
  }
}
