package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No order about an action erases, revives or pins what another has ruled. */
final class OrdersAddUpTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  @Test
  void anAmendedCallStillTakesItsOtherMembersFromItsParent() {
    depot.price("bot", 7000);
    unpick.amend(Depot.change(depot.place(), "note", "second"));

    unpick.revoke("bot");
    depot.assertOwed(70);
    unpick.reinstate("bot");
    depot.assertOwed(7000);
    assertThat(depot.note()).isEqualTo("second");
  }

  @Test
  void anOldPlanToAmendBringsNoRevokedPriceBack() {
    depot.price("bot", 7000);
    RepairView plan = depot.plan(null, Depot.change(depot.place(), "note", "second"));
    unpick.revoke("bot");

    unpick.apply(plan);

    depot.assertOwed(70);
  }

  @Test
  void twoPlansChangeDifferentItemsOfOneList() {
    var lines = List.of(new Depot.Line(1), new Depot.Line(2));
    ActionId charge =
        unpick.as("till").call(Depot.CHARGE, new Depot.Charge("ann", 0, "", lines)).action();
    RepairView first =
        depot.plan(null, new Amendment(charge, null, null, Map.of("lines.0.extra", "10")));
    RepairView second =
        depot.plan(null, new Amendment(charge, null, null, Map.of("lines.1.extra", "20")));

    unpick.apply(first);
    unpick.apply(second);

    depot.assertOwed(30);
  }

  @Test
  void aChangeToAnItemFollowsItToAnotherPlace() {
    var lines = List.of(new Depot.Line(1), new Depot.Line(20), new Depot.Line(300));
    ActionId charge =
        unpick.as("till").call(Depot.CHARGE, new Depot.Charge("ann", 0, "", lines)).action();
    RepairView plan =
        depot.plan(null, new Amendment(charge, null, null, Map.of("lines.1.extra", "40")));
    unpick.amend(Depot.change(charge, "lines", lines.subList(1, 3)));

    unpick.apply(plan);

    depot.assertOwed(340);
  }

  @Test
  void anAmendmentOnAPlanCountsPlacesInTheListThatThePlanShows() {
    depot.cap("owner", 5000);
    depot.price("owner", 1012);
    depot.price("bot", 1002);
    ActionId charge = depot.place();
    RepairView plan = unpick.plan("bot");

    depot.plan(plan, new Amendment(charge, null, null, Map.of("lines.0.extra", "100")));
    unpick.apply(plan);

    depot.assertOwed(1012 + 100 + 2);
  }

  @Test
  void aChangeThatNoLongerFitsIsAskedAbout() {
    var lines = List.of(new Depot.Line(1), new Depot.Line(2));
    ActionId charge =
        unpick.as("till").call(Depot.CHARGE, new Depot.Charge("ann", 0, "", lines)).action();
    RepairView plan =
        depot.plan(null, new Amendment(charge, null, null, Map.of("lines.1.extra", "20")));
    unpick.amend(Depot.change(charge, "lines", List.of(new Depot.Line(5))));

    unpick.apply(plan);

    depot.assertOwed(5);
    assertThat(depot.asked()).containsExactly("now-throws");
  }

  @Test
  void anAmendmentOnAPlanAddsToItsReplacement() {
    depot.price("bot", 5);
    ActionId charge = depot.citingCharge("till", 5);
    RepairView plan = unpick.plan("bot");
    depot.operator.decide(depot.answer(plan, "replace").withInput(Depot.members("amount", 30)));
    unpick.await(plan, RepairView.State.PLANNED);

    unpick.apply(depot.plan(plan, Depot.change(charge, "note", "second")));

    depot.assertOwed(30);
    assertThat(depot.note()).isEqualTo("second");
  }

  @Test
  void runKeepsTheAmendedInput_andALaterAmendmentKeepsTheCode() {
    ActionId charge = depot.charge("till", 45100);
    unpick.amend(Depot.change(charge, "amount", 413));
    depot.deploy(Depot.ledger(2));

    depot.decide("run");
    depot.assertOwed(413);
    unpick.amend(Depot.change(charge, "amount", 513));
    depot.assertOwed(513);
  }

  @Test
  void keepLeavesTheCodeThatRunGave() {
    depot.price("owner", 113);
    depot.price("bot", 913);
    depot.cap("owner", 500);
    depot.cap("lax", 5000);
    depot.place();
    depot.deploy(Depot.ledger(2));
    depot.decide("run");
    unpick.revoke("lax");
    depot.decide("keep");

    unpick.revoke("bot");

    depot.assertOwed(113);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void anUndoneActionComesBackAsItWasAmended() {
    ActionId charge = depot.charge("till", 45100);
    unpick.amend(Depot.change(charge, "amount", 451));
    unpick.amend(Amendment.undo(charge));

    unpick.amend(Amendment.replace(charge, Json.MAPPER.createObjectNode()));

    depot.assertOwed(451);
  }

  @Test
  void reopeningAnUndoLeavesTheAmendmentBeforeIt() {
    depot.cap("owner", 50);
    depot.cap("lax", 500);
    unpick.amend(Depot.change(depot.charge("till", 30), "amount", 300));
    unpick.revoke("lax");

    String group = depot.questions(null).getFirst().group();

    depot.reopen(depot.decide("undo"));

    depot.assertOwed(300);
    assertThat(depot.questions(null).getFirst().group()).isEqualTo(group);
    assertThat(depot.asked()).containsExactly("now-rejected");
  }

  @Test
  void reopeningAnAmendmentLeavesTheOrdersBeforeIt() {
    ActionId charge = depot.charge("till", 45100);
    RepairView first = unpick.amend(Depot.change(charge, "amount", 451));
    RepairView undo = unpick.amend(Amendment.undo(charge));

    depot.reopen(unpick.amend(Depot.change(charge, "amount", 8)));
    depot.assertOwed(0);
    depot.reopen(undo);
    depot.assertOwed(451);
    depot.reopen(first);
    depot.assertOwed(45100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"keep", "replace"})
  void anOldAnswerOnAPlanRevivesNothing(String choice) {
    depot.price("bot", 999);
    ActionId charge = depot.citingCharge("till", 999);
    RepairView plan = unpick.plan("bot");
    depot.operator.decide(
        depot
            .answer(plan, choice)
            .withInput(choice.equals("keep") ? null : Depot.members("amount", 30)));
    unpick.amend(Amendment.undo(charge));

    unpick.apply(plan);

    depot.assertOwed(0);
  }

  @Test
  void aCallThatIsMadeAnewChargesNoRevokedPriceUnasked() {
    depot.cap("owner", 50);
    depot.price("first", 0);
    depot.price("second", 40);
    depot.place();
    unpick.revoke("second");

    RepairView repair = depot.approve(depot.revocation("first"));

    assertThat(repair.state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    assertThat(depot.asked()).containsExactly("now-rejected");
    depot.decide("undo");
    depot.approve(repair);
    depot.assertOwed(0);
    assertThat(depot.card()).containsExactly(40L, -40L);
  }

  @Test
  void aStoppedPatchIsNoStepToTheNext() {
    depot.charge("till", 100);
    depot.deploy(Depot.ledger(3));
    var mistake = new PatchOrder("bill", "charge", 1, 3, TimeRange.ALL);
    unpick.stop(depot.withhold(() -> depot.operator.patch(unpick.author(), mistake)));
    depot.deploy(Depot.ledger(4));

    unpick.patch(Depot.CHARGE, 3, 4);

    assertThat(depot.card()).containsExactly(100L);
  }

  @Test
  void aQuestionKeepsAnEarlierReplay() {

    depot.cap("owner", 1);
    depot.cap("lax", 5000);
    depot.price("bot", 1000);
    unpick.as("bot").call(Depot.BUY, new Depot.Purchase("ann", -2));
    unpick.as("till").call(Depot.BUY, new Depot.Purchase("ann", 2));
    unpick.revoke("bot");

    unpick.revoke("lax");

    assertThat(depot.asked()).containsExactly("now-rejected");
    assertThat(depot.owed()).isEqualTo(140);
  }
}
