package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A refund waits for a decision. Reinstating the bot settles that decision and leaves the refund as
 * it is, but a stop opens the decision again.
 */
final class AnswersThatMayNotLastTest {
  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;
  private final MemoryCluster cluster = unpick.cluster();

  @BeforeEach
  void letARefundWait() {
    unpick.as("bot").set(shop.price, "tea", 10_000L);
    unpick.as("web").call(shop.open, new Refunds.Return("ann", "r1"));
    Actor careful = unpick.as("careful");
    careful.read(shop.amount, "ann/r1");
    careful.call(shop.approve, new Refunds.Return("ann", "r1"));
    unpick.as("temp").call(shop.credit, new Refunds.Amount("ann", 7));
    unpick.as("cron").call(shop.pay, new Refunds.Customer("ann"));
    shop.overcredit("bob");
    unpick.as("cron").call(shop.pay, new Refunds.Customer("bob"));
    unpick.revoke("bot");
    unpick.revoke("temp");
    assertThat(unpick.decisions()).hasSize(1);
    assertThat(shop.payments("ann")).containsExactly(10_007L);
  }

  private RepairView planToReinstate() {
    RepairView plan = unpick.order(new Control.Reinstate(unpick.author(), "bot", false));
    return unpick.await(plan, RepairView.State.PLANNED);
  }

  /** Bob's payment takes it past a limit of no outside effects. */
  private RepairView reinstatePastTheLimit() {
    Network.Hold silence = cluster.network().hold((_, _) -> true);
    RepairView repair = unpick.order(new Control.Reinstate(unpick.author(), "bot", true));
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 0L));
    silence.release();
    unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
    cluster.groups().forEach(Group::restart);
    cluster.timeline().runFor(Duration.ofSeconds(10));
    return repair;
  }

  private void assertItStillWaits() {
    unpick.settle();
    assertThat(unpick.decisions()).hasSize(1);
    assertThat(shop.payments("ann")).containsExactly(10_007L);
    shop.answer("rerun");
    assertThat(shop.payments("ann")).containsExactly(10_007L, -10_007L, 1000L);
  }

  @Test
  void itDoesNotLeaveBetweenAStopAndTheTakeBack() {
    RepairView plan = planToReinstate();
    Group returns = cluster.partitionOf("returns", "ann");
    returns.holdRepair(true);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    cluster.timeline().runFor(Duration.ofSeconds(1));

    RepairView stopped = unpick.order(new Control.Stop(unpick.author(), plan.id()));
    assertThat(stopped.state()).isEqualTo(RepairView.State.STOPPING);
    cluster.setConditions(
        new Conditions() {
          @Override
          public long jobDelay(int group) {
            return 500_000;
          }
        });
    returns.holdRepair(false);
    unpick.await(plan, RepairView.State.STOPPED);
    cluster.setConditions(new Conditions() {});

    assertItStillWaits();
  }

  @Test
  void norWhileTheReinstatementNeedsApproval() {
    unpick.stop(reinstatePastTheLimit());

    assertItStillWaits();
  }

  @Test
  void itLeavesOnceTheReinstatementIsApproved() {
    RepairView repair = reinstatePastTheLimit();
    assertThat(shop.payments("ann")).containsExactly(10_007L);

    unpick.finish(
        unpick.order(new Control.Apply(unpick.author(), repair.id(), Control.Apply.NO_LIMIT)));

    assertThat(shop.payments("ann")).containsExactly(10_007L, -10_007L, 10_000L);
  }
}
