package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Amendment;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.Network;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A plan lists fixes by hand before any counts twice, and a list follows live work. */
final class FixesInOpenRepairsTest extends FixLists {
  @Test
  void aPlanListsThem_alsoUnderNewLeaders_andAsksNobodyYet() {
    ActionId fix = spoilAndFix();
    ActionId sale = depot.charge("till", 5);

    RepairView plan = unpick.plan("bot");
    assertLists(plan, fix, sale);
    unpick.cluster().groups().forEach(Group::restart);
    unpick.advance(Duration.ofSeconds(2));

    assertMatches(plan, fix);
    assertThat(unpick.questions()).isEmpty();
    assertLists(unpick.apply(plan), fix, sale);
    assertThat(items(plan).getFirst().note()).contains("has moved by 30 in all");
  }

  @Test
  void aFixThatIsUndoneInThePlanNeverCountsTwice() {
    ActionId fix = spoilAndFix();
    RepairView plan = unpick.plan("bot");
    assertLists(plan, fix);

    unpick.await(depot.plan(plan, Amendment.undo(fix)), RepairView.State.PLANNED);

    assertLists(plan);
    assertLists(unpick.apply(plan));
    assertThat(depot.owed()).isEqualTo(100);
  }

  @Test
  void aPlansListFollowsLiveWorkAndOtherRepairs() {
    depot.charge("bot", -30);
    RepairView plan = unpick.plan("bot");
    assertLists(plan);

    ActionId fix = depot.charge("clerk", 30);
    unpick.advance(Duration.ofSeconds(1));
    assertLists(plan, fix);

    undo(fix);
    assertLists(unpick.await(plan, RepairView.State.PLANNED));
  }

  @Test
  void aFixThatIsMadeWhileThePlanIsOpenIsListed() {
    depot.charge("bot", -30);
    RepairView plan = unpick.plan("bot");
    ActionId fix = depot.charge("clerk", 20);
    unpick.cluster().partitionOf("bill", "ann").restart();

    assertLists(unpick.apply(plan), fix);
  }

  @Test
  void soIsOneThatIsMadeAfterItsCounterHasSwitched_whileTheRepairIsOpen() {
    depot.charge("bot", -30);
    unpick.settleAfterEachWrite(false);
    RepairView plan = unpick.plan("bot");
    Group bill = unpick.cluster().partitionOf("bill", "ann");
    Network.Hold unheard =
        unpick
            .cluster()
            .network()
            .hold(
                (from, to) ->
                    from == bill.number() && to == Catalog.COORDINATOR && isRepaired(bill));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    unpick.cluster().timeline().runUntil(() -> isRepaired(bill), Duration.ofMinutes(1));
    ActionId fix = depot.charge("clerk", 30);
    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.APPLYING);
    bill.restart();
    unheard.release();

    assertMatches(unpick.finish(plan), fix);
  }

  private static boolean isRepaired(Group bill) {
    var owed = new AtomicLong();
    new Archive(bill.store())
        .forEachRow((_, cells) -> owed.set(cells.get(Depot.OWED.number()).count()));
    return owed.get() != -30;
  }
}
