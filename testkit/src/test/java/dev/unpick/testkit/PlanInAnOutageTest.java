package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Partial;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.RepairCost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator sees a plan's money and decides on it while the service that mails is down. */
final class PlanInAnOutageTest {
  private static final String APPROVALS =
      "cited-read-changed:returns:approve:returns.return.amount";

  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;
  private final Group notify = unpick.cluster().partitionOf("notify", "ann");

  @BeforeEach
  void planWithoutIt() {
    shop.overpay("ann");
    notify.stop(0);
    var revocation = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    unpick.order(new Control.Revoke(unpick.author(), List.of(revocation), false));
    letItWork();
  }

  private void letItWork() {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
  }

  private RepairView approve() {
    return unpick.order(new Control.Apply(unpick.author(), 1, null, null, null, null));
  }

  private RepairCost.OfKind knownRefunds() {
    Refusal refusal = catchThrowableOfType(Refusal.class, () -> shop.operator.cost(1));
    Partial partial = refusal.refusal().partial();
    assertThat(partial).as(refusal.getMessage()).isNotNull();
    assertThat(partial.missing()).singleElement().asString().startsWith("notify/");
    return Json.MAPPER.convertValue(partial.known(), RepairCost.class).kinds().getFirst();
  }

  @Test
  void theOtherServicesMoneyIsShown_alsoOnceItIsApproved() {
    RepairCost.OfKind planned = knownRefunds();
    assertThat(planned.changed().net()).isEqualByComparingTo("-90");
    assertThat(planned.undecided().gross()).isEqualByComparingTo("110");

    approve();
    letItWork();
    assertThat(knownRefunds().changed()).isEqualTo(planned.changed());
  }

  @Test
  void aDecisionJoinsIt_andTheCustomerIsCorrectedOnce() {
    shop.operator.decide(DecisionOrder.ofGroup("rerun", "sound", APPROVALS).onPlan(1L));
    letItWork();
    assertThat(knownRefunds().changed().net()).isEqualByComparingTo("-180");

    RepairView repair = approve();
    letItWork();
    notify.start();
    unpick.finish(repair);

    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 2000L);
    assertThat(shop.corrections("ann")).hasSize(1);
  }

  /** It could not end, and the plan could not be applied until it had. */
  @Test
  void aCascadeIsRefused() {
    DecisionOrder order = DecisionOrder.ofGroup("undo", "wrong", APPROVALS).onPlan(1L).cascading();

    assertThatThrownBy(() -> shop.operator.decide(order))
        .hasMessageContaining("did not answer: Repair 1 waits for it");
  }
}
