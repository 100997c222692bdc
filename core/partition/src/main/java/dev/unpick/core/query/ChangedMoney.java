package dev.unpick.core.query;

import dev.unpick.core.history.Listings;
import dev.unpick.core.outbox.Balances;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.replay.Differences;
import dev.unpick.core.review.Review;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.RepairCost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds up the changes that a repair makes to what outside effects are worth. */
final class ChangedMoney {
  private final Evidence evidence;
  private final List<RepairCost.OfKind> kinds = new ArrayList<>();
  private final List<RepairCost.Item> items = new ArrayList<>();
  private final List<Map<String, Sum>> waiting = new ArrayList<>();

  ChangedMoney(Evidence evidence) {
    this.evidence = evidence;
  }

  Query.Costs sum(Query.SumCost query) {
    String next =
        evidence.budget.walk(
            Budget.position(query.cursor(), Position.START),
            at -> evidence.next(query.repair(), at, Listings.OUTSIDE),
            items,
            Integer.MAX_VALUE,
            at -> {
              Touch touch = evidence.touch(query.repair(), at);
              if (touch != null) {
                Differences.forEach(
                    touch.before().effects(),
                    touch.after().effects(),
                    Run.Effect::name,
                    (before, after) -> add(touch, before, after));
              }
            });
    return new Query.Costs(
        List.of(
            new Query.Cost(
                RepairCost.addUp(kinds),
                RepairCost.largestOf(items),
                Sum.byName(waiting.stream()))),
        next);
  }

  private void add(Touch touch, Run.@Nullable Effect recorded, Run.@Nullable Effect right) {
    Run.Effect effect = Objects.requireNonNull(recorded == null ? right : recorded);
    Run.Effect wrong = evidence.holdings(touch).of(effect.name(), recorded);
    var id = new EffectId(new ActionId(evidence.parts.id(), touch.position()), effect.name());
    long repair = touch.revision().repair();
    boolean isPublished = !touch.isDraft() && evidence.outbox.views().find(repair, id) != null;
    Balances balances = evidence.outbox.balances();
    if (Review.haveTwoAddressees(wrong, right)) {
      addChange(id, wrong, null, isPublished);
      addChange(id, null, right, isPublished);
    } else if (!Objects.equals(wrong, right)) {
      addChange(id, wrong, right, isPublished);
    } else if (!isPublished && balances.isErased(touch.action(), effect)) {
      balances
          .between(touch.position(), balances.holding(id, recorded), right)
          .forEach((currency, sum) -> addSums(effect, currency, Sum.ZERO, Sum.ZERO, sum));
    }
    if (isPublished) {
      Map<String, Sum> waits = balances.waiting(id);
      if (waits != null && evidence.outbox.views().repairOf(id) == repair) {
        waiting.add(waits);
      }
      balances
          .toGo(id, repair)
          .forEach((currency, sum) -> addSums(effect, currency, Sum.ZERO, sum, Sum.ZERO));
      balances
          .left(id, repair)
          .forEach((currency, sum) -> addSums(effect, currency, Sum.ZERO, Sum.ZERO, sum));
    }
  }

  private void addChange(
      EffectId id, Run.@Nullable Effect wrong, Run.@Nullable Effect right, boolean isPublished) {
    Outbox outbox = evidence.outbox;
    Position position = id.action().position();
    Run.Effect effect = Objects.requireNonNull(wrong == null ? right : wrong);
    outbox
        .balances()
        .between(position, wrong, right)
        .forEach(
            (currency, change) -> {
              addSums(effect, currency, change, isPublished ? Sum.ZERO : change, Sum.ZERO);
              items.add(
                  new RepairCost.Item(
                      id.toString(),
                      evidence.parts.service().name(),
                      effect.kind(),
                      effect.reference(),
                      currency,
                      Amount.in(currency, outbox.amountOf(position, wrong)),
                      Amount.in(currency, outbox.amountOf(position, right))));
            });
  }

  private void addSums(Run.Effect effect, String currency, Sum changed, Sum toGo, Sum left) {
    String service = evidence.parts.service().name();
    kinds.add(
        new RepairCost.OfKind(service, effect.kind(), currency, changed, toGo, left, Sum.ZERO));
  }
}
