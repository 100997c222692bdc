package dev.unpick.core.replay;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Trigger;
import dev.unpick.model.history.Write;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One visit to an erasure, which also deletes the rows that a draft has given its key. A visit
 * looks at a page of the draft's rows. It offers the rest to the next piece: an erasure that only
 * replays have, right after this one. So no action grows with its key.
 */
final class ErasurePiece {
  /** The input of a piece that only replays have. */
  private static final String INPUT = "{}";

  private static final RowRef FIRST_ROW = new RowRef(0, "");

  private final KeyView view;
  private final Revised stored;
  private final Action action;
  private final DraftSource source;

  /** The first row that is left to the next piece. */
  private @Nullable RowRef rest;

  ErasurePiece(KeyView view, Revised stored, DraftSource source) {
    this.view = view;
    this.stored = stored;
    this.source = source;
    action = stored.action();
  }

  /**
   * Null if it stands as published.
   *
   * @param offer from the piece before. A visit without one keeps to the rows that it has
   */
  @Nullable Revision judge(Visit.@Nullable Offer offer, @Nullable Revision drafted) {
    Run recorded = action.run();
    boolean isFirst = action.position().isLive();
    if (isFirst && !recorded.input().equals(Action.WHOLE_KEY)) {
      return null;
    }
    Run published = stored.current();
    var others = new TreeSet<>(Publication.ROW_ORDER);
    if (isFirst || offer != null) {
      addPage(offer == null ? FIRST_ROW : parse(Objects.requireNonNull(offer.input())), others);
    } else if (drafted != null) {
      rowsOf(drafted.run()).filter(it -> !cellsOf(it).equals(Cells.EMPTY)).forEach(others::add);
    }
    rowsOf(published)
        .filter(it -> recorded.write(it) == null && !cellsOf(it).equals(Cells.EMPTY))
        .forEach(others::add);
    rowsOf(recorded).forEach(others::remove);
    Run run =
        Run.erasing(recorded.input(), Stream.concat(rowsOf(recorded), others.stream()).toList());
    RowRef changed =
        Stream.concat(others.stream(), rowsOf(published))
            .filter(row -> (run.write(row) == null) != (published.write(row) == null))
            .findFirst()
            .orElse(null);
    if (changed == null) {
      return null;
    }
    var context = new ReplayContext(view, stored, recorded.input(), source);
    context.trigger = new Trigger.Read(view.setting.partition(), changed, 0, action.position());
    return context.revision(run, null, false);
  }

  private void addPage(RowRef from, Set<RowRef> existing) {
    int limit = view.setting.stageEntries();
    Quota quota = Quota.page(limit);
    for (RowRef row : view.draft.changedRowsFrom(from, limit + 1)) {
      if (quota.isSpent()) {
        rest = row;
        return;
      }
      Cells cells = cellsOf(row);
      quota.spend(cells.chars());
      if (!cells.equals(Cells.EMPTY)) {
        existing.add(row);
      }
    }
  }

  private Cells cellsOf(RowRef row) {
    return Cells.gather(view.setting.schema().cells(row.table()), cell -> source.cell(row, cell));
  }

  private static Stream<RowRef> rowsOf(Run run) {
    return run.writes().stream().map(Write::row);
  }

  /** Queues the next piece, if rows are left for it. */
  void passOn(ChangePropagation spread) {
    if (rest != null) {
      var next =
          new Action(
              action.position().nextChild(),
              action.wallMicros(),
              action.origin(),
              action.key(),
              Action.ERASE,
              action.version(),
              Run.erasing(INPUT, List.of()));
      Position position = next.position();
      spread.queue(
          position, Visit.of(new Visit.Offer(rest.table() + " " + rest.key(), next), null));
    }
  }

  private static RowRef parse(String offered) {
    String[] parts = offered.split(" ", 2);
    return new RowRef(Integer.parseInt(parts[0]), parts[1]);
  }
}
