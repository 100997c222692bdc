package dev.unpick.terminal;

import dev.unpick.model.api.Question;
import dev.unpick.model.view.QuestionItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** What a repair asks, and its list. */
public final class QuestionText {
  private QuestionText() {}

  /** One paragraph for those that differ only in their subjects, which explains the first. */
  public static List<String> questions(List<Question> questions) {
    var paragraphs = new LinkedHashMap<List<Object>, String>();
    for (Question each : questions) {
      String wording = each.text().replace(each.subject(), "");
      paragraphs.compute(
          List.of(wording, each.open(), each.holdsEffects()),
          (_, earlier) ->
              earlier == null
                  ? question(each)
                  : earlier
                      + "\n"
                      + ChangeText.block(heading(each) + ", likewise", closings(each)));
    }
    return List.copyOf(paragraphs.values());
  }

  public static String question(Question question) {
    var lines = new ArrayList<String>();
    lines.add(question.text() + ".");
    if (question.open()) {
      lines.add(
          question.advice()
              + ". Then close this question"
              + (question.holdsEffects() ? ", which holds the repair's outside effects." : "."));
    }
    lines.addAll(closings(question));
    return ChangeText.block(heading(question), lines);
  }

  private static List<String> closings(Question question) {
    return question.closings().stream().map(RepairText::order).toList();
  }

  private static String heading(Question question) {
    String size =
        question.count() == 0
            ? ""
            : " ("
                + Words.count(question.count(), question.kind().entry())
                + (question.likely() == 0 ? "" : ", " + Words.number(question.likely()) + " likely")
                + ")";
    return (question.open() ? "Question " : "Closed question ") + question.id() + size;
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
