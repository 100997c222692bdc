package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A result ends with the answer to the booking that stands. */
final class ResultOrderTest {
  @Test
  void alsoIfAnOlderPlanRebooksBeforeTheFollowUpOfANewerOne() {
    var shop = new Purchases();
    TestCluster unpick = shop.unpick;
    var fee = new AtomicLong(1);
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":" + fee + "}"));
    shop.item("box", "EUR", 100);
    ActionId first = unpick.as("bot1").set(shop.price, "box", 101L).action();
    unpick.as("bot2").set(shop.price, "box", 102L);
    unpick.as("bot3").set(shop.price, "box", 103L);
    shop.buy("cy", "box", "label");
    // Beside a plan, follow-ups come once a minute.
    RepairView older = unpick.plan("idle");
    fee.set(2);
    unpick.startRevoking("bot3");
    shop.runFor(10);

    fee.set(3);
    unpick.startRevoking("bot2");
    shop.runFor(10);
    fee.set(4);
    var undo = new Ruling.Verdict(first, Ruling.Choice.UNDO, "", 0);
    unpick.order(new Control.Decide(unpick.author(), older.id(), List.of(undo)));
    shop.apply("ann", unpick.await(older, RepairView.State.PLANNED), null, null);

    shop.runFor(120);

    assertThat(shop.cents(shop.label)).containsExactly(103L, 102L, 101L, 100L);
    assertThat(shop.cents(shop.transfer).stream().mapToLong(it -> it).sum()).isEqualTo(4);
  }
}
