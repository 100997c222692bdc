package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An approval covers live traffic, and nothing else that its author could not have read. */
final class UnreadChangesTest {
  @ParameterizedTest
  @ValueSource(strings = {"revoke", "apply", "decide", "reinstate", "reopen"})
  void anApprovalThatComesBeforeTheDraftHasDefaultLimits(String way) {
    var shop = new Purchases();
    TestCluster unpick = shop.unpick;
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":1}"));
    shop.item("box", "EUR", 100);
    ActionId wrong = unpick.as("bot").set(shop.price, "box", 200L).action();
    shop.buy("cy", "box", "label");
    var all = List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE));
    var undo = new Ruling.Verdict(wrong, Ruling.Choice.UNDO, "", 0);
    Control order =
        switch (way) {
          case "revoke" -> new Control.Revoke(unpick.author(), all, true);
          case "apply" ->
              plainApproval(unpick, unpick.order(new Control.Revoke(unpick.author(), all, false)));
          case "decide" -> new Control.Decide(unpick.author(), null, List.of(undo));
          case "reopen" -> new Control.Reopen(unpick.author(), unpick.decide(undo).id());
          default -> {
            unpick.revoke("bot");
            yield new Control.Reinstate(unpick.author(), "bot", true);
          }
        };
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":900000}"));

    RepairView repair = unpick.order(order);
    unpick.cluster().coordinator().restart();
    shop.runFor(10);

    assertThat(shop.cents(shop.transfer)).containsExactly(1L);
    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);
    unpick.finish(unpick.order(plainApproval(unpick, repair)));
    assertThat(shop.cents(shop.transfer)).containsExactly(1L, -1L, 900_000L);
  }

  private static Control.Apply plainApproval(TestCluster unpick, RepairView repair) {
    return new Control.Apply(unpick.author(), repair.id(), null, null, null, null, true);
  }

  @Test
  void trafficWhileAPlanHasNoDraftVoidsNoApproval() {
    var shop = new Purchases(new ApprovalPolicy(null, 0L, null));
    TestCluster unpick = shop.unpick;
    shop.item("tea", "EUR", 100);
    unpick.as("bot").set(shop.price, "tea", 200L);
    shop.buy("ann", "tea", "charge");
    RepairView plan = shop.apply("ann", unpick.plan("bot"), null, null);
    unpick.settleAfterEachWrite(false);
    RepairView other = unpick.plan("idle");
    unpick.order(new Control.Apply(unpick.author(), other.id(), null));
    shop.buy("bob", "tea", "charge");
    unpick.await(other, DONE);

    RepairView seconded = shop.apply("bob", unpick.await(plan, PLANNED), null, null);

    assertThat(seconded.state()).isEqualTo(DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApprovalCoversNoOtherValuesThanItsPlanShowed(boolean restarts) {
    var shop = new Purchases();
    TestCluster unpick = shop.unpick;
    shop.item("tea", "EUR", 100);
    unpick.as("clerk").set(shop.price, "tea", 150L);
    unpick.as("bot").set(shop.price, "tea", 200L);
    RepairView read = unpick.plan("bot");
    if (restarts) {
      unpick.cluster().groups().forEach(Group::restart);
    }
    unpick.revoke("clerk");

    assertMustBeReadAgain(shop, read);
  }

  @Test
  void norAnotherPayeeOfWhatLiveTrafficHadAdded_thoughThePlanShrinks() {
    var shop = new Purchases();
    TestCluster unpick = shop.unpick;
    shop.item("tea", "EUR", 100);
    unpick.as("bot").set(shop.price, "tea", 200L);
    shop.item("jam", "EUR", 100);
    ActionId jam = unpick.as("bot").set(shop.price, "jam", 90_000L).action();
    RepairView plan = unpick.plan("bot");
    ActionId payee = unpick.as("typist").set(shop.payee, "tea", "shown").action();
    shop.buy("bob", "tea", "transfer");

    shop.buy("cy", "jam", "transfer");
    RepairView read = unpick.show(plan);

    unpick.decide(
        new Ruling.Verdict(payee, Ruling.Choice.UNDO, "", 0),
        new Ruling.Verdict(jam, Ruling.Choice.UNDO, "", 0));

    assertMustBeReadAgain(shop, read);
  }

  private static void assertMustBeReadAgain(Purchases shop, RepairView read) {
    RepairView now = shop.unpick.await(read, PLANNED);
    assertThatThrownBy(() -> shop.apply("ann", read, null, null))
        .hasMessageContaining("Read it again");
    assertThat(shop.apply("ann", now, null, null).state()).isEqualTo(DONE);
  }
}
