package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.control.Overtaking;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Turn;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Amendment;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** How plans get their turns to be drafted. */
class PlansBesideRepairsTest extends SlowRepair {
  @Test
  void aPlanThatStayedOpenThroughManyRepairsLetsManyPassOnceItIsApplied() {
    unpick.as("large").set(PRICE, "tea", 100L);
    RepairView large = unpick.plan("large");
    for (long price = 0; price < 18; price++) {
      unpick.finish(
          startAmending(Amendment.undo(unpick.as("ann").set(PRICE, "jam", price).action())));
      unpick.await(large, RepairView.State.PLANNED);
    }
    cluster.group(SLOW).stop(0);
    unpick.order(new Control.Apply(unpick.author(), large.id(), null));

    for (long price = 0; price < 25; price++) {
      assertOvertakes(
          startAmending(Amendment.undo(unpick.as("ann").set(PRICE, "jam", price).action())), large);
    }
  }

  @Test
  void aSmallPlanIsDraftedMeanwhile_andALargeOneWaits() {
    unpick.as("small").set(COUNT, "jam", 50L);
    unpick.settleAfterEachWrite(false);
    for (int count = 0; count <= Overtaking.MAX_ACTIONS; count++) {
      unpick.as("busy").call(MOVE, new In("tea", 1));
    }
    frontierStopsHere();
    RepairView large = startLarge();

    var busy = List.of(new Ruling.Revoke("busy", 0, Long.MAX_VALUE));
    assertWaits(
        unpick.order(new Control.Revoke(unpick.author(), busy, false)),
        large,
        Turn.Reason.TOO_LARGE);
    RepairView plan = unpick.plan("small");

    assertThat(plan.draft()).extracting(RepairView.Draft::undone).isEqualTo(1L);
    assertOvertakes(
        unpick.order(new Control.Apply(unpick.author(), plan.id(), null, null, plan.draft())),
        large);
  }

  @Test
  void plansTakeTurns_andOneThatIsLookedAtGetsAnother() {
    var unplanned = new TreeSet<Long>();
    for (int number = 0; number < 100; number++) {
      var revocation = List.of(new Ruling.Revoke("agent" + number, 0, Long.MAX_VALUE));
      unplanned.add(unpick.order(new Control.Revoke(unpick.author(), revocation, false)).id());
    }

    for (int second = 0; second < 40; second++) {
      cluster.timeline().runFor(Duration.ofSeconds(1));
      assertThat(planned()).hasSizeLessThanOrEqualTo(8);
      unplanned.removeAll(planned());
    }

    assertThat(unplanned).isEmpty();
    assertThat(planned()).doesNotContain(1L);
    assertThat(after(unpick.order(new Control.Show(1))).state())
        .isEqualTo(RepairView.State.PLANNED);
  }

  private Set<Long> planned() {
    var planned = new TreeSet<Long>();
    cluster
        .coordinator()
        .submit(
            new Control.ListRepairs(Long.MAX_VALUE, 100),
            reply ->
                ((Reply.Repairs) reply)
                    .repairs().stream()
                        .filter(it -> it.state() == RepairView.State.PLANNED)
                        .forEach(it -> planned.add(it.id())));
    cluster.timeline().runFor(Duration.ofMillis(10));
    return planned;
  }

  @Test
  void amendmentsThatWereCutShortHoldUpNoRepairAndNoPlan() {
    for (long price = 0; price < 8; price++) {
      var undo = Ruling.Verdict.cancel(unpick.as("ann").set(PRICE, "jam", price).action());
      unpick.order(new Control.Amend(unpick.author(), null, List.of(undo), true));
    }

    for (int number = 0; number < 4; number++) {
      assertThat(after(unpick.startRevoking("agent" + number)).state())
          .isEqualTo(RepairView.State.DONE);
    }
    assertThat(unpick.plan("another").state()).isEqualTo(RepairView.State.PLANNED);
  }
}
