package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Safeguards;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One operator may approve three actions, one outside effect and one pound. */
class SecondApprovalTest {
  record Sum(String key, long pence) {}

  private final Table till = Table.of("shop", "till");
  private final Field<Long> cash = till.counter("cash");
  private final Endpoint<Sum> take = new Endpoint<>("shop", "take", Sum.class, "key");
  private final Endpoint<Sum> pay = new Endpoint<>("shop", "pay", Sum.class, "key");
  private final EffectKind<Sum> payment =
      EffectKind.through("bank", "payment", Sum.class)
          .reversedBy(it -> new Sum(it.key, -it.pence))
          .worth(it -> new Money("GBP", it.pence));
  private final Service shop =
      Service.named("shop")
          .tables(till)
          .effect(payment)
          .handler(
              Handler.of(take, 1, (it, in) -> it.row(till, in.key).upsert().add(cash, in.pence)))
          .handler(Handler.of(pay, 1, (it, in) -> it.effect("p", payment, in.key, in)))
          .build();
  private TestCluster unpick = under(new ApprovalPolicy(3L, 1L, Map.of("GBP", BigDecimal.ONE)));

  private TestCluster under(ApprovalPolicy policy) {
    return TestCluster.of(
        new Catalog().add(shop, 2), Settings.defaults("test").withApprovals(policy));
  }

  private List<ActionId> bot(Endpoint<Sum> handler, int times) {
    return IntStream.rangeClosed(1, times)
        .mapToObj(_ -> unpick.as("bot").call(handler, new Sum("k", 1)).action())
        .toList();
  }

  private static Control.Author by(String operator) {
    return new Control.Author(operator, "Test", "");
  }

  /** The coordinator has a new leader after each order. */
  private RepairView give(Control order) {
    RepairView repair = unpick.order(order);
    unpick.cluster().coordinator().restart();
    unpick.advance(Duration.ofSeconds(10));
    return unpick.show(repair);
  }

