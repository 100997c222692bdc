package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static dev.unpick.model.api.RepairView.State.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resumed coordinator only blocks until it has heard every partition, and then sends nothing. */
final class ResumedCoordinatorTest {
  private static final Control.Author DEPUTY = new Control.Author("deputy", "Mine", "key");

  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private ActionId sale;
  private Group.Point point;

  @BeforeEach
  void sellSome() {
    sale = unpick.as("clerk").call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "a")).action();
    shop.sell("bot", "P");
    point = shop.coordinator.point();
  }

  @Test
  void anOperatorWhomOnlyAnAbsentPartitionKnowsAsRevokedIsNotObeyed() {
    loseADeputysRevocationThatOnlyTheLedgerHas();
    List<Command> orders =
        List.of(
            new ErasureCommand.Erase(DEPUTY, List.of("till"), List.of("ann"), 0),
            new Control.Amend(DEPUTY, null, List.of(Ruling.Verdict.cancel(sale)), false),
            new Command.Endorse(DEPUTY, 1, 1, 1, true),
            new AuditCommand.Note(DEPUTY, "release", "repair 1"),
            new WebhookCommand.RemoveWebhook(DEPUTY, "alerts"));

    assertThat(orders).map(this::problemOf).containsOnly(Problem.UNAVAILABLE);
    shop.ledger.start();
    pass();

    assertThat(orders).map(this::problemOf).containsOnly(Problem.REVOKED);
    assertBothHold("aP");
  }

  @Test
  void andWhomHeBlocksIsLetInAgain() {
    loseADeputysRevocationThatOnlyTheLedgerHas();
    Control.Revoke order = revocation(DEPUTY, "clerk");
    assertThat(problemOf(order)).isEqualTo(Problem.UNAVAILABLE);

    shop.ledger.start();
    pass();

    assertThat(problemOf(order)).isEqualTo(Problem.REVOKED);
    shop.sell("clerk", "b");
    assertBothHold("aPb");
  }

  @Test
  void aSavedRevocationStands_thoughItsAuthorIsBlockedBeforeHeRepeatsIt() {
    shop.ledger.stop(0);
    resume();
    Control.Revoke order = revocation(DEPUTY, "bot");
    for (Command each : List.of(order, revocation(unpick.author(), "deputy"), order)) {
      assertThat(problemOf(each)).isEqualTo(Problem.UNAVAILABLE);
      pass();
    }

    shop.ledger.start();
    pass();

    assertBothHold("a");
    assertIsBlocked("bot");
  }

  private void loseADeputysRevocationThatOnlyTheLedgerHas() {
    shop.till.stop(0);
    unpick.startRevoking("deputy");
    pass();
    shop.ledger.stop(0);
    resume();
    shop.till.start();
    pass();
  }

  @Test
  void aNodeMustAskThePartitionsAboutAnOperator_andKeepsItsAuditEntryForLater() {
    loseADeputysRevocationThatOnlyTheLedgerHas();
    List<Command> questions =
        List.of(
            new AuditCommand.Admit(Caller.of("deputy")), new AuditCommand.Admit(Caller.of("op")));

    assertThat(questions).map(this::problemOf).containsOnly(Problem.UNAVAILABLE);
    var note = new AuditCommand.Note(unpick.author(), "resume", "ledger/0");
    assertThat(problemOf(note)).isEqualTo(Problem.UNAVAILABLE);
    shop.ledger.start();
    pass();

    assertThat(questions).map(this::problemOf).containsExactly(Problem.REVOKED, null);
    assertThat(problemOf(note)).isNull();
  }

  @Test
  void anOperatorWhomItKnowsCanSignOnMeanwhile() {
    assertThat(problemOf(signOn("ann"))).isNull();
    point = shop.coordinator.point();
    shop.ledger.stop(0);

    resume();

    assertThat(problemOf(signOn("ann"))).isNull();
    assertThat(problemOf(signOn("bob"))).isEqualTo(Problem.UNAVAILABLE);
  }

  private static Command signOn(String name) {
    return new AuditCommand.NameAccount(name, "issuer", "key", List.of(), List.of(), name);
  }

  @Test
  void aRevocationBlocksAtOnce_andTakesNoLostNumber_thoughNoTwoAreUpTogether() {
    shop.till.stop(0);
    RepairView lost = unpick.startRevoking("idler");
    pass();
    shop.ledger.stop(0);
    resume();
    shop.till.start();
    Control.Revoke order = revocation(unpick.author(), "bot");

    assertThat(problemOf(order)).isEqualTo(Problem.UNAVAILABLE);
    pass();
    assertIsBlocked("bot");
    shop.till.stop(0);
    shop.coordinator.restart();
    shop.ledger.start();
    pass();
    shop.coordinator.restart();
    shop.ledger.stop(0);
    shop.till.start(); // Each has given its pages back, and now answers the roll call.
    pass();

    RepairView repair = unpick.order(order);
    assertThat(repair.id()).isGreaterThan(lost.id());
    assertThat(unpick.show(lost).orders().getFirst().command()).isEqualTo("revoke");
    shop.ledger.start();
    unpick.finish(repair);
    assertBothHold("a");
    assertIsBlocked("bot");
  }

  @Test
  void suchABlockDoesNotOverruleALostReinstatement() {
    unpick.revoke("bot");
    unpick.unblock("bot");
    point = shop.coordinator.point();
    unpick.reinstate("bot");
    shop.till.stop(0);
    resume();
    var later = new Ruling.Revoke("bot", unpick.now().toEpochMilli() * 1000, Long.MAX_VALUE);
    var order = new Control.Revoke(unpick.author(), List.of(later), true, Map.of());

    assertThat(problemOf(order)).isEqualTo(Problem.UNAVAILABLE);
    pass();
    shop.till.start();
    pass();

    unpick.finish(unpick.order(order));
    assertBothHold("aP");
    assertIsBlocked("bot");
  }

  @Test
  void andOutlastsASecondLoss() {
    shop.ledger.stop(0);
    resume();
    pass();
    point = shop.coordinator.point();
    assertThat(problemOf(revocation(unpick.author(), "bot"))).isEqualTo(Problem.UNAVAILABLE);
    pass();

    resume();
    shop.ledger.start();
    pass();

    assertIsBlocked("bot");
    assertBothHold("a");
  }

  @Test
  void aRepairIsDoneIfAnyPartitionSawItEnd_whoeverReportsFirst() {
    var order =
        new Control.Decide(unpick.author(), null, List.of(Ruling.Verdict.cancel(soleBill())));
    shop.till.holdRepair(true);
    RepairView repair = unpick.order(order);
    unpick.advance(Duration.ofSeconds(1));
    shop.ledger.stop(0);
    shop.till.holdRepair(false);
    unpick.await(repair, DONE);
    pass();

    shop.till.stop(0);
    resume();
    shop.ledger.start();
    pass();
    shop.till.start();
    pass();

    assertThat(unpick.show(repair).state()).isEqualTo(DONE);
  }

  private ActionId soleBill() {
    return unpick.as("clerk").call(TillAndLedger.BILL, new TillAndLedger.Sale("bob", "")).action();
  }

  @Test
  void whatARedoFinishesWaitsForAnApproval() {
    Table menu = Table.of("shop", "menu");
    Field<String> special = menu.text("special");
    var pay = new Endpoint<>("billing", "pay", TillAndLedger.Sale.class, "customer");
    Handler<TillAndLedger.Sale> paying =
        Handler.of(
            pay,
            1,
            (it, in) -> {
              var paid = new TillAndLedger.Sale("ann", it.lookUp(menu, "today").get(special));
              it.effect("pay", TillAndLedger.PAYMENT, "ann", paid);
            });
    Service billing =
        Service.named("billing")
            .effect(TillAndLedger.PAYMENT)
            .handler(paying.writes().calls())
            .build();
    var catalog = new Catalog().add(Service.named("shop").tables(menu).build(), 1).add(billing, 1);
    var test = TestCluster.of(catalog, Settings.defaults("test"));
    MemoryCluster cluster = test.cluster();
    test.as("clerk").upsert(menu, "today", Map.of("special", "tea"));
    test.as("bot").upsert(menu, "today", Map.of("special", "gin"));
    test.as("clerk").call(pay, new TillAndLedger.Sale("ann", ""));
    var sent = List.copyOf(test.receivers().standing(TillAndLedger.PAYMENT));
    Group.Point kept = cluster.coordinator().point();
    cluster.group(2).stop(0);
    RepairView repair = test.order(new Control.Revoke(test.author(), all("bot"), false));
    test.order(new Control.Apply(test.author(), repair.id(), 0L));
    test.advance(Duration.ofSeconds(5));
    assertThat(test.get(special, "today")).isEqualTo("tea");

    cluster.coordinator().resumeWithoutPagesFrom(kept);
    cluster.groups().forEach(Group::start);
    test.advance(Duration.ofSeconds(5));

    assertThat(test.receivers().standing(TillAndLedger.PAYMENT)).isEqualTo(sent);
    RepairView redo = test.repairs().getLast();
    assertThat(redo.state()).isEqualTo(NEEDS_APPROVAL);
    test.order(new Control.Apply(test.author(), redo.id(), 5L));
    test.advance(Duration.ofSeconds(5));
    assertThat(test.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1).isNotEqualTo(sent);
  }

  @Test
  void soDoesARepairWhoseLimitWasLoweredInTheLostTime() {
    shop.ledger.holdRepair(true);
    RepairView repair = unpick.order(new Control.Revoke(unpick.author(), all("bot"), false));
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 5L));
    point = shop.coordinator.point();
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 0L));

    resume();
    shop.ledger.holdRepair(false);
    pass();

    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReinstatementThatWentOnInAGapCannotBeStopped(boolean wasApproved) {
    RepairView repair = planAReinstatement();
    point = shop.coordinator.point();
    withhold(repair);
    if (wasApproved) {
      point = shop.coordinator.point();
      unpick.apply(repair);
    }
    shop.coordinator.resumeWithoutPagesFrom(point);
    shop.coordinator.start();
    pass();
    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);

    assertThat(problemOf(new Control.Stop(unpick.author(), repair.id())))
        .isEqualTo(Problem.CONFLICT);

    assertBothHold("aP");
    unpick.startRevoking("bot");
    pass();
    assertBothHold("a");
  }

  @Test
  void butOneThatOnlyWaitedCan() {
    RepairView repair = planAReinstatement();
    withhold(repair);
    point = shop.coordinator.point();
    unpick.revoke("idler");
    resume();
    pass();

    unpick.await(unpick.order(new Control.Stop(unpick.author(), repair.id())), STOPPED);

    assertBothHold("a");
    assertIsBlocked("bot");
  }

  /** Its size is not known yet, so it takes any limit. */
  private RepairView planAReinstatement() {
    unpick.revoke("bot");
    shop.ledger.holdRepair(true);
    RepairView plan = unpick.order(new Control.Reinstate(unpick.author(), "bot", false));
    assertThat(plan.state()).isNotEqualTo(PLANNED);
    return plan;
  }

  private void withhold(RepairView plan) {
    unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    shop.ledger.holdRepair(false);
    pass();
    assertThat(unpick.show(plan).state()).isEqualTo(NEEDS_APPROVAL);
  }

  private static Control.Revoke revocation(Control.Author author, String principal) {
    return new Control.Revoke(author, all(principal), true, Map.of());
  }

  private static List<Ruling.Revoke> all(String principal) {
    return List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE));
  }

  private @Nullable Problem problemOf(Command command) {
    return unpick.cluster().call(shop.coordinator, command) instanceof Reply.Refused refused
        ? refused.problem()
        : null;
  }

  private void resume() {
    unpick.cluster().network().dropAll();
    shop.coordinator.resumeFrom(point);
    shop.coordinator.start();
  }

  private void pass() {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
  }

  private void assertIsBlocked(String principal) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> shop.sell(principal, "!"))
        .matches(refusal -> refusal.problem() == Problem.REVOKED);
  }

  private void assertBothHold(String items) {
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items).isEqualTo(shop.posted());
  }
}
