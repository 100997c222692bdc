package dev.unpick.core.inspect;

import dev.unpick.core.review.ClusterSearch;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Sum;
import dev.unpick.model.view.RepairCost;
import java.util.ArrayList;
import java.util.List;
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
        });
    boolean isWhole = partitions.all().stream().noneMatch(this::movesMoney) || addUndecided();
    return gathering.wholeOrThrow(
        new RepairCost(
            view.id(),
            RepairCost.addUp(kinds),
            RepairCost.largestOf(items),
            Sum.byName(view.partitions().stream().map(share -> share.tally().counters())),
            isWhole));
  }

  private List<Integer> where(Predicate<RepairView.Share> wanted) {
    return view.partitions().stream().filter(wanted).map(RepairView.Share::partition).toList();
  }

  private boolean movesMoney(int partition) {
    return partitions.catalog.ofPartition(partition).service().effects().stream()
        .anyMatch(kind -> kind.amount().isPresent());
  }

  /** Returns whether the search reached its end. */
  private boolean addUndecided() {
    var search =
        new ClusterSearch(
            where(
                share ->
                    share.tally().actions().values().stream()
                        .anyMatch(it -> it.awaitingDecision() > 0)));
    var last = new TreeMap<Integer, Query.Undecided>();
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
                  each -> new Query.SumUndecided(repair, idIn.applyAsLong(each), steps.get(each))),
              Query.Undecided.class);
      for (int i = 0; i < asked.size(); i++) {
        Query.Undecided answer = answers.get(i);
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
            each -> new Query.SumUndecided(repair, idIn.applyAsLong(each), null)));
    if (search.isLost()) {
      throw new Refusal(
          Problem.UNAVAILABLE, "A leader changed while the sums were made. Ask again");
    }
    last.values().forEach(answer -> kinds.addAll(answer.kinds()));
    return !search.isFull();
  }
}
