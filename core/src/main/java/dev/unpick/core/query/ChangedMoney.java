package dev.unpick.core.query;

import dev.unpick.core.history.Listings;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.replay.Differences;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Amount;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.RepairCost;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds up the changes that a repair makes to what outside effects are worth. */
final class ChangedMoney {
  private final Evidence evidence;
  private final List<RepairCost.OfKind> kinds = new ArrayList<>();
  private final List<RepairCost.Item> items = new ArrayList<>();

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
        List.of(new Query.Cost(RepairCost.addUp(kinds), RepairCost.largestOf(items))), next);
  }

  private void add(Touch touch, Run.@Nullable Effect wrong, Run.@Nullable Effect right) {
    Outbox outbox = evidence.outbox;
    Amount before = outbox.amountOf(touch.position(), wrong);
    Amount after = outbox.amountOf(touch.position(), right);
    Run.Effect effect = Objects.requireNonNull(wrong == null ? right : wrong);
    var id = new EffectId(new ActionId(evidence.parts.id(), touch.position()), effect.name());
    String service = evidence.parts.service().name();
    Amount.change(before, after)
        .forEach(
            (currency, change) -> {
              EffectView view =
                  touch.isDraft() ? null : outbox.views().find(touch.revision().repair(), id);
              boolean isOpen =
                  view == null
                      || view.status() == Status.PENDING
                      || view.status() == Status.AWAITING_DECISION;
              boolean isLeft = !isOpen && outbox.isLeftWrong(id);
              kinds.add(
                  new RepairCost.OfKind(
                      service,
                      effect.kind(),
                      currency,
                      change,
                      isOpen ? change : Sum.ZERO,
                      isLeft ? change : Sum.ZERO,
                      Sum.ZERO));
              items.add(
                  new RepairCost.Item(
                      id.toString(),
                      service,
                      effect.kind(),
                      effect.reference(),
                      currency,
                      Amount.in(currency, before),
                      Amount.in(currency, after)));
            });
  }
}
