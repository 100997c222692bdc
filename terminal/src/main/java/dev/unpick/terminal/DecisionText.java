package dev.unpick.terminal;

import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What awaits a decision, and what each choice would do. */
public final class DecisionText {
  private static final int LINES_PER_LIST = 4;

  private DecisionText() {}

  public static String groups(List<DecisionGroup> groups) {
    if (groups.isEmpty()) {
      return "Nothing awaits a decision.";
    }
    long count = groups.stream().mapToLong(DecisionGroup::count).sum();
    var parts = new ArrayList<String>();
    parts.add(Words.count(count, "decision") + " in " + Words.count(groups.size(), "group"));
    groups.forEach(group -> parts.add(group(group)));
    parts.add(
        ChangeText.block(
            "The choices",
            groups.stream()
                .flatMap(group -> group.options().stream())
                .distinct()
                .map(option -> option.choice() + ": " + option.consequence())
                .toList()));
    return String.join("\n\n", parts);
  }

  public static String group(DecisionGroup group) {
    var lines = new ArrayList<String>();
    lines.add(group.question());
    if (group.example() != null) {
      lines.add("For example, " + decision(group.example()));
    }
    lines.add(
        "Choose from: "
            + Words.some(group.options().stream().map(DecisionGroup.Option::choice).toList())
            + ", with --seen "
            + Words.quoted(group.seen()));
    return ChangeText.block(group.id() + " (" + Words.number(group.count()) + ")", lines);
  }

  public static String decision(Decision decision) {
    if (decision.effect() != null) {
      return ChangeText.outside(decision.effect());
    }
    var lines = new ArrayList<String>();
    if (!decision.detail().isEmpty()) {
      lines.add(decision.detail());
    }
    Stream.concat(
            decision.reads().stream().map(ChangeText::change),
            decision.inputChanges().stream().map(ChangeText::member))
        .limit(LINES_PER_LIST)
        .forEach(line -> lines.add("saw -> right: " + line));
    if (decision.undoing() != null) {
      ChangeText.diff(decision.undoing(), LINES_PER_LIST)
          .forEach(line -> lines.add("if undone: " + line));
    }
    return ChangeText.block(
        decision.action() == null ? decision.id() : ChangeText.label(decision.action()), lines);
  }
}
