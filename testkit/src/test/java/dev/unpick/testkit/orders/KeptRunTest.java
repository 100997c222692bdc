package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an action in doubt keeps follows from its record and the orders in force. */
final class KeptRunTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  /** Each repair revokes the principals that are joined by a plus. */
  private void revokeInTurn(String repairs) {
    List.of(repairs.split(" ")).forEach(names -> unpick.revoke(names.split("\\+")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bot lax", "lax bot", "bot+lax"})
  void aRejectedChargeKeepsTheRightPrice_andIsAskedAboutTheCap(String repairs) {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.price("bot", 999);
    depot.place();

    revokeInTurn(repairs);

    depot.assertOwed(70);
    assertThat(depot.questions(null).getFirst().group())
        .isEqualTo("now-rejected:bill:charge:bill.account.cap");
  }

  @Test
  void anAmendmentThatOnlyTheRightPriceLetsSucceedIsKept() {
    depot.cap("owner", 5);
    depot.cap("lax", 1000);
    depot.price("bot", 999);
    ActionId purchase = unpick.as("till").call(Depot.BUY, new Depot.Purchase("ann", 1)).action();
    unpick.revoke("bot");
    unpick.amend(Depot.change(purchase, "count", 10));

    unpick.revoke("lax");

    assertThat(depot.owed()).isEqualTo(700);
  }

  @Test
  void aRejectedAmendmentLeavesTheOneBeforeIt() {
    depot.cap("owner", 500);
    ActionId charge = depot.charge("till", 30);
    unpick.amend(Depot.change(charge, "amount", 300));

    unpick.amend(Depot.change(charge, "amount", 3000));

    depot.assertOwed(300);
    assertThat(depot.asked()).containsExactly("now-rejected");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFailedCallThatSomebodyRanIsAskedAboutIfItIsRejected(boolean runsFirst) {
    depot.cap("owner", 500);
    depot.cap("lax", 5000);
    depot.price("owner", 913);
    depot.place();
    depot.deploy(Depot.ledger(2));

    List<Runnable> orders = List.of(() -> depot.decide("run"), () -> unpick.revoke("lax"));
    (runsFirst ? orders : orders.reversed()).forEach(Runnable::run);

    assertThat(depot.asked()).containsExactly("now-rejected");
    depot.assertOwed(0);
  }

  @Test
  void aRunOnCodeLaterThanItsPatchDoesNotBringTheRecordedResultsBack() {
    depot.charge("till", 100);
    depot.deploy(
        Handler.of(
            Depot.CHARGE,
            2,
            (_, _) -> {
              throw new IllegalStateException("Still faulty");
            }));
    unpick.patch(Depot.CHARGE, 1, 2);
    depot.deploy(Depot.ledger(3));

    depot.decide("run");

    depot.assertOwed(103);
  }

  @Test
  void aKeptRunFollowsAValueThatOnlyItsPatchedCodeReads() {
    depot.price("bot", 999);
    unpick.as("buyer").call(Depot.RETURN, new Depot.Purchase("ann", -5));
    depot.citingCharge("till", 100);
    unpick.revoke("bot");
    depot.deploy(
        Handler.of(
            Depot.CHARGE,
            2,
            (context, in) -> {
              Row account = context.row(Depot.ACCOUNTS, in.key());
              account.add(Depot.OWED, in.amount() + account.get(Depot.BOUGHT));
            }));
    unpick.patch(Depot.CHARGE, 1, 2);
    assertThat(depot.owed()).isEqualTo(105);

    unpick.revoke("buyer");

    assertThat(depot.owed()).isEqualTo(100);
    assertThat(depot.asked()).containsExactly("cited-read-changed");
  }

  private void placeAFactAfterTwoWrongPrices() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("first", 300);
    depot.price("second", 999);
    depot.cap("second", 5000);
    depot.place();
  }

  @Test
  void aReplacedFactKeepsWhatItsDeciderSaw_alsoWhenBothRepairsAreRedone() {
    placeAFactAfterTwoWrongPrices();
    Group ledger = unpick.cluster().group(depot.lastCall().partition());
    Group.Point point = ledger.point();
    unpick.revoke("second");
    depot.replace("note", "seen");
    unpick.revoke("first");
    depot.assertOwed(300);

    ledger.resumeFrom(point);
    ledger.start();
    unpick.advance(Duration.ofSeconds(3));
    unpick.settle();

    assertThat(depot.owed()).isEqualTo(300);
    assertThat(depot.asked()).contains("fact-changed");
  }

  @Test
  void aReplacedFactRunsOnItsRecordedValuesToo() {
    placeAFactAfterTwoWrongPrices();
    unpick.revoke("second");
    depot.replace("note", "seen");
    assertThat(depot.asked()).isEmpty();

    unpick.reinstate("second");

    depot.assertOwed(999);
    assertThat(depot.note()).isEqualTo("seen");
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void aFactThatOnlyAReplacementRecordedKeepsThatRun_andShowsWhatHasChangedSince() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("first", 300);
    depot.price("second", 0);
    unpick.as("till").call(Depot.PLACE, new Depot.Order("ann"));
    unpick.revoke("second");
    depot.replace("note", "first");

    unpick.revoke("first");

    depot.assertOwed(300);
    assertThat(depot.questions(null).getFirst().inputChanges())
        .singleElement()
        .asString()
        .contains("300", "70");
  }

  @Test
  void theFirstOfTwoKeepsHoldsWhenItsValuesComeBack() {
    depot.price("first", 300);
    depot.price("second", 999);
    depot.citingCharge("till", 100);
    for (String agent : List.of("second", "first")) {
      unpick.revoke(agent);
      depot.decide("keep");
    }

    unpick.reinstate("first");

    assertThat(depot.asked()).isEmpty();
    depot.assertOwed(100);
  }

  @Test
  void aWrongValueThatChangesNoResultIsNoRelapse() {
    depot.cap("owner", 100);
    depot.cap("first", 500);
    depot.cap("second", 999);
    depot.charge("till", 300);
    unpick.revoke("second");

    RepairView repair = depot.approve(depot.revocation("first"));

    assertThat(depot.asked()).containsExactly("now-rejected");
    assertThat(repair.state()).isEqualTo(RepairView.State.DONE);
    depot.assertOwed(300);
  }
}
