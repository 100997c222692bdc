package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.model.api.RepairView.State.STOPPED;
import static dev.unpick.testkit.Purchases.euros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nothing leaves on an approval that no longer stands. Over EUR 500 it takes two. */
final class EndedApprovalsTest {
  private final Purchases shop = new Purchases(new ApprovalPolicy(null, null, euros(500)));
  private final TestCluster unpick = shop.unpick;
  private final Group customs = unpick.cluster().partitionOf("customs", "any");

  EndedApprovalsTest() {
    chargeFeesOf(1);
    shop.item("tea", "EUR", 100);
    unpick.as("bot").set(shop.price, "tea", 200L);
  }

  private void chargeFeesOf(long cents) {
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":" + cents + "}"));
  }

  private RepairView revoke(String operator, String principal, boolean applies) {
    var all = List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE));
    RepairView repair = unpick.order(new Control.Revoke(by(operator), all, applies));
    shop.runFor(10);
    return unpick.show(repair);
  }

  private static Control.Author by(String operator) {
    return new Control.Author(operator, "A test", "");
  }

  @Test
  void aStoppedRepairsPaymentsWait_thoughAnotherOrderWantsThemToo() {
    shop.buy("cy", "tea", "charge");
    RepairView plan = unpick.plan("bot");
    customs.stop(0);
    shop.apply("ann", plan, 5L, euros(5));
    shop.apply("bob", unpick.show(plan), 5L, null);
    unpick.order(new Control.Stop(by("ann"), plan.id()));
    unpick.order(new Control.Stop(by("bob"), plan.id()));
    revoke("ann", "bot", true);
    customs.start();
    shop.runFor(20);

    assertThat(unpick.show(plan).state()).isEqualTo(STOPPED);
    assertThat(shop.cents(shop.charge)).containsExactly(200L);

    RepairView waiting =
        unpick.repairs().stream()
            .filter(it -> it.state() == NEEDS_APPROVAL)
            .findAny()
            .orElseThrow();
    shop.apply("ann", waiting, 5L, null);
    assertThat(shop.cents(shop.charge)).containsExactly(200L, -100L);
  }

  @Test
  void anApproverWhoWasRevokedAfterTheEndDoesNotCountOnceUnblocked() {
    unpick.as("bot").set(shop.price, "tea", 90_000L);
    shop.buy("cy", "tea", "label");
    shop.runFor(1);
    unpick.receivers().behave(shop.label, _ -> Outcome.notSent("Busy", 0));
    RepairView plan = unpick.plan("bot");
    shop.apply("ann", plan, null, null);
    shop.apply("bob", unpick.show(plan), null, null);
    unpick.order(new Control.Discard(by("ann"), revoke("ann", "bob", false).id(), null));
    unpick.order(new Control.Unblock(by("ann"), "bob"));
    shop.runFor(5);

    chargeFeesOf(90_000);
    shop.runFor(30);

    assertThat(shop.cents(shop.transfer)).containsExactly(1L);
    assertThat(unpick.show(plan).state()).isEqualTo(NEEDS_APPROVAL);
  }

  @Test
  void oneOfTwoApproversCannotLiftTheDefaultsThatAreYetToBeSet() {
    shop.buy("cy", "tea", "label");
    shop.runFor(1);
    chargeFeesOf(90_000);
    customs.stop(0);
    revoke("ann", "bot", true);
    RepairView repair = revoke("bob", "bot", true);

    shop.apply("ann", repair, Control.Apply.NO_LIMIT, null);
    customs.start();
    shop.runFor(20);

    assertThat(shop.cents(shop.transfer)).containsExactly(1L);
    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);
  }

  @Test
  void oneOperatorCannotStopASmallRepairThatHasHiddenAnothersSize() {
    Purchases other = withManySalesBehindTwoAgents();
    RepairView small = other.unpick.order(new Control.Reinstate(by("ann"), "bot", false));
    other.apply("ann", small, 0L, null);
    other.unpick.startRevoking("echo");
    other.runFor(10);

    other.unpick.order(new Control.Stop(by("ann"), small.id()));
    other.runFor(10);
    assertThat(other.unpick.get(other.price, "tea")).isEqualTo(200L);

    other.unpick.order(new Control.Stop(by("bob"), small.id()));
    other.runFor(10);
    assertThat(other.unpick.get(other.price, "tea")).isEqualTo(100L);
  }

  @Test
  void norApproveOneWhileSuchARepairIsStopping() {
    Purchases other = withManySalesBehindTwoAgents();
    Group slow = other.unpick.cluster().partitionOf("customs", "any");
    RepairView small = other.unpick.order(new Control.Reinstate(by("ann"), "bot", false));
    other.runFor(1);
    slow.stop(0);
    other.apply("ann", other.unpick.show(small), 5L, null);
    other.unpick.order(new Control.Stop(by("ann"), small.id()));
    RepairView hidden = other.unpick.startRevoking("echo");
    slow.start();
    other.runFor(20);

    assertThat(other.unpick.show(small).state()).isEqualTo(STOPPED);
    assertThat(other.unpick.get(other.price, "tea")).isEqualTo(200L);

    other.apply("bob", other.unpick.show(hidden), 10L, null);
    other.apply("cat", other.unpick.show(hidden), 10L, null);
    assertThat(other.unpick.get(other.price, "tea")).isEqualTo(100L);
  }

  /** Over six actions it takes two. The first agent is revoked already. */
  private static Purchases withManySalesBehindTwoAgents() {
    var other = new Purchases(new ApprovalPolicy(6L, null, null));
    other.item("tea", "EUR", 100);
    other.item("jam", "EUR", 100);
    other.unpick.as("bot").set(other.price, "jam", 200L);
    List.of("bot", "echo").forEach(it -> other.unpick.as(it).set(other.price, "tea", 200L));
    other.unpick.revoke("bot");
    other.buy("cy", "jam", "charge");
    List.of("a", "b", "c", "d", "e").forEach(it -> other.buy(it, "tea", "charge"));
    return other;
  }

  @Test
  void aTakeBackSendsNothingUnaskedForAnOrderThatCameBetween() {
    unpick.as("echo").set(shop.price, "tea", 300L);
    shop.buy("cy", "tea", "charge");
    RepairView plan = unpick.plan("bot", "echo");
    customs.stop(0);
    shop.apply("ann", plan, 5L, euros(5));
    shop.apply("bob", unpick.show(plan), 5L, null);
    unpick.order(new Control.Stop(by("ann"), plan.id()));
    unpick.order(new Control.Stop(by("bob"), plan.id()));
    revoke("ann", "echo", true);
    customs.start();
    shop.runFor(20);

    assertThat(unpick.get(shop.price, "tea")).isEqualTo(200L);
    assertThat(shop.cents(shop.charge)).containsExactly(300L);
    RepairView.Reversal takeBack = unpick.show(plan).reversals().getFirst();
    assertThat(unpick.order(new Control.Show(takeBack.repair())).next().need())
        .contains("The approval of repair %d has ended. It was stopped".formatted(plan.id()));
  }
}
