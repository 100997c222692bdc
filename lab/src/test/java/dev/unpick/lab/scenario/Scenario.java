package dev.unpick.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.lab.standin.OutsideAudit;
import dev.unpick.lab.standin.Received;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Store;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Mail;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/**
 * A small firm in which tea costs 10. A is the agent that gets revoked, B is another agent and H a
 * person. After each story the oracle checks every cell and status, and the receivers' logs are
 * checked for anything doubled, missing or wrong.
 */
abstract class Scenario {
  final TestCluster unpick = TestCluster.of(Shop.service(), Office.service(1), Office.ledger());
  final MemoryCluster cluster = unpick.cluster();
  final Actor a = unpick.as("A");
  final Actor b = unpick.as("B");
  final Actor h = unpick.as("H");

  private final OutsideAudit audit = new OutsideAudit();
  private int labels;
  private boolean historyIsWhole = true;

  @BeforeEach
  final void openForBusiness() {
    h.insert(Shop.PRODUCTS, "tea", Map.of("price", 10, "stock", 100));
    for (String customer : List.of("ann", "bob", "cy")) {
      h.insert(Office.ACCOUNTS, customer, Map.of());
    }
    unpick.receivers().behave(Office.LABEL, this::carrier);
  }

  /** Tracking ids count up from T1. */
  final Outcome carrier(Attempt attempt) {
    return Outcome.done(
        attempt.verb() == Attempt.Verb.SEND ? "{\"tracking\":\"T" + ++labels + "\"}" : "");
  }

  static Office.Order order(String customer, EffectKind<?>... effects) {
    return new Office.Order(customer, "tea", Arrays.stream(effects).map(EffectKind::name).toList());
  }

  final Group office(String customer) {
    return cluster.partitionOf("office", customer);
  }

  /** The bodies of the mail that a customer has received. */
  final List<String> inbox(String customer) {
    return unpick.receivers().log().stream()
        .filter(attempt -> attempt.reference().equals(customer))
        .filter(attempt -> List.of("mail", "apiMail").contains(attempt.kind()))
        .map(attempt -> Json.read(attempt.payload(), Mail.class).body())
        .toList();
  }

  final List<EffectView> effectsOf(RepairView repair) {
    return outboxes()
        .flatMap(outbox -> outbox.views().listed(repair.id(), null, 999).stream())
        .toList();
  }

  final List<EffectView> effectsAwaitingDecision() {
    return outboxes()
        .flatMap(outbox -> outbox.views().awaitingDecision(null, 999).stream())
        .toList();
  }

  private Stream<Outbox> outboxes() {
    return cluster.partitions().stream()
        .map(group -> Outbox.reading(group.store(), cluster.catalog(), group.number()));
  }

  final void resolve(EffectView effect, OutboxCommand.Resolution resolution) {
    var command =
        new OutboxCommand.Resolve(unpick.author(), List.of(effect.id()), resolution, "", Map.of());
    assertThat(cluster.call(cluster.group(effect.id().action().partition()), command))
        .isEqualTo(new Reply.Accepted());
    if (resolution != OutboxCommand.Resolution.SEND) {
      audit.resolved(effect.id());
    }
    unpick.settle();
  }

  /** Lets time pass in steps, so that retries take place. */
  final void waitMinutes(int minutes) {
    for (int minute = 0; minute < minutes; minute += 5) {
      unpick.advance(Duration.ofMinutes(5));
    }
  }

  final List<RepairView> repairs() {
    var list = new Control.ListRepairs(Long.MAX_VALUE, 99);
    var repairs = (Reply.Repairs) cluster.call(cluster.coordinator(), list);
    return repairs.repairs().stream().map(unpick::show).toList();
  }

  /** The oracle replays from the very start, so a story that loses history checks its own cells. */
  final void historyHasExpired() {
    historyIsWhole = false;
  }

  @AfterEach
  final void check() {
    if (!historyIsWhole) {
      return;
    }
    unpick.settle();
    List<RepairView> repairs = repairs();
    List<Store> stores = cluster.partitions().stream().map(Group::store).toList();
    var cells = Oracle.of(cluster.catalog(), stores, repairs).thoroughly().onEffect(audit).check();
    assertThat(cells.errors()).as("%s", cells).isZero();
    List<Received> log =
        unpick.receivers().log().stream().map(attempt -> Received.of(attempt, 0)).toList();
    OutsideAudit.Report outside = audit.check(cluster.catalog(), stores, repairs, log);
    assertThat(outside.isClean()).as("%s", outside).isTrue();
  }
}
