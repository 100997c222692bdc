package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The ledger loses several repairs in a resume, and does them again as one. */
final class RedoneOrdersTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;
  private final Group ledger = unpick.cluster().partitionOf("bill", "ann");

  private ActionId recordAFact() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    return depot.place();
  }

  private void resume(Group.Point point) {
    ledger.goBackTo(point);
    ledger.start();
    unpick.advance(Duration.ofSeconds(4));
  }

  private List<String> askedAboutActions() {
    return depot.asked().stream().filter(cause -> !cause.equals("maybe-sent")).toList();
  }

  @Test
  void anAmendmentRunsNoFactOnALaterRepairsValues() {
    ActionId fact = recordAFact();
    Group.Point point = ledger.point();
    RepairView amendment = unpick.amend(Depot.change(fact, "note", "second"));
    unpick.revoke("bot");
    depot.decide("keep");

    resume(point);

    assertThat(depot.owed()).isEqualTo(999);
    assertThat(depot.note()).isEqualTo("second");
    assertThat(depot.asked()).isEmpty();

    depot.reopen(amendment);
    depot.assertOwed(999);
    assertThat(depot.note()).isEqualTo("first");
  }

  @Test
  void norDoesAPatch() {
    recordAFact();
    depot.deploy(Depot.ledger(3).fact());
    Group.Point point = ledger.point();
    unpick.patch(Depot.CHARGE, 2, 3);
    unpick.revoke("bot");

    resume(point);

    assertThat(depot.owed()).isEqualTo(1002);
    assertThat(askedAboutActions()).containsExactly("fact-changed");
  }

  @Test
  void anAnswerRunsItOnTheValuesThatWereShown() {
    recordAFact();
    depot.price("other", 5);
    depot.place();
    Group.Point point = ledger.point();
    unpick.revoke("bot");
    depot.replace("note", "second");
    unpick.revoke("other");

    resume(point);

    assertThat(depot.owed()).isEqualTo(70 + 5);
    assertThat(askedAboutActions()).containsExactly("fact-changed");
  }

  @Test
  void aPatchThatWasDoneAgainCanBeStopped() {
    depot.price("owner", Depot.UNLUCKY);
    depot.place();
    depot.deploy(Depot.ledger(2));
    Group.Point point = ledger.point();
    var order = new PatchOrder("bill", "charge", 1, 2, TimeRange.ALL);
    RepairView patch = depot.withhold(() -> depot.operator.patch(unpick.author(), order));
    resume(point);

    unpick.stop(patch);

    depot.assertOwed(0);
    // An approval may have been lost too.
    assertThat(depot.asked()).containsExactly("call-failed", "holding-unknown");
  }

  @Test
  void anActionInDoubtKeepsTheRunOfAnEarlierLostRepair() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.price("bot", 999);
    depot.place();
    Group.Point point = ledger.point();
    unpick.revoke("bot");
    unpick.revoke("lax");
    depot.assertOwed(70);

    resume(point);

    assertThat(askedAboutActions()).containsExactly("now-rejected");
    assertThat(depot.owed()).isEqualTo(70);
  }
}
