package dev.unpick.terminal;

import dev.unpick.model.api.Question;
import dev.unpick.model.view.QuestionItem;
import java.util.ArrayList;
import java.util.List;

/** What a repair asks, and its list. */
public final class QuestionText {
  private QuestionText() {}

  public static String question(Question question) {
    var lines = new ArrayList<String>();
    lines.add(question.text() + ".");
    if (question.open()) {
      lines.add(
          question.advice()
              + ". Then close this question"
              + (question.holdsEffects() ? ", which holds the repair's outside effects." : "."));
    }
    question.closings().forEach(order -> lines.add(RepairText.order(order)));
    String size =
        question.count() == 0
            ? ""
            : " ("
                + Words.count(question.count(), question.kind().entry())
                + (question.likely() == 0 ? "" : ", " + Words.number(question.likely()) + " likely")
                + ")";
    return ChangeText.block(
        (question.open() ? "Question " : "Closed question ") + question.id() + size, lines);
  }

  public static String item(QuestionItem item) {
    String note = item.note() + (item.undone() ? ". It is undone by now" : "");
    return item.action() == null
        ? note
        : ChangeText.block(
            item.label() == null ? item.action().toString() : ChangeText.label(item.label()),
            List.of(note));
  }
}
