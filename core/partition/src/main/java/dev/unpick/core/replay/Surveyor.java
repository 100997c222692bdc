package dev.unpick.core.replay;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.ReadAges;
import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.core.scout.Signal;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a scout asks for in one key. It only reads, and a draft that is still being revisited
 * may mislead it, which costs the scout a wrong prediction.
 */
public final class Surveyor {
  private static final int FIRST_STEPS = 8;
  private static final int ROWS_PER_ACTION = 4;
  private static final int MAX_STEP_ROWS = 32;
  private static final long TOUCHES = Terms.reads(Cells.ALL) | Terms.writes(Cells.ALL);

  private final KeyView view;
  private final Setting setting;
  private final Signal.Found found;
  private final Encoder scratch = new Encoder();

  /** It adds to the lists of what is found. */
  public Surveyor(KeyView view, Signal.Found found) {
    this.view = view;
    this.found = found;
    setting = view.setting;
  }

  /** An action, and the first rows that it wrote, since those are likely to be asked for next. */
  public void addAction(Position position) {
    if (addStep(position) && !found.steps().isEmpty()) {
      found.steps().getFirst().action().run().writes().stream()
          .limit(ROWS_PER_ACTION)
          .forEach(write -> addPage(write.row(), position, FIRST_STEPS));
    }
  }

  /** A row as it is drafted before a position, and the next actions that touch it. */
  public void addPage(RowRef row, Position from, int steps) {
    Schema schema = setting.schema();
    Cells values =
        !schema.has(row.table())
            ? null
            : withinReach(
                () -> Cells.gather(schema.cells(row.table()), cell -> view.value(row, cell, from)));
    if (values == null || scratch.clear().cells(values).size() > Signal.MAX_PIECE_BYTES) {
      found.pages().add(new Signal.Page(Signal.OWN, row, Cells.EMPTY, from, from, true));
      return;
    }
    long term = Terms.row(row);
    Position next = view.history().ceiling(term, TOUCHES, from);
    int left = steps;
    for (; next != null && left > 0 && addStep(next); left--) {
      next = view.history().next(term, TOUCHES, next);
    }
    Position until = next == null ? Position.max(from, view.complete()).successor() : next;
    found
        .pages()
        .add(new Signal.Page(Signal.OWN, row, values, from, until, next == null || left > 0));
  }

  /** The next actions that look up another partition's row, for as long as they are this key's. */
  public void addLookUps(Signal.NeedRow need, Position first) {
    long term = Terms.remote(need.source(), need.row(), false);
    Position next = first;
    boolean stuck = false;
    for (int left = need.steps(); next != null && left > 0 && !stuck; left--) {
      Revised reader = view.drafted(next);
      if (reader != null && !reader.action().key().equals(view.draft.key)) {
        break;
      }
      stuck = !addStep(next);
      next = stuck ? next : view.history().next(term, ReadAges.any(Cells.ALL), next);
    }
    Position until = Objects.requireNonNullElse(next, Position.END);
    found
        .pages()
        .add(
            new Signal.Page(
                need.source(), need.row(), Cells.EMPTY, need.from(), until, stuck || next == null));
  }

  /** False if the action is too large to send, or its reads take too long to find. */
  private boolean addStep(Position position) {
    Revised drafted = view.drafted(position);
    if (drafted == null || !drafted.action().key().equals(view.draft.key)) {
      return true;
    }
    Revised stored =
        Objects.requireNonNullElse(view.published(position), Revised.never(drafted.action()));
    Run run = stored.current();
    Reads reads =
        hasFewRows(run)
            ? withinReach(
                () ->
                    new DraftSource(view, Lineage.alone(stored), SerialGrant.Kind.PEEKED, List.of())
                        .peek())
            : null;
    if (reads == null) {
      return false;
    }
    var step =
        new Signal.Step(
            setting.partition(),
            stored.action().with(run.withReads(run.input(), reads)),
            inputOf(drafted));
    return step.isSmall(scratch) && found.steps().add(step);
  }

  private @Nullable String inputOf(Revised drafted) {
    if (drafted.action().origin() instanceof Origin.Called) {
      return drafted.offered();
    }
    Run run = drafted.current();
    return run.isDone() && !setting.rulings().revokes(drafted.action()) ? run.input() : null;
  }

  private static boolean hasFewRows(Run run) {
    return run.reads().rows().size() + run.writes().size() + run.calls().size() <= MAX_STEP_ROWS;
  }

  private <T> @Nullable T withinReach(Supplier<T> search) {
    try {
      return search.get();
    } catch (Suspended e) {
      view.takePause();
      return null;
    }
  }
}
