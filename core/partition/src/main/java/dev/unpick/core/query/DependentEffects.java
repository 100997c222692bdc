package dev.unpick.core.query;

import dev.unpick.core.dependents.DependentSearch;
import dev.unpick.core.history.Listings;
import dev.unpick.core.replay.Differences;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.SearchStep;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.RepairCost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** This leader's searches for the outside effects that hang on a part of a repair. */
final class DependentEffects {
  /** One more is turned away, so that those which have begun get to their end. */
  private static final int MOST_SEARCHES = 4;

  /** With no step for so long, a search's asker may have gone, and it gives way to another. */
  private static final long ABANDONED_MICROS = 30_000_000;

  private static final class Search {
    final DependentSearch dependents;
    List<RepairCost.OfKind> found = new ArrayList<>();
    RepairView.Total total = RepairView.Total.NONE;
    long steppedAt;
    private final Evidence evidence;
    private final Query.Repair repair;

    Search(Evidence evidence, Query.Repair repair, Query.SumDependents.From from) {
      this.evidence = evidence;
      this.repair = repair;
      dependents =
          new DependentSearch(
              evidence.parts,
              evidence.outbox,
              position -> evidence.action(repair, position),
              evidence.parts.clock().read(),
              sources(from),
              (action, _) -> {
                switch (from) {
                  case OPEN_DECISIONS -> addByKind(action);
                  case ENDED_DECISIONS -> addWaiting(action);
                  case RESULTS -> addAll(action);
                }
              });
    }

    private DependentSearch.Sources sources(Query.SumDependents.From from) {
      return switch (from) {
        case OPEN_DECISIONS ->
            DependentSearch.decisions(
                after -> evidence.next(repair, after, Listings.bit(Status.AWAITING_DECISION)),
                Revision::awaitsDecision);
        case ENDED_DECISIONS ->
            DependentSearch.decisions(
                evidence.parts.listings()::nextUndecided, it -> !it.awaitsDecision());
        case RESULTS ->
            DependentSearch.results(
                after -> evidence.nextDrafted(repair, after, Listings.OUTSIDE), this::changedAt);
      };
    }

    /** The names of an action's effects that the plan changes. */
    private Set<String> changedAt(Position position) {
      var names = new TreeSet<String>();
      Touch touch = evidence.touch(repair, position);
      if (touch != null && touch.isDraft()) {
        Differences.forEach(
            touch.before().effects(),
            touch.after().effects(),
            Run.Effect::name,
            (before, after) ->
                names.add(Objects.requireNonNull(before == null ? after : before).name()));
      }
      return names;
    }

    private void addByKind(Revised action) {
      String service = evidence.parts.service().name();
      for (Run.Effect effect : action.current().effects()) {
        worthOf(action, effect)
            .forEach(
                (currency, sum) ->
                    found.add(
                        new RepairCost.OfKind(
                            service, effect.kind(), currency, Sum.ZERO, Sum.ZERO, Sum.ZERO, sum)));
      }
    }

    private void addAll(Revised action) {
      for (Run.Effect effect : action.current().effects()) {
        total = total.plus(new RepairView.Total(1, worthOf(action, effect)));
      }
    }

    private Map<String, Sum> worthOf(Revised action, Run.Effect effect) {
      Amount amount = evidence.outbox.amountOf(action.action().position(), effect);
      return amount == null ? Map.of() : Map.of(amount.currency(), Sum.of(amount.value()));
    }

    /** What the plan changes is in its own sums. */
    private void addWaiting(Revised action) {
      Position position = action.action().position();
      var names = new TreeSet<String>();
      DependentSearch.effectsOf(action).forEach(effect -> names.add(effect.name()));
      names.removeAll(changedAt(position));
      for (String name : names) {
        var id = new EffectId(new ActionId(evidence.parts.id(), position), name);
        Map<String, Sum> money = evidence.outbox.balances().waiting(id);
        total = money == null ? total : total.plus(new RepairView.Total(1, money));
      }
    }
  }

  private final TreeMap<Long, Search> searches = new TreeMap<>();
  private long lastId;

  Reply answer(Evidence evidence, Query.SumDependents query) {
    SearchStep step = query.step();
    long id = query.search();
    if (step == null) {
      searches.remove(id);
      return new Reply.Accepted();
    }
    if (id == 0 && hasRoom(evidence.now)) {
      // Times keep it apart from the searches of earlier leaders.
      lastId = Math.max(lastId + 1, evidence.now);
      id = lastId;
      searches.put(id, new Search(evidence, query.repair(), query.from()));
    }
    Search search = searches.get(id);
    if (search == null) {
      return new Query.Dependents(id, step.lost(), List.of(), RepairView.Total.NONE);
    }
    search.steppedAt = evidence.now;
    SearchStep.Result result = search.dependents.take(step);
    List<RepairCost.OfKind> sums = RepairCost.addUp(search.found);
    search.found = new ArrayList<>(sums);
    return new Query.Dependents(id, result, sums, search.total);
  }

  private boolean hasRoom(long now) {
    if (searches.size() == MOST_SEARCHES) {
      searches.values().removeIf(it -> Math.abs(now - it.steppedAt) > ABANDONED_MICROS);
    }
    return searches.size() < MOST_SEARCHES;
  }
}
