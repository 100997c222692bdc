package dev.unpick.core.inspect;

import dev.unpick.model.Deployment;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.AffectedAction;
import dev.unpick.model.view.Diff;
import dev.unpick.model.view.RepairSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds up the partitions' tallies by service. */
final class Summaries {
  private static final int EXAMPLES_PER_SERVICE = 5;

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
    return of(partitions, repair, examples, silent);
  }

  /** By service and handler, what answers have changed since a repair was published. */
  private static Map<String, Map<String, Tally.Actions>> settled(
      Partitions partitions, RepairView repair, List<String> silent) {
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
    var gathering = new Gathering(partitions);
    gathering.readAll(
        askers,
        Integer.MAX_VALUE,
        cursor -> new Query.CountSettled(repair.id(), cursor),
        Query.Settlements.class,
        (partition, it) ->
            changes
                .computeIfAbsent(partitions.service(partition), _ -> new TreeMap<>())
                .merge(it.handler(), answeredAs(it.status()), Tally.Actions::plus));
    silent.addAll(gathering.silent());
    return changes;
  }

  private static Tally.Actions answeredAs(Status status) {
    return new Tally.Actions(
        status == Status.UNDONE ? 1 : 0,
        status == Status.RE_EXECUTED ? 1 : 0,
        -1,
        status == Status.KEPT ? 1L : 0L);
  }

  static RepairSummary withoutExamples(Partitions partitions, RepairView repair) {
    return of(partitions, repair, List.of(), new ArrayList<>());
  }

  private static RepairSummary of(
      Partitions partitions,
      RepairView repair,
      List<AffectedAction> examples,
      List<String> silent) {
    Map<String, Map<String, Tally.Actions>> settled = settled(partitions, repair, silent);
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
          impact(service, tallies, examples, settled.getOrDefault(service, Map.of()));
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
    Tally.Actions actions =
        services.stream()
            .map(RepairSummary.Impact::actions)
            .reduce(Tally.Actions.NONE, Tally.Actions::plus);
    return new RepairSummary(
        repair.withRulings(RepairView.withoutDecisions(repair.rulings())),
        repair.rulings().stream().mapToInt(Ruling::verdicts).sum(),
        actions,
        services.stream().mapToLong(RepairSummary.Impact::published).sum(),
        repair.total().outside(),
        repair.partitions().stream().mapToLong(share -> share.tally().wouldSucceed()).sum(),
        repair.partitions().stream().mapToLong(share -> share.tally().relapses()).sum(),
        services,
        flows,
        silent,
        actions.kept());
  }

  private static RepairSummary.Impact impact(
      String service,
      List<Tally> tallies,
      List<AffectedAction> examples,
      Map<String, Tally.Actions> settled) {
    var handlers = new TreeMap<>(settled);
    var outside = new TreeMap<String, Tally.Outside>();
    for (Tally tally : tallies) {
      tally.actions().forEach((name, counts) -> handlers.merge(name, counts, Tally.Actions::plus));
      tally.outside().forEach((kind, counts) -> outside.merge(kind, counts, Summaries::plus));
    }
    handlers.values().removeIf(counts -> counts.total() == 0);
    var unlike = new HashSet<String>();
    return new RepairSummary.Impact(
        service,
        handlers.values().stream().reduce(Tally.Actions.NONE, Tally.Actions::plus),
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

  private static Tally.Outside plus(Tally.Outside one, Tally.Outside other) {
    return new Tally.Outside(
        one.dropped() + other.dropped(),
        one.sent() + other.sent(),
        one.compensated() + other.compensated(),
        one.awaitingDecision() + other.awaitingDecision());
  }
}
