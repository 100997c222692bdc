package dev.unpick.core.inspect;

import dev.unpick.model.Deployment;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Diff;
import dev.unpick.model.view.RepairSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Adds up the partitions' tallies by service. */
final class Summaries {
  private static final int EXAMPLES_PER_SERVICE = 5;
  private static final Tally.Actions NO_ACTIONS = new Tally.Actions(0, 0, 0);

  private static final Tally.Actions NOW_UNDONE = new Tally.Actions(1, 0, -1);
  private static final Tally.Actions NOW_RE_EXECUTED = new Tally.Actions(0, 1, -1);

  /**
   * What answers have changed since a repair was published.
   *
   * @param counts by service and handler
   */
  record Answered(Map<String, Map<String, Tally.Actions>> counts, long kept) {
    static final Answered NONE = new Answered(Map.of(), 0);
  }

  private Summaries() {}

  /** A partition that does not answer costs its examples, not the summary. */
  static RepairSummary withExamples(Partitions partitions, RepairView repair) {
    List<Integer> affected = partitions.concerned(repair, tally -> tally.actionCount() > 0);
    List<Reply> replies =
        partitions.tryAll(
            Partitions.asks(
                affected, _ -> new Query.ListExamples(new Query.Repair(repair.id(), true))));
    var examples = new ArrayList<AffectedAction>();
    var silent = new ArrayList<String>();
    for (int i = 0; i < replies.size(); i++) {
      if (replies.get(i) instanceof Query.Effects effects) {
        examples.addAll(effects.items());
      } else {
        silent.add(partitions.catalog.groupName(affected.get(i)));
      }
    }
    return of(partitions, repair, examples, silent, settled(partitions, repair, silent));
  }

  private static Answered settled(Partitions partitions, RepairView repair, List<String> silent) {
    var changes = new TreeMap<String, Map<String, Tally.Actions>>();
    List<Integer> askers =
        repair.partitions().stream()
            .filter(it -> repair.doneMicros() != 0 && it.uncounted() == null)
            .filter(
                it ->
                    it.tally().actions().values().stream()
                        .anyMatch(counts -> counts.awaitingDecision() > 0))
            .map(RepairView.Share::partition)
            .filter(it -> !silent.contains(partitions.catalog.groupName(it)))
            .toList();
    var kept = new AtomicLong();
    new Gathering(partitions)
        .readAll(
            askers,
            Integer.MAX_VALUE,
            cursor -> new Query.CountSettled(repair.id(), cursor),
            Query.Settlements.class,
            (partition, it) -> {
              kept.addAndGet(it.isKept() ? 1 : 0);
              changes
                  .computeIfAbsent(partitions.service(partition), _ -> new TreeMap<>())
                  .merge(
                      it.handler(), it.isUndone() ? NOW_UNDONE : NOW_RE_EXECUTED, Summaries::plus);
            });
    return new Answered(changes, kept.get());
  }

  static RepairSummary of(
      Partitions partitions,
      RepairView repair,
      List<AffectedAction> examples,
      List<String> silent,
      Answered settled) {
    var services = new ArrayList<RepairSummary.Impact>();
    var flows = new ArrayList<RepairSummary.Flow>();
    for (Deployment deployment : partitions.catalog.services()) {
      String service = deployment.name();
      List<Tally> tallies =
          repair.partitions().stream()
              .filter(share -> partitions.service(share.partition()).equals(service))
              .map(RepairView.Share::tally)
              .toList();
      RepairSummary.Impact impact =
          impact(service, tallies, examples, settled.counts.getOrDefault(service, Map.of()));
      if (impact.actions().total() > 0) {
        services.add(impact);
      }
      var sent = new TreeMap<String, Long>();
      for (Tally tally : tallies) {
        tally
            .messages()
            .forEach((to, count) -> sent.merge(partitions.service(to), count, Long::sum));
      }
      sent.remove(service);
      sent.forEach((to, count) -> flows.add(new RepairSummary.Flow(service, to, count)));
    }
    return new RepairSummary(
        repair.withRulings(RepairView.withoutDecisions(repair.rulings())),
        repair.rulings().stream().mapToInt(Ruling::verdicts).sum(),
        services.stream().map(RepairSummary.Impact::actions).reduce(NO_ACTIONS, Summaries::plus),
        services.stream().mapToLong(RepairSummary.Impact::published).sum(),
        repair.partitions().stream().mapToLong(share -> share.tally().outsideCount()).sum(),
        repair.partitions().stream().mapToLong(share -> share.tally().wouldSucceed()).sum(),
        repair.partitions().stream().mapToLong(share -> share.tally().relapses()).sum(),
        services,
        flows,
        silent,
        settled.kept);
  }

  private static RepairSummary.Impact impact(
      String service,
      List<Tally> tallies,
      List<AffectedAction> examples,
      Map<String, Tally.Actions> settled) {
    var handlers = new TreeMap<>(settled);
    var outside = new TreeMap<String, Tally.Outside>();
    for (Tally tally : tallies) {
      tally.actions().forEach((name, counts) -> handlers.merge(name, counts, Summaries::plus));
      tally.outside().forEach((kind, counts) -> outside.merge(kind, counts, Summaries::plus));
    }
    handlers.values().removeIf(counts -> counts.total() == 0);
    var unlike = new HashSet<String>();
    return new RepairSummary.Impact(
        service,
        handlers.values().stream().reduce(NO_ACTIONS, Summaries::plus),
        tallies.stream().mapToLong(Tally::published).sum(),
        handlers,
        outside,
        examples.stream()
            .filter(example -> example.action().service().equals(service))
            .sorted(
                Comparator.comparing(Summaries::showsNothing)
                    .thenComparing(example -> example.action().id().position()))
            .filter(each -> unlike.add(each.action().handler() + " " + each.outcome()))
            .limit(EXAMPLES_PER_SERVICE)
            .toList());
  }

  private static boolean showsNothing(AffectedAction example) {
    Diff diff = example.diff();
    return example.note().isEmpty()
        && (diff == null
            || (diff.cells().isEmpty() && diff.calls().isEmpty() && diff.outside().isEmpty()));
  }

  private static Tally.Actions plus(Tally.Actions one, Tally.Actions other) {
    return new Tally.Actions(
        one.undone() + other.undone(),
        one.reExecuted() + other.reExecuted(),
        one.awaitingDecision() + other.awaitingDecision());
  }

  private static Tally.Outside plus(Tally.Outside one, Tally.Outside other) {
    return new Tally.Outside(
        one.dropped() + other.dropped(),
        one.sent() + other.sent(),
        one.compensated() + other.compensated(),
        one.awaitingDecision() + other.awaitingDecision());
  }
}
