package dev.unpick.core.coordinator;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;

/** Orders from before release 0.4.0 name no grants, so the revocation of one lists them all. */
final class EarlierGrants {
  private EarlierGrants() {}

  static void ask(RepairStore repairStore, Repair repair, long now) {
    for (Ruling.Revoke revocation : repair.rulingsOf(Ruling.Revoke.class)) {
      if (!revocation.principal().startsWith(Caller.GRANT)) {
        continue;
      }
      var question =
          new Question.Key(repair.id, Question.Kind.UNKNOWN_GRANT, revocation.principal());
      Repair old;
      for (long id = 1; (old = repairStore.find(id)) != null && old.isOfEarlierFormat(); id++) {
        boolean stands =
            old.phase() != Phase.DISCARDED
                && (old.doneMicros == 0
                    || old.doneMicros >= repairStore.coordinatorState().horizon);
        for (RepairView.Order order : old.orders) {
          if (stands
              && List.of("decide", "amend").contains(order.command())
              && revocation.spans(order.atMicros())) {
            repairStore
                .questions()
                .add(
                    question,
                    null,
                    "Repair %d: %s by %s: %s"
                        .formatted(id, order.command(), order.principal(), order.reason()),
                    now);
          }
        }
      }
    }
  }
}
