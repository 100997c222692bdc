package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Decided;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair that is stopped leaves what there would have been without it, and sends nothing. */
final class StoppedOrdersTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  @Test
  void aCallThatItLetSucceedIsRejectedAgain() {
    depot.cap("bot", 5);
    depot.place();

    unpick.stop(depot.withhold(() -> depot.revocation("bot")));

    assertThat(depot.card()).isEmpty();
    assertThat(depot.owed()).isZero();
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void aKeepThatItOverruledHoldsAgain() {
    depot.price("bot", 999);
    ActionId charge = depot.citingCharge("till", 999);
    unpick.revoke("bot");
    depot.decide("keep");

    unpick.stop(depot.withhold(() -> depot.plan(null, Depot.change(charge, "amount", 40))));

    assertThat(depot.card()).containsExactly(999L);
    assertThat(depot.owed()).isEqualTo(999);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void itsAmendmentDoesNotLiveOnInALaterOne() {
    ActionId charge = depot.charge("till", 100);
    RepairView first = depot.withhold(() -> depot.plan(null, Depot.change(charge, "amount", 200)));
    unpick.amend(Depot.change(charge, "note", "second"));

    unpick.stop(first);

    depot.assertOwed(100);
    assertThat(depot.note()).isEqualTo("second");
  }

  @Test
  void norInALaterKeep() {
    depot.cap("owner", 50);
    depot.cap("lax", 500);
    ActionId charge = depot.charge("till", 10);
    RepairView amendment =
        depot.withhold(() -> depot.plan(null, Depot.change(charge, "amount", 200)));
    unpick.revoke("lax");
    depot.decide("keep");

    unpick.stop(amendment);

    depot.assertOwed(10);
  }

  @Test
  void twoAmendmentsOfOneActionAreBothStopped() {
    ActionId charge = depot.charge("till", 100);
    RepairView first = depot.withhold(() -> depot.plan(null, Depot.change(charge, "amount", 200)));
    RepairView second = depot.withhold(() -> depot.plan(null, Depot.change(charge, "amount", 300)));

    unpick.stop(first);
    unpick.stop(second);

    assertThat(depot.owed()).isEqualTo(100);
    assertThat(depot.card()).containsExactly(100L);
  }

  @Test
  void aReopeningThatIsStoppedLeavesTheAmendment() {
    RepairView amendment = unpick.amend(Depot.change(depot.charge("till", 100), "amount", 200));

    unpick.stop(
        depot.withhold(() -> unpick.order(new Control.Reopen(unpick.author(), amendment.id()))));

    depot.assertOwed(200);
    depot.reopen(amendment);
    depot.assertOwed(100);
  }

  @Test
  void aReinstatementUnblocksOnlyOnceItCannotBeStopped() {
    depot.charge("bot", 5);
    unpick.revoke("bot");

    RepairView reinstatement = depot.withhold(() -> depot.reinstatement("bot"));

    assertThatThrownBy(() -> depot.charge("bot", 7)).hasMessageContaining("is revoked");
    unpick.apply(reinstatement);
    depot.charge("bot", 7);
    depot.assertOwed(12);
  }

  @Test
  void aStoppedReinstatementLeavesAnUnblockedAgentAndItsNewWork() {
    depot.charge("bot", 5);
    unpick.revoke("bot");
    RepairView reinstatement = depot.withhold(() -> depot.reinstatement("bot"));
    unpick.unblock("bot");
    depot.charge("bot", 20);

    unpick.stop(reinstatement);

    depot.charge("bot", 300);
    depot.assertOwed(320);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevocationAndItsReinstatementAreBothStopped(boolean oldestFirst) {
    depot.charge("bot", 5);
    ActionId other = depot.charge("other", 7);
    RepairView revocation = depot.withhold(() -> depot.revocation("bot"));
    RepairView reinstatement =
        depot.withhold(
            () -> depot.plan(depot.reinstatement("bot"), Depot.change(other, "amount", 8)));

    var both = List.of(revocation, reinstatement);
    (oldestFirst ? both : both.reversed()).forEach(unpick::stop);

    depot.assertOwed(12);
  }

  @Test
  void whatItChangedDoesNotExpireWhileItIsWithheld() {
    depot.price("bot", 20);
    age(20);
    depot.place();
    RepairView revocation = depot.withhold(() -> depot.revocation("bot"));
    age(15);

    unpick.stop(revocation);

    assertThat(depot.card()).containsExactly(20L);
    assertThat(depot.owed()).isEqualTo(20);
  }

  @Test
  void reopeningCountsWhatHasExpired() {
    ActionId old = depot.charge("till", 100);
    age(20);
    ActionId recent = depot.charge("till", 7);
    RepairView onlyOld = unpick.amend(Depot.change(old, "note", "second"));
    RepairView both = unpick.amend(Amendment.undo(old), Amendment.undo(recent));
    age(15);

    Decided reopened = depot.operator.reopen(both.id(), "a test");

    assertThat(List.of(reopened.count(), reopened.remaining())).containsExactly(1L, 1L);
    assertThatThrownBy(() -> depot.reopen(onlyOld)).hasMessageContaining("have expired");
  }

  @Test
  void theCoordinatorsStepsDoNotGrowWithIt() {
    var amendments = new ArrayList<Amendment>();
    for (int index = 0; index < 100; index++) {
      var input = new Depot.Charge("ann", 1, "x".repeat(10_000), List.of());
      amendments.add(
          Depot.change(unpick.as("till").call(Depot.CHARGE, input).action(), "amount", 2));
    }
    AtomicLong largest = depot.largestStep();
    unpick.amend(amendments.toArray(Amendment[]::new));
    amendments.replaceAll(each -> Depot.change(each.action(), "amount", 3));

    unpick.stop(depot.withhold(() -> depot.plan(null, amendments.toArray(Amendment[]::new))));

    depot.assertOwed(200);
    assertThat(largest).hasValueBetween(1, 20_000);
  }

  private void age(int days) {
    for (int day = 0; day < days; day++) {
      unpick.advance(Duration.ofDays(1));
      unpick.exists(Depot.ITEMS, "any");
      unpick.exists(Depot.ACCOUNTS, "any");
      unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    }
  }
}
