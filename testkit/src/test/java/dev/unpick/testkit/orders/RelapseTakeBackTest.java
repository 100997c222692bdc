package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.Group;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops and take-backs neither accept a relapse nor get round its approval. */
final class RelapseTakeBackTest extends WithRelapse {
  /** Another order does what the stopped one did, so the take-back changes no value. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopTakesAnAcceptanceBack(boolean published) {
    RepairView held = depot.approve(planARelapse());
    var again = List.of(new Ruling.Revoke("first", 1, Long.MAX_VALUE));
    unpick.finish(unpick.order(new Control.Revoke(unpick.author(), again, true)));
    Group ledger = unpick.cluster().group(depot.lastCall().partition());
    ledger.holdRepair(!published);
    unpick.order(new Control.Apply(unpick.author(), held.id(), null));
    if (published) {
      awaitTheRelapse();
    }

    unpick.order(new Control.Stop(unpick.author(), held.id()));
    ledger.holdRepair(false);
    unpick.advance(Duration.ofSeconds(2));
    depot.decide("keep");

    assertThat(unpick.show(held).state()).isEqualTo(RepairView.State.STOPPED);
    assertThat(depot.card()).containsExactly(999L, -999L, 300L);
    assertThat(depot.owed()).isEqualTo(published ? 999 : 300);
  }

  @ParameterizedTest
  @ValueSource(strings = {"till", "owner"})
  void aKeepOfHeldResultsOutlastsAnOrderThatIsTakenBack(String mistake) {
    RepairView held = depot.approve(planARelapse());
    depot.decide("keep");
    depot.approve(held);

    for (int time = 0; time < 2; time++) {
      unpick.stop(depot.withhold(() -> depot.revocation(mistake)));
      assertThat(depot.owed()).isEqualTo(300);
    }
    depot.approve(depot.revocation(mistake));
    depot.approve(depot.reinstatement(mistake));

    assertThat(depot.owed()).isEqualTo(300);
    assertThat(depot.asked()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRepairsThatAreBothStoppedAcceptNothing(boolean newestFirst) {
    depot.approve(planARelapse());
    List<RepairView> waiting =
        List.of(
            depot.withhold(() -> depot.reinstatement("second")),
            depot.withhold(() -> depot.revocation("till")));

    (newestFirst ? waiting.reversed() : waiting).forEach(unpick::stop);

    assertThat(depot.owed()).isEqualTo(300);
  }

  /** The lower cap rejects the reinstated price too. */
  @ParameterizedTest
  @ValueSource(longs = {1000, 500})
  void norDoesAStopAfterAnotherRepairHasTouchedTheAction(long cap) {
    depot.cap("owner", cap);
    depot.cap("third", 1100);
    depot.approve(planARelapseUnderItsCap());
    RepairView waiting = depot.withhold(() -> depot.reinstatement("second"));
    depot.approve(depot.revocation("third"));

    unpick.stop(waiting);

    assertThat(depot.owed()).isEqualTo(300);
    assertThat(depot.card()).containsExactly(999L, -999L, 300L);
  }

  @Test
  void norIfOnlyThatOtherRepairHasTouchedIt() {
    undoAHeldSale();
    RepairView waiting = depot.withhold(() -> depot.reinstatement("second"));
    depot.withhold(() -> depot.reinstatement("till"));

    unpick.stop(waiting);

    assertThat(depot.owed()).isEqualTo(300);
  }

  @Test
  void norIfThatOtherRepairWasPlannedFirst() {
    undoAHeldSale();
    RepairView plan = depot.reinstatement("till");
    RepairView waiting = depot.withhold(() -> depot.reinstatement("second"));
    depot.approve(plan);

    unpick.stop(waiting);

    assertThat(depot.asked()).containsExactly("now-rejected");
    // The approved repair has charged 999, so a keep sends nothing.
    assertThat(depot.owed()).isEqualTo(999);
    assertThat(depot.card().stream().mapToLong(Long::longValue).sum()).isEqualTo(999);
  }

  private void undoAHeldSale() {
    depot.approve(planARelapse());
    depot.approve(depot.revocation("till"));
    unpick.unblock("second");
    depot.charge("second", 1);
    unpick.revoke("second");
  }

  @Test
  void aStopBringsBackNoResultsThatWereReplacedBeforeItsRepair() {
    sellAtAPriceThatARevokedTwinHadSetToo();
    replaceThatPriceForAWhile();
    placeAnOrderThatOnlyTheTwinHadPriced();
    RepairView waiting = depot.withhold(() -> depot.reinstatement("twin"));
    depot.approve(depot.revocation("second"));

    unpick.stop(waiting);

    assertThat(depot.asked()).containsExactly("now-rejected");
    assertThat(depot.owed()).isEqualTo(999);
  }

