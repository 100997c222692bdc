package dev.unpick.core.repair;

import dev.unpick.core.attach.DatabaseNames;
import dev.unpick.core.history.Add;
import dev.unpick.core.history.Fix;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.Setting;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Question;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.StoreReader;
import java.util.List;

/**
 * Lists each counter that an epoch moves, if somebody may have moved it by hand as well. The adds
 * that come until the epoch closes count too, since their authors may have seen the wrong value.
 */
final class HandFixes {
  private final Parts parts;
  private final Rulings rulings;
  private final Register<AttemptPhase> phase;

  HandFixes(Parts parts, Rulings rulings, Register<AttemptPhase> phase) {
    this.phase = phase;
    this.parts = parts;
    this.rulings = rulings;
  }

  /**
   * A counter has got its repaired value. Its search did not see the actions from a position on.
   */
  void switched(MovedCounter found, Position unseen) {
    Question.Key question = question(found.row(), found.cell());
    MovedCounter moved = withAddsFrom(unseen, found);
    parts
        .questions()
        .put(
            question,
            parts.questions().get(question, moved.name()) instanceof MovedCounter earlier
                ? earlier.then(moved)
                : moved);
  }

  /** For a job's thread: reads what {@link #switched} will. */
  static void prefetch(MovedCounter found, Setting setting, StoreReader store) {
    String field = setting.schema().fieldName(found.row().table(), found.cell());
    var question = new Question.Key(setting.rulings().repair(), Question.Kind.FIXED_BY_HAND, field);
    var _ = setting.questions().committed(store, question, found.name());
  }

  /** The same for a counter that a plan has drafted anew. */
  void planned(Finding.WouldMove found, Position unseen) {
    MovedCounter moved = found.counter();
    if (!phase.get().publishes()) {
      parts
          .questions()
          .putPlanned(
              found.epoch(), question(moved.row(), moved.cell()), withAddsFrom(unseen, moved));
    }
  }

  private MovedCounter withAddsFrom(Position unseen, MovedCounter found) {
    return !found.isListed() && parts.history().firstAdd(found, unseen) != null
        ? found.listed(List.of())
        : found;
  }

  /** A live action has been committed. */
  void ran(Action action) {
    Position position = action.position();
    for (Add add : Fix.addsOf(action)) {
      Question.Key question = question(add.row(), add.cell());
      if (parts.questions().get(question, add.row().key()) instanceof MovedCounter moved
          && !moved.isListed()
          && moved.standsFor(Revised.never(action), rulings.repair())
          && parts.history().firstAdd(moved, position) != null) {
        parts
            .questions()
            .put(
                question,
                moved.listed(
                    add.amount() == moved.shift() && Fix.wasAskedFor(action, add)
                        ? List.of(position)
                        : List.of()));
      }
    }
  }

  private Question.Key question(RowRef row, int cell) {
    return new Question.Key(
        rulings.repair(),
        Question.Kind.FIXED_BY_HAND,
        Attached.is(parts.service().service())
            ? new DatabaseNames(parts.service().name(), parts.rows()).fieldName(row, cell)
            : parts.schema().fieldName(row.table(), cell));
  }
}
