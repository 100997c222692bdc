package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The coordinator keeps a plan, and loses an order on it that the partitions have drafted. */
final class LostPlanOrdersTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private RepairView plan;
  private ActionId other;

  @BeforeEach
  void loseAnOrder() {
    ActionId sale = sell("clerk", "a");
    sell("agent", "1");
    other = sell("clerk", "b");
    var all = List.of(new Ruling.Revoke("agent", 0, Long.MAX_VALUE));
    plan = unpick.order(new Control.Revoke(unpick.author(), all, false));
    unpick.settle();
    Group.Point point = shop.coordinator.point();
    cancelInPlan(sale);
    unpick.settle();
    unpick.cluster().partitions().forEach(partition -> partition.stop(0));
    shop.coordinator.goBackTo(point);
    shop.coordinator.start();
  }

  @Test
  void thePlanDoesOnlyWhatItLists() {
    hearPartitions();
    apply();

    assertBothHold("ab");
  }

  @Test
  void alsoIfItIsAppliedBeforeAnyPartitionHasBeenHeard() {
    apply();
    hearPartitions();

    assertBothHold("ab");
  }

  @Test
  void anotherOrderInTheLostOnesPlaceIsCarriedOut() {
    cancelInPlan(other);
    hearPartitions();
    apply();

    assertBothHold("a");
  }

  private ActionId sell(String principal, String item) {
    return unpick
        .as(principal)
        .call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", item))
        .action();
  }

  private void cancelInPlan(ActionId sale) {
    unpick.order(
        new Control.Decide(unpick.author(), plan.id(), List.of(Ruling.Verdict.cancel(sale))));
  }

  private void hearPartitions() {
    unpick.cluster().partitions().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(2));
  }

  private void apply() {
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
  }

  private void assertBothHold(String items) {
    unpick.finish(plan);
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items).isEqualTo(shop.posted());
  }
}
