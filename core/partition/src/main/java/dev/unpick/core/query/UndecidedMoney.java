package dev.unpick.core.query;

import dev.unpick.core.dependents.DependentSearch;
import dev.unpick.core.history.Listings;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.SearchStep;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.RepairCost;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** This leader's searches for the money that hangs on a repair's open decisions. */
final class UndecidedMoney {
  /** One more ends the oldest, whose asker may have gone. */
  private static final int MOST_SEARCHES = 4;

  private record Search(DependentSearch dependents, List<RepairCost.OfKind> found) {}

  private final TreeMap<Long, Search> searches = new TreeMap<>();
  private long lastId;

  Reply answer(Evidence evidence, Query.SumUndecided query) {
    SearchStep step = query.step();
    long id = query.search();
    if (step == null) {
      searches.remove(id);
      return new Reply.Accepted();
    }
    if (id == 0) {
      // Times keep it apart from the searches of earlier leaders.
      lastId = Math.max(lastId + 1, evidence.now);
      id = lastId;
      searches.put(id, begin(evidence, query.repair()));
      if (searches.size() > MOST_SEARCHES) {
        searches.pollFirstEntry();
      }
    }
    Search search = searches.get(id);
    if (search == null) {
      return new Query.Undecided(id, step.lost(), List.of());
    }
    SearchStep.Result result = search.dependents.take(step);
    List<RepairCost.OfKind> sums = RepairCost.addUp(search.found);
    search.found.clear();
    search.found.addAll(sums);
    return new Query.Undecided(id, result, sums);
  }

  private static Search begin(Evidence evidence, Query.Repair repair) {
    var found = new ArrayList<RepairCost.OfKind>();
    String service = evidence.parts.service().name();
    var dependents =
        new DependentSearch(
            evidence.parts,
            evidence.outbox,
            position -> evidence.action(repair, position),
            evidence.parts.clock().read(),
            DependentSearch.decisions(
                after -> evidence.next(repair, after, Listings.bit(Status.AWAITING_DECISION)),
                Revision::awaitsDecision),
            (action, _) -> {
              for (Run.Effect effect : action.current().effects()) {
                Amount amount = evidence.outbox.amountOf(action.action().position(), effect);
                if (amount != null) {
                  found.add(
                      new RepairCost.OfKind(
                          service,
                          effect.kind(),
                          amount.currency(),
                          Sum.ZERO,
                          Sum.ZERO,
                          Sum.ZERO,
                          Sum.of(amount.value())));
                }
              }
            });
    return new Search(dependents, found);
  }
}
