package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static dev.unpick.testkit.Purchases.euros;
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

/** An approval or an answer counts only for what its author saw. Over EUR 50 it takes two. */
final class WhatApproversSawTest {
  private final Purchases shop = new Purchases(new ApprovalPolicy(null, null, euros(50)));
  private final TestCluster unpick = shop.unpick;
  private final ActionId wrongPrice;

  WhatApproversSawTest() {
    shop.item("tea", "EUR", 1_000_000);
    unpick.as("clerk").set(shop.price, "tea", 100L);
    wrongPrice = unpick.as("bot").set(shop.price, "tea", 10_000L).action();
    shop.buy("ann", "tea", "charge");
  }

  private RepairView undoThePrice(Long plan) {
    var undo = new Ruling.Verdict(wrongPrice, Ruling.Choice.UNDO, "", 0);
    return unpick.order(
        new Control.Decide(new Control.Author("cy", "Wrong", ""), plan, List.of(undo), null, null));
  }

  @Test
  void approvalsOfARefundCoverNoCharge() {
    RepairView read = shop.apply("ann", unpick.plan("bot"), null, null);
    unpick.revoke("clerk");
    unpick.await(read, PLANNED);

    assertThatThrownBy(() -> shop.apply("bob", read, null, null))
        .hasMessageContaining("Read it again");
    assertThat(shop.apply("bob", unpick.show(read), null, null).state()).isEqualTo(PLANNED);
    assertThat(shop.cents(shop.charge)).containsExactly(10_000L);
  }

  @Test
  void aRepeatedApprovalKeepsItsLimits() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), 6L, euros(500));

    plan = shop.apply("ann", plan, null, null);

    assertThat(plan.outsideLimit()).isEqualTo(6);
    assertThat(plan.moneyLimit()).isEqualTo(euros(500));
  }

  @Test
  void anOlderApprovalRaisesNoLimit() {
    RepairView read =
        unpick.order(
            new Control.Revoke(
                unpick.author(), List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE)), false));
    shop.apply("ann", read, null, euros(1));
    assertThat(shop.apply("bob", read, null, null).state()).isEqualTo(NEEDS_APPROVAL);

    assertThatThrownBy(() -> shop.apply("cy", read, null, euros(100)))
        .hasMessageContaining("past the limit of EUR 1");
  }

  @Test
  void aRevokedOperatorsApprovalStaysVoidWhenItIsUnblocked() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), null, null);
    unpick.revoke("ann");
    unpick.unblock("ann");

    assertThat(shop.apply("bob", unpick.await(plan, PLANNED), null, null).state())
        .isEqualTo(PLANNED);
  }

  @Test
  void approvalsCountThatComeBeforeARepairIsSized() {
    RepairView queued = undoThePrice(null);
    unpick.order(new Control.Apply(new Control.Author("ann", "Yes", ""), queued.id(), null));

    assertThat(shop.apply("bob", queued, null, null).state()).isEqualTo(DONE);
  }

  @Test
  void aStopDiscardsNoColleaguesAddition() {
    RepairView plan = unpick.plan("bot");
    undoThePrice(plan.id());

    assertThatThrownBy(() -> unpick.order(new Control.Stop(unpick.author(), plan.id())))
        .hasMessageContaining("has been added to");
  }

  @Test
  void aWordAboutOneStepSecondsNoOther() {
    shop.buy("bob", "tea", "transfer");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("No"));
    shop.apply("bob", shop.apply("ann", unpick.plan("bot"), null, null), null, null);
    assertThatAwaitsAnother("ann", "send");
    assertThatAwaitsAnother("ann", "leave");
    shop.answer("bob", shop.onlyGroup(), "leave");

    assertThatAwaitsAnother("bob", "send");
  }

  private void assertThatAwaitsAnother(String operator, String choice) {
    assertThatThrownBy(() -> shop.answer(operator, shop.onlyGroup(), choice))
        .hasMessageContaining("until another");
  }
}