  private void runFor(int seconds) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(seconds));
  }

  private static Control revoke(boolean apply) {
    return new Control.Revoke(
        by("ann"), List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE)), apply);
  }

  private RepairView apply(String operator, RepairView plan) {
    return give(new Control.Apply(by(operator), plan.id(), null));
  }

  @Test
  void oneOperatorAppliesWhatIsWithinThePolicy() {
    bot(take, 3);

    assertThat(apply("ann", unpick.plan("bot")).state()).isEqualTo(DONE);
  }

  @Test
  void anApprovalThatChangesNothingIsOnRecordToo_butItsRepeatIsNot() {
    RepairView done = apply("bob", apply("bob", apply("ann", unpick.plan("bot"))));

    assertThat(done.orders())
        .filteredOn(order -> order.command().equals("apply"))
        .extracting(RepairView.Order::principal)
        .containsExactly("ann", "bob");
  }

  @Test
  void aLargerRepairChangesNothingUntilSomebodyElseAppliesIt_butBlocksAtOnce() {
    bot(take, 4);

    RepairView plan = give(revoke(true));

    assertThatThrownBy(() -> bot(take, 1)).hasMessageContaining("revoked");
    assertThat(plan.orders().getLast().reason()).contains("more than 3 actions", "two operators");
    assertThat(apply("ann", plan).state()).isEqualTo(PLANNED);
    assertThat(unpick.get(cash, "k")).isEqualTo(4);
    assertThat(apply("bob", plan).state()).isEqualTo(DONE);
    assertThat(unpick.exists(till, "k")).isFalse();
  }

  @Test
  void aPersonIsOneOperatorWithThePrefixAndWithout() {
    bot(take, 4);
    RepairView plan = apply("ann", unpick.plan("bot"));

    assertThat(apply("person:ann", plan).state()).isEqualTo(PLANNED);
    assertThat(apply("person:bob", plan).state()).isEqualTo(DONE);
  }

  @Test
  void aRevocationOfAPersonsBareNameVoidsTheirApproval() {
    bot(take, 4);
    RepairView plan = apply("person:cy", unpick.plan("bot"));
    unpick.plan("cy");

    assertThat(apply("bob", plan).state()).isEqualTo(PLANNED);
    assertThatThrownBy(() -> apply("person:cy", plan)).hasMessageContaining("cy is revoked");
  }

  @Test
  void decisionsAndTheirReopeningNeedTwoAsWell() {
    RepairView decided = give(undo(null, bot(take, 4)));
    assertThat(apply("ann", decided).state()).isEqualTo(PLANNED);
    assertThat(apply("bob", decided).state()).isEqualTo(DONE);

    assertThat(give(new Control.Reopen(by("ann"), decided.id())).state()).isEqualTo(PLANNED);
    assertThat(unpick.exists(till, "k")).isFalse();
  }

  private static Control undo(Long plan, List<ActionId> actions) {
    return new Control.Decide(
        by("ann"),
        plan,
        actions.stream().map(it -> new Ruling.Verdict(it, Ruling.Choice.UNDO, "", 0)).toList(),
        null,
        null);
  }

  @Test
  void anApprovalCoversNoLaterAddition() {
    bot(take, 4);
    ActionId clerks = unpick.as("clerk").call(take, new Sum("k", 1)).action();
    RepairView plan = apply("bob", unpick.plan("bot"));
    give(undo(plan.id(), List.of(clerks)));

    assertThat(apply("ann", plan).state()).isEqualTo(PLANNED);
  }

  @Test
  void aRevokedOperatorsApprovalDoesNotCount() {
    bot(take, 4);
    RepairView plan = apply("ann", unpick.plan("bot"));
    unpick.plan("ann");

    assertThat(apply("bob", plan).state()).isEqualTo(PLANNED);
    assertThat(apply("cy", plan).state()).isEqualTo(DONE);
  }

  @Test
  void oneLargePaymentNeedsTwo() {
    unpick.as("bot").call(pay, new Sum("k", 101));

    assertThat(apply("ann", unpick.plan("bot")).orders().getLast().reason()).contains("GBP 1.01");
    assertThat(unpick.receivers().log()).hasSize(1);
  }

  @Test
  void oneOperatorCannotRaiseALimitThatTwoHaveSet() {
    assertThatRaisingALimitTakesTwo();
  }

  private void assertThatRaisingALimitTakesTwo() {
    bot(pay, 3);
    Group partition = unpick.cluster().partitionOf("shop", "k");
    partition.stop(0);
    RepairView plan = give(revoke(false));
    give(new Control.Apply(by("ann"), plan.id(), 2L));
    apply("bob", plan);
    partition.start();
    unpick.advance(Duration.ofSeconds(10));

    assertThat(apply("bob", plan).state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(unpick.receivers().log()).hasSize(3);
    assertThat(apply("ann", plan).state()).isEqualTo(DONE);
    assertThat(unpick.receivers().log()).hasSize(6);
  }

  @Test
  void norIfOnlyItsActionsCalledForTwo() {
    unpick = under(new ApprovalPolicy(2L, null, null));

    assertThatRaisingALimitTakesTwo();
  }

  @Test
  void oneOperatorUnblocksAlsoWhileAServiceIsAway() {
    bot(take, 1);
    give(revoke(true));
    Group partition = unpick.cluster().partitionOf("shop", "k");
    partition.stop(0);

    RepairView unblocking = give(new Control.Unblock(by("ann"), List.of("bot")));
    runFor(6);
    partition.start();
    unpick.advance(Duration.ofSeconds(10));

    assertThat(unpick.show(unblocking).state()).isEqualTo(DONE);
  }

  @Test
  void anAnswerThatAwaitsItsApproversIsTheQuestionsOneAnswer() {
    bot(take, 1);
    Actor clerk = unpick.as("clerk");
    for (int copy = 0; copy < 4; copy++) {
      clerk.call(take, new Sum("copy", clerk.read(cash, "k")));
    }
    apply("bob", give(revoke(true)));
    List<String> asked = openDecisions();
    decide("ann", DecisionOrder.of("undo", "All wrong", asked));
    unpick.advance(Duration.ofSeconds(10));

    assertThat(openDecisions()).hasSize(4);
    assertThatThrownBy(() -> decide("cy", DecisionOrder.of("keep", "Fine", asked.subList(0, 1))))
        .hasMessageContaining("has already ruled");
  }

  @Test
  void aLeaderWithALaxerFileKeepsToTheClustersPolicyAndRetention() {
    unpick = under(ApprovalPolicy.NONE);
    var stricter = Safeguards.of(new ApprovalPolicy(0L, null, null), Duration.ofDays(90));
    var save =
        new Command.SaveTopology(
            ClusterTopology.NONE.withSafeguards(stricter).next(0), ClusterTopology.NONE.stamp());
    unpick.cluster().call(unpick.cluster().coordinator(), save);
    bot(take, 1);
    unpick.cluster().timeline().jump(Duration.ofDays(40));
    unpick.advance(Duration.ofMinutes(2));

    RepairView plan = give(revoke(true));

    assertThat(plan.state()).isEqualTo(PLANNED);
    assertThat(apply("bob", plan).state()).isEqualTo(DONE);
    assertThat(unpick.exists(till, "k")).isFalse();
  }

  @Test
  void theLowerOfTheTwoLimitsHolds() {
    bot(pay, 2);
    RepairView plan = give(new Control.Apply(by("ann"), unpick.plan("bot").id(), 5L));
    assertThat(unpick.receivers().sent(payment)).hasSize(2);

    assertThat(apply("bob", plan).outsideLimit()).isEqualTo(5);
    assertThat(unpick.receivers().log()).hasSize(4);
  }

  @Test
  void aRepairOfUnknownSizeNeedsTwo() {
    bot(take, 1);
    unpick.cluster().partitionOf("shop", "k").stop(0);

    RepairView plan = give(revoke(true));
    runFor(6);

    assertThat(unpick.show(plan).orders().getLast().reason()).contains("size is unknown");
    assertThat(apply("bob", plan).state()).isEqualTo(RepairView.State.APPLYING);
  }

  @Test
  void butAnElectionMakesNoSmallRepairWaitForASecond() {
    bot(take, 1);
    Group partition = unpick.cluster().partitionOf("shop", "k");
    partition.stop(0);

    RepairView repair = unpick.order(revoke(true));
    runFor(3);
    partition.start();
    runFor(10);

    assertThat(unpick.show(repair).state()).isEqualTo(DONE);
  }

  @Test
  void twoMustGiveAnOrderAboutManyOutsideEffects() {
    bot(pay, 2);
    unpick.receivers().behave(payment, _ -> Outcome.refused("Closed"));
    apply("bob", apply("ann", unpick.plan("bot")));
    List<String> ids = openDecisions();
    assertThat(ids).hasSize(2);
    var leave = DecisionOrder.of("leave", "Written off", ids);

    for (int again = 0; again < 2; again++) {
      assertThatThrownBy(() -> decide("ann", leave)).hasMessageContaining("until another");
    }
    assertThatThrownBy(() -> decide("bob", DecisionOrder.of("send", "Again", ids)))
        .hasMessageContaining("until another");
    assertThat(openDecisions()).isEqualTo(ids);
    decide("bob", leave);
    assertThat(openDecisions()).isEmpty();
  }

  private List<String> openDecisions() {
    return unpick
        .cluster()
        .inspector(Viewer.operator("cy"))
        .decisions(new DecisionFilter(null, null, null), Paging.first(10))
        .items()
        .stream()
        .map(it -> it.id())
        .toList();
  }

  private void decide(String operator, DecisionOrder order) {
    unpick.cluster().inspector(Viewer.operator(operator)).decide(order);
  }
}
