package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Question;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.MemoryCluster;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** What an operator is told has lapsed. Only a partition that has gone back may have any. */
record Lapsed(MemoryCluster cluster, Losses losses, Set<String> actions) {
  Lapsed(MemoryCluster cluster, Losses losses) {
    this(cluster, losses, new TreeSet<>());
  }

  /** Adds what the open questions list. */
  void read(Inspector inspector) {
    inspector.questions().stream()
        .filter(question -> question.kind() == Question.Kind.LAPSED)
        .forEach(it -> Page.forEach(paging -> inspector.questionItems(it.id(), paging), this::add));
  }

  private void add(QuestionItem item) {
    ActionId action = Objects.requireNonNull(item.action());
    long age = cluster.timeline().now() - action.position().clock();
    if (!losses.include(action.partition())
        || age <= TimeUnit.MICROSECONDS.convert(cluster.settings().retention())) {
      throw new Violation(QuestionsAreListed.class, "This should still be answerable: " + item);
    }
    actions.add(action.toString());
  }
}
