package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.ReleaseOrder;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** An order is a repeat only if it would change nothing, and a question takes one answer. */
final class RepeatedOrdersTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  @Test
  void aRevocationThatWasReinstatedIsGivenAnew() {
    depot.charge("bot", 5);
    unpick.revoke("bot");
    unpick.reinstate("bot");
    unpick.revoke("bot", Instant.EPOCH, Instant.EPOCH.plusSeconds(1));
    unpick.discard(depot.reinstatement("bot"));

    unpick.revoke("bot");

    depot.assertOwed(0);
  }

  @Test
  void aRetryOfAChangeToAListsItemFindsItsPlan_thoughThatHasChangedTheList() {
    var lines = List.of(new Depot.Line(1), new Depot.Line(2));
    ActionId charge =
        unpick.as("till").call(Depot.CHARGE, new Depot.Charge("ann", 0, "", lines)).action();
    RepairView plan = unpick.plan("nobody");
    var change = new Amendment(charge, null, null, Map.of("lines.1.extra", "20"));
    var order = new AmendmentOrder(List.of(change), "a test", plan.id(), null);
    var author = new Control.Author("operator", "a test", "once");
    depot.operator.amend(author, order);
    unpick.settle();

    RepairView again = depot.operator.amend(author, order);

    assertThat(again.orders()).hasSize(2);
  }

  @Test
  void aRepeatLiftsNoLimit() {
    depot.charge("bot", 5);
    RepairView revocation = depot.withhold(() -> depot.revocation("bot"));

    assertThat(unpick.startRevoking("bot").id()).isEqualTo(revocation.id());
    unpick.settle();
    assertThat(depot.card()).containsExactly(5L);

    unpick.apply(revocation);
    depot.withhold(() -> depot.reinstatement("bot"));
    unpick.order(new Control.Reinstate(unpick.author(), "bot", true));
    unpick.settle();
    assertThat(depot.card()).containsExactly(5L, -5L);
  }

  @Test
  void aQuestionWhoseAnswerIsOnItsWayTakesNoOther() {
    depot.price("bot", 999);
    depot.citingCharge("till", 999);
    unpick.revoke("bot");
    DecisionOrder keep = depot.answer(null, "keep");
    unpick.cluster().partitions().forEach(partition -> partition.holdRepair(true));
    Decided undone = depot.operator.decide(depot.answer(null, "undo"));

    assertThatThrownBy(() -> depot.as(Caller.of("till")).decide(keep))
        .hasMessageContaining("has already ruled");

    unpick.cluster().partitions().forEach(partition -> partition.holdRepair(false));
    depot.reopen(depot.finish(undone));
    depot.decide("keep");
    depot.assertOwed(999);
  }

  @Test
  void aCascadeOnAPlanLeavesMembersThatNobodyWasShown() {
    depot.price("bot", 999);
    depot.citingCharge("till", 100);
    RepairView plan = unpick.plan("bot");
    DecisionGroup shown =
        depot.operator.decisionGroups(new DecisionFilter(plan.id(), null, null)).getFirst();
    depot.citingCharge("till", 20);
    unpick.advance(Duration.ofSeconds(1));

    depot.operator.decide(
        DecisionOrder.ofGroup("undo", "a test", shown.id())
            .onPlan(plan.id())
            .asSeen(shown.seen())
            .cascading());
    unpick.apply(unpick.await(plan, RepairView.State.PLANNED));

    depot.assertOwed(20);
    assertThat(depot.asked()).hasSize(1);
  }

  @Test
  void anAgentReplacesNoInputOfAHandlerThatIsNowInternal() {
    depot.price("bot", 999);
    depot.citingCharge("till", 10);
    unpick.revoke("bot");
    depot.deploy(Depot.ledger(2).internal());
    DecisionOrder replace =
        depot.answer(null, "replace").withInput(Depot.members("amount", 999_999));

    assertThatThrownBy(() -> depot.as(Caller.of("till")).decide(replace))
        .hasMessageContaining("can no longer call");

    depot.replace("amount", 20);
    depot.assertOwed(20);
  }

  @Test
  void anAgentsDecisionsComeAndGoWithItsRequests() {
    depot.price("bot", 999);
    depot.citingCharge("till", 5);
    unpick.revoke("bot");
    Instant since = unpick.now();
    depot.finish(
        depot
            .as(Caller.of("till"))
            .decide(depot.answer(null, "replace").withInput(Depot.members("amount", 999_999))));

    unpick.revoke("till", since.plusSeconds(3600), since.plusSeconds(7200));
    depot.assertOwed(999_999);
    unpick.revoke("till", since, since.plusSeconds(3600));
    depot.assertOwed(5);
    assertThat(depot.asked()).containsExactly("cited-read-changed");
    unpick.reinstate("till");
    depot.assertOwed(999_999);
  }

  @Test
  void anOperatorsAmendmentsAreRevokedWithIt_andComeBackIfThatIsStopped() {
    var undo =
        new AmendmentOrder(List.of(Amendment.undo(depot.charge("till", 5))), "a test", null, null);
    unpick.apply(depot.operator.amend(new Control.Author("robot~helper", "a test", ""), undo));

    RepairView revocation = depot.withhold(() -> depot.revocation("robot"));
    assertThat(depot.owed()).isEqualTo(5);
    unpick.stop(revocation);
    assertThat(depot.owed()).isZero();
    assertThat(depot.card()).containsExactly(5L, -5L);
  }

  @Test
  void aPlanDoesNotGrowWithTheInputsThatItsAnswersChange() {
    depot.price("bot", 999);
    Actor till = unpick.as("till");
    for (int index = 0; index < 50; index++) {
      till.read(Depot.PRICE, "ann");
      till.call(Depot.CHARGE, new Depot.Charge("ann", 1, "x".repeat(10_000), List.of()));
    }
    RepairView plan = unpick.plan("bot");
    String group = depot.questions(plan).getFirst().group();
    AtomicLong largest = depot.largestStep();

    depot.operator.decide(
        DecisionOrder.ofGroup("replace", "a test", group)
            .onPlan(plan.id())
            .withInput(Depot.members("amount", 2)));
    unpick.apply(plan);

    depot.assertOwed(100);
    assertThat(largest).hasValueBetween(1, 20_000);
  }

  @Test
  void aLateCopyOfARefusedOrderIsRefusedToo() {
    depot.charge("bot", 5);
    RepairView plan = unpick.plan("bot");
    var order =
        new Control.Reinstate(new Control.Author("operator", "a test", "once"), "bot", true);
    assertThatThrownBy(() -> unpick.order(order)).hasMessageContaining("plans to revoke");
    unpick.apply(plan);

    assertThatThrownBy(() -> unpick.order(order)).hasMessageContaining("plans to revoke");

    unpick.settle();
    depot.assertOwed(0);
    unpick.reinstate("bot");
    depot.assertOwed(5);
  }

  @Test
  void soIsThatOfOneWhichItsNodeRefused() {
    depot.charge("bot", 5);
    RepairView plan = unpick.plan("bot");
    var author = new Control.Author("operator", "a test", "once");
    ThrowingCallable release =
        () -> depot.operator.release(plan.id(), new ReleaseOrder("a test", null, null), author);
    assertThatThrownBy(release).hasMessageContaining("has published nothing");
    unpick.apply(plan);

    assertThatThrownBy(release).hasMessageContaining("was refused");
  }

  @Test
  void andThatOfAnAnswerAboutOutsideEffects() {
    unpick.receivers().behave(Depot.CARD, _ -> Outcome.refused("No funds"));
    depot.charge("till", 5);
    DecisionOrder leave =
        DecisionOrder.ofGroup(
            "leave", "a test", depot.operator.decisionGroups(DecisionFilter.OPEN).getFirst().id());
    depot.operator.decide(leave);
    ThrowingCallable copy = () -> depot.operator.decide(leave.withKey("once"));
    assertThatThrownBy(copy).hasMessageContaining("decided nothing");
    depot.charge("till", 6);

    unpick.cluster().groups().forEach(Group::restart);
    unpick.settle();

    assertThatThrownBy(copy).hasMessageContaining("use another");
    assertThat(depot.operator.decide(leave.withKey("twice")).count()).isOne();
  }
}