  @Test
  void norIfItsRepairWasPlannedBeforeThat() {
    sellAtAPriceThatARevokedTwinHadSetToo();
    RepairView plan = depot.reinstatement("twin");
    replaceThatPriceForAWhile();
    RepairView waiting =
        depot.withhold(
            () -> {
              placeAnOrderThatOnlyTheTwinHadPriced();
              return plan;
            });
    depot.approve(depot.revocation("second"));

    unpick.stop(waiting);

    assertThat(depot.asked()).containsExactly("now-rejected");
    assertThat(depot.owed()).isEqualTo(999);
  }

  private void sellAtAPriceThatARevokedTwinHadSetToo() {
    depot.cap("owner", 1000);
    depot.price("owner", 5000);
    depot.price("first", 300);
    depot.price("twin", 999);
    unpick.as("owner").insert(Depot.ITEMS, "bob", Map.of("price", 0));
    unpick.as("twin").set(Depot.PRICE, "bob", 1L);
    depot.price("second", 999);
    depot.place();
    unpick.revoke("twin");
  }

  private void placeAnOrderThatOnlyTheTwinHadPriced() {
    unpick.as("owner").insert(Depot.ACCOUNTS, "bob", Map.of("cap", 1));
    unpick.as("till").call(Depot.PLACE, new Depot.Order("bob"));
  }

  private void replaceThatPriceForAWhile() {
    unpick.revoke("second");
    depot.approve(depot.reinstatement("second"));
    unpick.revoke("first");
  }

  @Test
  void aStopLeavesARelapseThatWasAcceptedMeanwhile() {
    depot.cap("owner", 1000);
    depot.cap("third", 1100);
    depot.charge("third", 1);
    unpick.discard(planARelapseUnderItsCap());
    RepairView waiting = depot.withhold(() -> depot.revocation("third"));
    depot.approve(depot.approve(depot.revocation("first")));

    unpick.stop(waiting);

    assertThat(depot.owed()).isEqualTo(1 + 999);
    assertThat(unpick.repairs()).noneMatch(it -> it.state() == RepairView.State.NEEDS_APPROVAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeBackThatHoldsARelapseEndsOnceItIsApproved(boolean kept) {
    RepairView held = depot.approve(planARelapse());
    RepairView stopped = unpick.stop(depot.withhold(() -> depot.reinstatement("second")));
    long takeBack = stopped.reversals().getFirst().repair();
    if (kept) {
      depot.decide("keep");
    }
    depot.approve(held);
    assertThat(depot.owed()).isEqualTo(300);

    RepairView after = approveAsShown(takeBack);
    if (!kept) {
      unpick.release();
      assertThat(depot.card()).as("past the limit").containsExactly(999L, -999L, 300L);
      after = approveAsShown(takeBack);
    }

    assertThat(after.state()).isEqualTo(RepairView.State.DONE);
    depot.assertOwed(kept ? 300 : 999);
  }

  @Test
  void aLimitOnThatApprovalHoldsForTheRelapse() {
    depot.approve(planARelapse());
    RepairView unlimited = depot.reinstatement("second");
    unpick.order(new Control.Apply(unpick.author(), unlimited.id(), null));
    awaitTheRelapse();
    long takeBack = unpick.stop(unlimited).reversals().getFirst().repair();

    unpick.order(new Control.Apply(unpick.author(), takeBack, 0L));
    unpick.advance(Duration.ofSeconds(2));
    unpick.release();

    assertThat(depot.owed()).isEqualTo(999);
    assertThat(depot.card()).containsExactly(999L, -999L, 300L);
    approveAsShown(takeBack);
    depot.assertOwed(999);
  }

  @Test
  void oneOfTwoApproversCanWithholdWhatAnAcceptedRelapsePays() {
    depot =
        new Depot(Settings.defaults("test").withApprovals(new ApprovalPolicy(100L, null, null)));
    unpick = depot.unpick;
    RepairView held = depot.approve(planARelapse());
    unpick.order(new Control.Apply(new Control.Author("bob", "a test", ""), held.id(), null));
    awaitTheRelapse();

    unpick.order(new Control.Stop(unpick.author(), held.id()));
    unpick.advance(Duration.ofSeconds(2));
    unpick.release();

    assertThat(unpick.show(held).orders().getLast().reason()).contains("effects wait meanwhile");
    assertThat(depot.card()).containsExactly(999L, -999L, 300L);
    assertThat(approveAsShown(held.id()).state()).isEqualTo(RepairView.State.DONE);
    depot.assertOwed(999);
  }

  private void awaitTheRelapse() {
    unpick
        .cluster()
        .timeline()
        .runUntil(
            () -> unpick.revised().values().stream().noneMatch(it -> it.standing().isHeld()),
            Duration.ofSeconds(5));
  }

  private RepairView approveAsShown(long repair) {
    RepairView shown = unpick.order(new Control.Show(repair));
    assertThat(shown.state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    return depot.approve(shown);
  }
}
