package dev.unpick.lab.simulate;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;

/** Goes through the repairs' questions while the cluster is at rest. */
record Reviewer(
    Dice dice, Inspection inspector, Repairs repairs, OrdersAreAsGiven orders, Lapsed lapsed) {
  private static final String REASON = "fixes by hand";

  /** Takes some of the listed adds for fixes, and leaves a plan that undoes them. */
  void undoSomeFixes() {
    var fixes = new LinkedHashSet<Amendment>();
    for (Question question : inspector.questions()) {
      if (question.kind() == Question.Kind.FIXED_BY_HAND && dice.percent(50)) {
        for (QuestionItem item : inspector.questionItems(question.id(), Paging.first(2)).items()) {
          fixes.add(Amendment.undo(Objects.requireNonNull(item.action())));
        }
      }
    }
    if (!fixes.isEmpty()) {
      var order = new AmendmentOrder(List.copyOf(fixes), REASON, null, false);
      orders.note(Caller.of(Desk.OPERATOR), order);
      inspector.amend(new Control.Author(Desk.OPERATOR, REASON, REASON), order);
    }
  }

  void closeAll() {
    lapsed.read(inspector);
    for (Question question : inspector.questions()) {
      // The list of a repair that is still publishing is not complete.
      if (repairs.of(question.repair()).doneAt != Repairs.NEVER) {
        inspector.closeQuestion(question.id(), question.count(), "reviewed");
      }
    }
  }
}
