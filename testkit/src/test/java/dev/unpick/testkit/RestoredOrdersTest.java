package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.coordinator.OrdersAfterCut;
import dev.unpick.core.loss.LaterOrders;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that came after the restored time. */
final class RestoredOrdersTest extends RestoredBank {
  @Test
  void aLostRevocationIsOfferedUntilOneInForceCoversIt() {
    Group coordinator = unpick.cluster().coordinator();
    var lost = new RestoreStatus.LaterRevocation("bot", true, null, null, null, 0);
    coordinator.stop(0);
    coordinator.markRestored(coordinator.commitTime(), lost);
    coordinator.start();
    Supplier<List<RestoreStatus.LaterRevocation>> offered =
        () -> ((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations();

    unpick.plan("bot");
    assertThat(offered.get()).containsExactly(lost);
    unpick.revoke("bot");
    assertThat(offered.get()).isEmpty();
  }

  @Test
  void anUnfinishedRevocationIsOfferedAsItWasGiven() {
    Group coordinator = unpick.cluster().coordinator();
    var cut = new OrdersAfterCut(coordinator.store());
    var only = new Selector(null, null, "bad");
    var order = new Ruling.Revoke("bot", 5, 9, null, null, null, null, only, null);
    unpick
        .cluster()
        .call(
            coordinator,
            new Control.Revoke(new Control.Author("olga", "r", ""), List.of(order), false));

    assertThat(cut.compare(coordinator.store()).result(0).revocations())
        .containsExactly(new RestoreStatus.LaterRevocation("bot", false, 5L, 9L, only, 0));
  }

  @Test
  void aPlanThatSurvivedCountsOnceItIsAppliedAgain() {
    unpick.plan("bot");
    Group coordinator = unpick.cluster().coordinator();
    coordinator.stop(0);
    coordinator.markRestored(
        coordinator.commitTime(),
        new RestoreStatus.LaterRevocation("bot", true, null, null, null, 1));
    coordinator.start();
    unpick.revoke("bot");

    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .isEmpty();
  }

  @Test
  void whoWasRevokedAfterTheCutIsNeverServed_andOtherOrdersAreListed() {
    ActionId raised = unpick.as("clerk").call(RAISE, new Sum("ann", 1)).action();
    unpick.as("bot").call(RAISE, new Sum("bob", 2));
    Group coordinator = unpick.cluster().coordinator();
    long cut = unpick.cluster().timeline().now();
    var then = new OrdersAfterCut(coordinator.store());
    unpick.advance(Duration.ofSeconds(1));
    unpick.plan("bot");
    unpick.amend(Amendment.undo(raised));
    LaterOrders lost = loseOrders(then, cut);
    var write =
        new Command.Invoke(Caller.of("bot"), "", "raise", Json.write(new Sum("bob", 3)), List.of());
    Supplier<Reply> answer =
        () -> unpick.cluster().call(unpick.cluster().partitionOf("bank", "bob"), write);

    unpick.cluster().partitions().forEach(Group::start);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));
    assertThat(answer.get()).isInstanceOf(Reply.Refused.class);
    coordinator.start();
    unpick.advance(Duration.ofSeconds(3));
    assertThat(((Reply.Refused) answer.get()).problem()).isEqualTo(Problem.REVOKED);

    assertThat(lost.others()).first().asString().contains("ordered amend");
    assertThat(unpick.questions().getFirst().count()).isEqualTo(lost.others().size());
    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .hasSize(1);
    unpick.revoke("bot");
    assertThat(unpick.exists(ACCOUNTS, "bob")).isFalse();
    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .isEmpty();
  }

  @Test
  void whatAPersonHasPaidByHandSinceTheCutDoesNotLeaveAtTheRelease() {
    unpick.receivers().behave(WIRE, _ -> Outcome.notSent("HTTP 429", 0));
    request("pay", "day-1");
    long cut = unpick.cluster().timeline().now();
    var then = new OrdersAfterCut(unpick.cluster().coordinator().store());
    unpick.receivers().behave(WIRE, _ -> Outcome.refused("HTTP 400"));
    unpick.advance(Duration.ofSeconds(30));
    answer("happened", null);
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));

    LaterOrders lost = loseOrders(then, cut);
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
    release();

    assertThat(lost.others()).singleElement().asString().contains("resolve happened");
    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesWhatALaterDeploymentMayHaveSentElsewhere(boolean wasInDoubt) {
    Outcome first = wasInDoubt ? Outcome.unknown("No answer") : Outcome.notSent("HTTP 429", 0);
    unpick.receivers().behave(WIRE, _ -> first);
    request("pay", "day-1");
    long cut = unpick.cluster().timeline().now();
    Group coordinator = unpick.cluster().coordinator();
    var then = new OrdersAfterCut(coordinator.store());
    unpick.cluster().call(coordinator, new AuditCommand.Note(unpick.author(), "deploy", "r2"));

    loseOrders(then, cut);
    unpick.receivers().behave(WIRE, _ -> Outcome.done(""));
    unpick.cluster().groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));
    release();

    assertThat(unpick.receivers().standing(WIRE)).isEmpty();
    assertThat(open()).map(Decision::group).containsExactly("outcome-unknown:bank:wire");
  }

  @Test
  void oneOrderDoesNotPassForAnotherThatWasLost() {
    Group coordinator = unpick.cluster().coordinator();
    var first = new RestoreStatus.LaterRevocation("bot", false, 5L, 9L, null, 0);
    var second = new RestoreStatus.LaterRevocation("bot", false, 20L, 30L, null, 0);
    coordinator.stop(0);
    coordinator.markRestored(coordinator.commitTime(), first, second);
    coordinator.start();

    unpick.order(
        new Control.Revoke(unpick.author(), List.of(new Ruling.Revoke("bot", 5, 9)), false));

    assertThat(((Reply.Restored) unpick.cluster().call(coordinator, SHOW)).status().revocations())
        .containsExactly(second);
  }

  @Test
  void aVoidThatOnlyALostRepairHadSentIsAskedAbout() {
    request("pay", "day-1");
    backUp();
    unpick.revoke("clerk");
    restore();
    assertThat(unpick.receivers().standing(WIRE)).isEmpty();

    KnownBug.stillBreaks(() -> assertThat(open()).isNotEmpty());
  }
}
