package dev.unpick.lab.simulate;

import dev.unpick.model.api.Question;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What an operator is told has lapsed. Nothing may lapse before its time. */
record Lapsed(
    MemoryCluster cluster, Set<String> actions, Set<String> effects, Map<String, Decision> asked) {
  private static final Pattern EFFECT = Pattern.compile("\\((\\S+)\\) is left as it is");

  Lapsed(MemoryCluster cluster) {
    this(cluster, new TreeSet<>(), new TreeSet<>(), new HashMap<>());
  }

  /** Notes how the open decisions were put, since a lapse lists them only in words. */
  void remember(Inspector inspector) {
    Page.all(paging -> inspector.decisions(DecisionFilter.OPEN, paging))
        .forEach(it -> asked.put(it.id(), it));
  }

  /** Adds what the open questions list. */
  void read(Inspector inspector) {
    inspector.questions().stream()
        .filter(question -> question.kind() == Question.Kind.LAPSED)
        .flatMap(it -> Page.all(paging -> inspector.questionItems(it.id(), paging)).stream())
        .forEach(this::add);
  }

  private void add(QuestionItem item) {
    var action = Objects.requireNonNull(item.action());
    if (action.position().clock() >= dueBefore(cluster)) {
      throw new Violation(QuestionsAreListed.class, "This has lapsed too soon: " + item);
    }
    Matcher effect = EFFECT.matcher(item.note());
    if (effect.find()) {
      effects.add(effect.group(1));
    } else {
      actions.add(action.toString());
    }
  }

  static long dueBefore(MemoryCluster cluster) {
    return cluster.timeline().now()
        - TimeUnit.MICROSECONDS.convert(cluster.settings().retention()) * 5 / 4;
  }
}
