package dev.unpick.cli.data;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Action;
import dev.unpick.model.view.Sources;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a value rests on, as a tree, and who is behind it. */
final class SourcesText {
  private static final int MOST_LINES = 3;

  private final Sources sources;
  private final Set<ActionId> shown = new HashSet<>();

  private SourcesText(Sources sources) {
    this.sources = sources;
  }

  static String of(Sources sources) {
    var table = new TextTable("Principals, nearest first", "requests", "ids");
    sources
        .principals()
        .forEach(
            each ->
                table.add(
                    each.name(),
                    each.requests().size(),
                    Words.some(each.requests().stream().map(ActionId::toString).toList())));
    return String.join("\n", new SourcesText(sources).feeding(null))
        + "\n\n"
        + table
        + (sources.complete()
            ? ""
            : "\nThere is more than this. Name a field, or ask about one of these actions.");
  }

  private List<String> feeding(@Nullable ActionId action) {
    return sources.steps().stream()
        .filter(step -> Objects.equals(step.feeds(), action))
        .map(this::step)
        .toList();
  }

  private String step(Sources.Step step) {
    var lines = new ArrayList<String>();
    step.wrote().stream()
        .limit(MOST_LINES)
        .forEach(write -> lines.add("wrote " + ChangeText.write(write)));
    if (step.wrote().size() > MOST_LINES) {
      lines.add("and " + (step.wrote().size() - MOST_LINES) + " more");
    }
    boolean first = shown.add(step.action().id());
    if (first) {
      if (step.input() != null && !step.action().handler().equals(Action.EDIT)) {
        lines.add("input " + Words.value(step.input()));
      }
      lines.addAll(feeding(step.action().id()));
    }
    String how =
        switch (step.link()) {
          case ASKED -> "";
          case READ -> "<- read from ";
          case CITED -> "<- its author read from ";
          case CALLED -> "<- called by ";
          case REQUESTED -> "<- comes of an outside effect of ";
        };
    return ChangeText.block(
        how + ChangeText.label(step.action()) + (first ? "" : " (as above)"), lines);
  }
}
