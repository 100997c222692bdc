package dev.unpick.core.inspect;

import dev.unpick.core.review.ClusterSearch;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Query.SumDependents.From;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Sum;
import dev.unpick.model.api.Tally;
import dev.unpick.model.view.RepairCost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/** Gathers a {@link RepairCost} from the partitions. */
final class Costing {
  private final Partitions partitions;
  private final Gathering gathering;
  private final RepairView view;
  private final Query.Repair repair;
  private final List<RepairCost.OfKind> kinds = new ArrayList<>();
  private boolean isWhole = true;

  Costing(Partitions partitions, RepairView view) {
    this.partitions = partitions;
    this.view = view;
    gathering = new Gathering(partitions);
    repair = new Query.Repair(view.id(), true);
  }

  RepairCost gather() {
    if (view.state() == RepairView.State.WAITING
        || (view.state() == RepairView.State.DRAFTING && !view.lacksOnlyTheAbsent())) {
      throw new Refusal(Problem.UNDER_REPAIR, "Plan " + view.id() + " is still being drafted");
    }
    gathering.lacksTheAbsent(view);
    var items = new ArrayList<RepairCost.Item>();
    var waiting = new ArrayList<Map<String, Sum>>();
    gathering.readAll(
        where(
            share ->
                !share.tally().money().isEmpty()
                    || (!share.tally().outside().isEmpty() && movesMoney(share.partition()))),
        Integer.MAX_VALUE,
        cursor -> new Query.SumCost(repair, cursor),
        Query.Costs.class,
        (_, part) -> {
          kinds.addAll(part.kinds());
          items.addAll(part.largest());
          waiting.add(part.waiting());
        });
    if (partitions.all().stream().anyMatch(this::movesMoney)) {
      var _ = search(From.OPEN_DECISIONS, share -> any(share, it -> it.awaitingDecision() > 0));
    }
    RepairView.Total freed = RepairView.Total.NONE;
    RepairView.Total afterResults = RepairView.Total.NONE;
    if (view.state() == RepairView.State.PLANNED) {
      freed =
          search(
              From.ENDED_DECISIONS, share -> any(share, it -> it.total() > it.awaitingDecision()));
      afterResults = search(From.RESULTS, this::changesResults);
    }
    Map<String, Sum> waits = Sum.byName(waiting.stream());
    return gathering.wholeOrThrow(
        new RepairCost(
            view.id(),
            RepairCost.addUp(kinds),
            RepairCost.largestOf(items),
            Sum.byName(view.partitions().stream().map(share -> share.tally().counters())),
            isWhole,
            waits,
            freed,
            afterResults,
            notes(waits, freed, afterResults)));
  }

  private List<String> notes(
      Map<String, Sum> waiting, RepairView.Total freed, RepairView.Total afterResults) {
    var notes = new ArrayList<String>();
    if (freed.outside() > 0) {
      notes.add(
          "It also frees up to %s, which earlier repairs have approved and which wait for its decisions."
              .formatted(freed.text()));
    }
    if (afterResults.outside() > 0) {
      notes.add(
          "Its receivers' answers may change up to another %s. That counts against its limits, so allow %d outside effects if it is not to ask again."
              .formatted(afterResults.text(), view.total().plus(afterResults).outsideWithRoom()));
    }
    if (!waiting.isEmpty()) {
      notes.add("Of its money, %s waits for open decisions.".formatted(Sum.grossText(waiting)));
    }
    if (kinds.stream().anyMatch(kind -> kind.currency().equals(Amount.UNKNOWN.currency()))) {
      notes.add("XXX counts the effects whose service failed to give an amount.");
    }
    if (!isWhole) {
      notes.add("More hangs on decisions, or on receivers' answers, than could be added up.");
    }
    return notes;
  }

  private static boolean any(RepairView.Share share, Predicate<Tally.Actions> wanted) {
    return share.tally().actions().values().stream().anyMatch(wanted);
  }

  private boolean changesResults(RepairView.Share share) {
    return partitions.catalog.ofPartition(share.partition()).service().effects().stream()
        .anyMatch(
            kind ->
                kind.resultHandler().isPresent()
                    && share.tally().outside().containsKey(kind.name()));
  }

  private List<Integer> where(Predicate<RepairView.Share> wanted) {
    return view.partitions().stream().filter(wanted).map(RepairView.Share::partition).toList();
  }

  private boolean movesMoney(int partition) {
    return partitions.catalog.ofPartition(partition).service().effects().stream()
        .anyMatch(kind -> kind.amount().isPresent());
  }

  /** Returns the total that it finds, and adds the sums by kind to the others. */
  private RepairView.Total search(From from, Predicate<RepairView.Share> hasSources) {
    var search = new ClusterSearch(where(hasSources));
    var last = new TreeMap<Integer, Query.Dependents>();
    IntToLongFunction idIn =
        partition -> last.containsKey(partition) ? last.get(partition).search() : 0;
    while (!search.unanswered().isEmpty()) {
      // New leads bring a silent partition back into the search.
      List.copyOf(search.skipped()).forEach(search::skip);
      var steps = search.unanswered();
      List<Integer> asked = List.copyOf(steps.keySet());
      var answers =
          gathering.askAll(
              Partitions.asks(
                  asked,
                  each ->
                      new Query.SumDependents(
                          repair, from, idIn.applyAsLong(each), steps.get(each))),
              Query.Dependents.class);
      for (int i = 0; i < asked.size(); i++) {
        Query.Dependents answer = answers.get(i);
        if (answer == null) {
          search.skip(asked.get(i));
        } else {
          last.put(asked.get(i), answer);
          search.take(asked.get(i), answer.result());
        }
      }
    }
    partitions.tryAll(
        Partitions.asks(
            List.copyOf(last.keySet()),
            each -> new Query.SumDependents(repair, from, idIn.applyAsLong(each), null)));
    if (search.isLost()) {
      boolean wasTurnedAway = last.values().stream().anyMatch(it -> it.search() == 0);
      throw new Refusal(
          Problem.UNAVAILABLE,
          wasTurnedAway
              ? "A partition is making as many sums for others as it can. Ask again shortly"
              : "A leader changed while the sums were made. Ask again");
    }
    last.values().forEach(answer -> kinds.addAll(answer.kinds()));
    isWhole &= !search.isFull();
    return last.values().stream()
        .map(Query.Dependents::total)
        .reduce(RepairView.Total.NONE, RepairView.Total::plus);
  }
}
