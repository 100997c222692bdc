package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.Cause;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.question.ListEntry;
import dev.unpick.core.question.QuestionLists;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What an operator is told has lapsed. Nothing may lapse before its time. */
record Lapsed(
    MemoryCluster cluster,
    Set<String> actions,
    Set<EffectView> effects,
    Map<String, Decision> asked) {
  private static final Pattern EFFECT =
      Pattern.compile(
          "The (?<kind>\\S+) for (?<reference>.*) \\((?<id>\\S+)\\) is left as it is\\. Sent:"
              + " (none|(?<sent>\\{.*?}))\\. Right: (none|(?<right>\\{.*?}))\\. (?<note>.*)");

  /** The words with which a note says that its receiver's state is not known. */
  private static final Map<String, Cause> DOUBTS =
      Map.of(
          "Delivery unknown", Cause.OUTCOME_UNKNOWN,
          "It arrived. Delivery of", Cause.OUTCOME_UNKNOWN,
          "The compensation failed after", Cause.FAILED_LATER,
          "No release on this node", Cause.KIND_MISSING,
          "A resume or a restore has lost whether", Cause.MAYBE_SENT);

  Lapsed(MemoryCluster cluster) {
    this(cluster, new TreeSet<>(), new LinkedHashSet<>(), new HashMap<>());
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
        .forEach(
            it ->
                Page.forEach(
                    paging -> inspector.questionItems(it.id(), paging),
                    item -> add(it.repair(), item)));
  }

  private void add(long repair, QuestionItem item) {
    var action = Objects.requireNonNull(item.action());
    if (action.position().clock() >= dueBefore(cluster)) {
      throw new Violation(QuestionsAreListed.class, "This has lapsed too soon: " + item);
    }
    Matcher effect = EFFECT.matcher(item.note());
    if (effect.matches()) {
      effects.add(asQuestion(repair, effect));
    } else {
      actions.add(action.toString());
    }
  }

  /** A note is held to what it says of its receiver, as an open decision is. */
  private static EffectView asQuestion(long repair, Matcher effect) {
    String note = effect.group("note");
    return new EffectView(
        EffectId.parse(effect.group("id")),
        repair,
        effect.group("kind"),
        effect.group("reference"),
        Status.AWAITING_DECISION,
        effect.group("sent"),
        effect.group("right"),
        note,
        "",
        DOUBTS.keySet().stream().filter(note::startsWith).findAny().map(DOUBTS::get).orElse(null),
        List.of(),
        List.of(),
        null);
  }

  /** Whether a store lists an action's decision as lapsed. It needs no running partition. */
  static boolean isListed(
      MemoryCluster cluster, Store store, List<RepairView> repairs, Position action) {
    if (action.clock() >= dueBefore(cluster)) {
      return false;
    }
    var lists =
        new QuestionLists(new Staging(store, 0, cluster.settings().cacheEntries()), () -> 0);
    return repairs.stream()
        .map(repair -> new Question.Key(repair.id(), Question.Kind.LAPSED, ""))
        .flatMap(
            key ->
                Stream.iterate(
                    lists.from(key, false, ""),
                    Objects::nonNull,
                    last -> lists.from(key, false, Objects.requireNonNull(last).name() + '\0')))
        .anyMatch(
            entry ->
                entry instanceof ListEntry.Note(ActionId id, String text)
                    && id != null
                    && id.position().equals(action)
                    && !EFFECT.matcher(text).matches());
  }

  static long dueBefore(MemoryCluster cluster) {
    return cluster.timeline().now()
        - TimeUnit.MICROSECONDS.convert(cluster.settings().retention()) * 5 / 4;
  }
}
