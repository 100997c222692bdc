package dev.unpick.core.repair;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.scout.Signal;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds what a scout asks for. It only reads. */
final class Surveyor {
  private static final int FIRST_STEPS = 8;
  private static final int ROWS_PER_ACTION = 4;
  private static final int MAX_WALK_STEPS = 1024;
  private static final int MAX_STEP_ROWS = 32;
  private static final long TOUCHES = Terms.reads(Cells.ALL) | Terms.writes(Cells.ALL);

  private final Desk desk;
  private final Amendments amendments;

  Surveyor(Desk desk, Amendments amendments) {
    this.desk = desk;
    this.amendments = amendments;
  }

  Signal.Found find(Signal.NeedRow need) {
    var found =
        new Signal.Found(need.scout(), need.request(), new ArrayList<>(), new ArrayList<>());
    addPage(found, need.row(), need.from(), need.steps());
    return found;
  }

  Signal.Found find(Signal.NeedCall need) {
    Action call = amendments.ran(need.parent(), need.index());
    return call == null
        ? new Signal.Found(need.scout(), need.request(), List.of(), List.of())
        : find(need.scout(), need.request(), call.position());
  }

  /** An action, and the first rows that it wrote, since those are likely to be asked for next. */
  Signal.Found find(Position scout, int request, Position position) {
    var found = new Signal.Found(scout, request, new ArrayList<>(), new ArrayList<>());
    if (addStep(found, position) && !found.steps().isEmpty()) {
      found.steps().getFirst().action().run().writes().stream()
          .limit(ROWS_PER_ACTION)
          .forEach(write -> addPage(found, write.row(), position, FIRST_STEPS));
    }
    return found;
  }

  private void addPage(Signal.Found found, RowRef row, Position from, int steps) {
    Parts parts = desk.parts();
    Cells values =
        !parts.schema().has(row.table())
            ? null
            : withinReach(
                () ->
                    Cells.gather(
                        parts.schema().cells(row.table()),
                        cell -> desk.values().before(row, cell, from)));
    if (values == null
        || parts.staging().scratch().clear().cells(values).size() > Signal.MAX_PIECE_BYTES) {
      found.pages().add(new Signal.Page(row, Cells.EMPTY, from, from, true));
      return;
    }
    long term = Terms.row(row);
    Position next = parts.history().ceiling(term, TOUCHES, from);
    int left = steps;
    for (; next != null && left > 0 && addStep(found, next); left--) {
      next = parts.history().next(term, TOUCHES, next);
    }
    Position until =
        next == null ? Position.max(from, Position.after(parts.clock().read())).successor() : next;
    found.pages().add(new Signal.Page(row, values, from, until, next == null || left > 0));
  }

  /** False if the action is too large to send, or its reads take too long to find. */
  private boolean addStep(Signal.Found found, Position position) {
    Draft draft = desk.drafts().get(position);
    Revised stored = desk.action(position, draft == null ? null : draft.created());
    if (stored == null) {
      return true;
    }
    Run run = stored.current();
    Reads reads = hasFewRows(run) ? withinReach(() -> new DraftSource(desk, stored).peek()) : null;
    if (reads == null) {
      return false;
    }
    var step =
        new Signal.Step(
            desk.parts().id(),
            stored.action().with(run.withReads(run.input(), reads)),
            inputOf(stored.action()));
    return step.isSmall(desk.parts().staging().scratch()) && found.steps().add(step);
  }

  private @Nullable String inputOf(Action action) {
    if (action.origin() instanceof Origin.Called) {
      return desk.offered(action.position());
    }
    Run run = desk.draftedRun(action.position());
    return run.isDone() && !desk.rulings().revokes(action) ? run.input() : null;
  }

  private static boolean hasFewRows(Run run) {
    return run.reads().rows().size() + run.writes().size() + run.calls().size() <= MAX_STEP_ROWS;
  }

  private <T> @Nullable T withinReach(Supplier<T> search) {
    desk.values().allow(MAX_WALK_STEPS);
    try {
      return search.get();
    } catch (Suspended e) {
      return null;
    } finally {
      desk.values().liftLimit();
    }
  }
}
