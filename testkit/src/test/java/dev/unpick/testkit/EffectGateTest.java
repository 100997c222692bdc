package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Rollout;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader that may have missed something sends nothing until it has heard. */
final class EffectGateTest {
  record Pay(String customer) {}

  private static final Duration KEY_LIFETIME = Duration.ofDays(1);

  private final Endpoint<Pay> pay = new Endpoint<>("bank", "pay", Pay.class, "customer");
  private final EffectKind<Pay> payment =
      EffectKind.through("provider", "payment", Pay.class).deduplicatedFor(KEY_LIFETIME);
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("bank")
                      .effect(payment)
                      .handler(
                          Handler.of(pay, 1, (on, in) -> on.effect("it", payment, in.customer, in)))
                      .build(),
                  1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();
  private final Group bank = cluster.group(1);
  private final Inspector operator = cluster.inspector(Viewer.operator("olga"));

  @BeforeEach
  void start() {
    unpick.settleAfterEachWrite(false);
    letPass(1);
  }

  private void letPass(int seconds) {
    cluster.timeline().runFor(Duration.ofSeconds(seconds));
  }

  private List<Pay> paid() {
    return unpick.receivers().sent(payment);
  }

  /** The provider asks for a minute's patience, and takes the next attempt. */
  private void payLater(String principal) {
    unpick.receivers().behave(payment, _ -> Outcome.notSent("HTTP 429", 60_000_000));
    unpick.as(principal).call(pay, new Pay(principal));
    letPass(1);
    unpick.receivers().behave(payment, _ -> Outcome.done(""));
  }

  private void planRevokingTheBot() {
    var always = List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE));
    unpick.order(new Control.Revoke(unpick.author(), always, false));
  }

  private Network.Hold holdDirectives() {
    return cluster.network().hold((from, _) -> from == Catalog.COORDINATOR);
  }

  @Test
  void aNewLeaderTakesWritesWithoutTheCoordinator_andStatusSaysWhyTheirEffectsWait() {
    cluster.coordinator().stop(0);
    bank.restart();
    unpick.as("ann").call(pay, new Pay("ann"));
    letPass(10);

    assertThat(paid()).isEmpty();
    assertThat(operator.backlogs().troubles())
        .singleElement()
        .asString()
        .contains("bank/0: outside effects have waited", "the coordinator has yet to answer");

    cluster.coordinator().start();
    letPass(1);
    assertThat(paid()).hasSize(1);
    assertThat(operator.backlogs().partitions().getFirst().gatedSeconds()).isZero();
  }

  @Test
  void oneThatHasHeardNeedsNoCoordinator() {
    cluster.coordinator().stop(0);
    letPass(10);
    unpick.as("ann").call(pay, new Pay("ann"));
    letPass(1);

    assertThat(paid()).hasSize(1);
  }

  @Test
  void aReturningPartitionSendsNoDueEffectThatAPlanWithdraws() {
    payLater("bot");
    payLater("ann");
    bank.stop(0);
    planRevokingTheBot();
    letPass(70);

    bank.holdRepair(true);
    bank.start();
    letPass(3);
    bank.holdRepair(false);
    letPass(5);

    assertThat(paid()).containsExactly(new Pay("ann"));
  }

  @Test
  void norDoesAPausedOneThatFirstReadsAnOldDirective() {
    payLater("bot");
    payLater("ann");
    Network.Hold old = holdDirectives();
    letPass(3);
    old.release();
    Network.Hold later = holdDirectives();
    cluster.timeline().jump(Duration.ofSeconds(70));
    planRevokingTheBot();
    letPass(3);
    later.release();
    letPass(5);

    assertThat(paid()).containsExactly(new Pay("ann"));
  }

  @Test
  void aDueEffectThatALostHistoryHadSentWaitsUntilTheLossIsFound() {
    payLater("ann");
    Group.Point snapshot = bank.point();
    letPass(70);
    cluster.timeline().jump(KEY_LIFETIME.multipliedBy(2));

    bank.goBackTo(snapshot);
    Network.Hold slow = holdDirectives();
    bank.start();
    letPass(3);
    slow.release();
    letPass(5);

    assertThat(paid()).hasSize(1);
    assertThat(operator.decisionGroups(DecisionFilter.OPEN)).hasSize(1);
  }

  @Test
  void aNodeSendsNothingUntilItKnowsOfTheLastDeployment() {
    bank.knowDeployment(0);
    var deployed = ClusterTopology.withOnly(new Rollout(7, 1, ""));
    cluster.coordinator().submit(new Command.SaveTopology(deployed, deployed.stamp()), _ -> {});
    bank.restart();
    unpick.as("ann").call(pay, new Pay("ann"));
    letPass(10);
    assertThat(paid()).isEmpty();
    assertThat(operator.backlogs().troubles()).singleElement().asString().contains("deployment");

    bank.knowDeployment(7);
    letPass(1);
    assertThat(paid()).hasSize(1);
  }

  private void payWithNoAnswer() {
    cluster.setReceiver(
        attempt -> {
          unpick.receivers().attempt(attempt);
          return Outcome.unknown("No answer");
        });
    unpick.as("web").call(pay, new Pay("ann"));
    letPass(30);
    assertThat(paid()).hasSize(1);
    cluster.setReceiver(unpick.receivers());
  }

  @Test
  void aClockThatStoodStillInAnOutageDoublesNoPayment() {
    payWithNoAnswer();

    cluster.groups().forEach(Group::reboot);
    cluster.timeline().jump(Duration.ofDays(2));
    cluster.groups().forEach(group -> group.skew(Duration.ofDays(-2)));
    cluster.groups().forEach(Group::start);
    letPass(120);
    assertThat(paid()).hasSize(1);

    String doubt = operator.decisionGroups(DecisionFilter.OPEN).getFirst().id();
    operator.decide(DecisionOrder.ofGroup("happened", "The provider has it", doubt));
    unpick.as("web").call(pay, new Pay("bob"));
    letPass(5);
    assertThat(paid()).containsExactly(new Pay("ann"), new Pay("bob"));
    assertThat(operator.decisionGroups(DecisionFilter.OPEN)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void afterARebootAKeyIsLookedUp_andOnlyOneThatIsNotFoundIsAskedAbout(boolean hadArrived) {
    payment.searchable();
    cluster.setReceiver(
        attempt -> {
          if (hadArrived) {
            unpick.receivers().attempt(attempt);
          }
          return Outcome.unknown("No answer");
        });
    unpick.as("web").call(pay, new Pay("ann"));
    letPass(1);

    bank.reboot();
    cluster.setReceiver(unpick.receivers());
    bank.start();
    letPass(5);
    assertThat(paid()).hasSize(hadArrived ? 1 : 0);
    assertThat(operator.decisionGroups(DecisionFilter.OPEN)).hasSize(hadArrived ? 0 : 1);

    for (var doubt : operator.decisionGroups(DecisionFilter.OPEN)) {
      operator.decide(DecisionOrder.ofGroup("send", "The outage was short", doubt.id()));
    }
    letPass(5);
    assertThat(paid()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesANewLeaderWhoseClockIsMinutesBehind(boolean hasKeyEnded) {
    payWithNoAnswer();

    bank.stop(0);
    cluster.timeline().jump(KEY_LIFETIME.plusMinutes(hasKeyEnded ? 1 : -30));
    bank.skew(Duration.ofMinutes(-9));
    bank.start();
    letPass(60);

    assertThat(paid()).hasSize(1);
    assertThat(operator.decisionGroups(DecisionFilter.OPEN)).hasSize(hasKeyEnded ? 1 : 0);
  }
}
