package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Office.API_MAIL;
import static dev.unpick.lab.scenario.Office.BALANCE;
import static dev.unpick.lab.scenario.Office.LABEL;
import static dev.unpick.lab.scenario.Office.MAIL;
import static dev.unpick.lab.scenario.Office.ORDER;
import static dev.unpick.lab.scenario.Office.TRACKING;
import static dev.unpick.lab.scenario.Shop.LINES;
import static dev.unpick.lab.scenario.Shop.NOTE;
import static dev.unpick.lab.scenario.Shop.PRICE;
import static dev.unpick.lab.scenario.Shop.QUANTITY;
import static dev.unpick.lab.scenario.Shop.SLOTS;
import static dev.unpick.lab.scenario.Shop.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.lab.scenario.Shop.Amount;
import dev.unpick.model.ActionId;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.Network;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fifteen ways in which undo and compensation have failed in other systems. Each test names the
 * public report that it is modelled on.
 */
class FieldReportsTest extends Scenario {
  /** github.com/apache/incubator-seata/issues/3561 */
  @Test
  void someoneElseWroteTheRowAfterwards() {
    a.call(Shop.TAKE, new Amount("tea", 30));
    b.call(Shop.TAKE, new Amount("tea", 5));
    h.set(NOTE, "tea", "Shelf 4");

    unpick.revoke("A");

    assertThat(unpick.get(STOCK, "tea")).isEqualTo(95);
    assertThat(unpick.get(NOTE, "tea")).isEqualTo("Shelf 4");
    assertThat(unpick.decisions()).isEmpty();
  }

  /** github.com/apache/incubator-seata/issues/4997 */
  @Test
  void theSameValueFromADifferentAuthor() {
    a.set(PRICE, "tea", 12L);
    h.set(PRICE, "tea", 15L);
    ActionId last = h.set(PRICE, "tea", 12L).action();

    unpick.revoke("A");

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(12);
    assertThat(unpick.status(last)).isEmpty();
  }

  /** github.com/apache/incubator-seata/issues/2541 */
  @Test
  void theUndoDoesNotTripOverAModificationTime() {
    a.call(Shop.REPRICE, new Amount("tea", 11));
    a.call(Shop.REPRICE, new Amount("tea", 12));
    ActionId note = h.call(Shop.ANNOTATE, new Shop.Text("tea", "Loose leaf")).action();
    Long modified = unpick.get(Shop.MODIFIED, "tea");

    unpick.revoke("A");

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);
    assertThat(unpick.get(NOTE, "tea")).isEqualTo("Loose leaf");
    assertThat(unpick.get(Shop.MODIFIED, "tea")).isEqualTo(modified);
    assertThat(unpick.status(note)).isEmpty();
  }

  /** github.com/apache/incubator-seata/issues/5666 */
  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void orderDoesNotComeFromAWallClockThatStandsStillOrRunsBackwards(int secondsAStep) {
    h.insert(LINES, "7", Map.of("quantity", 1));
    long wall = cluster.timeline().now();
    unpick.settleAfterEachWrite(false);
    List<Runnable> steps =
        List.of(
            () -> a.set(QUANTITY, "7", 2L),
            () -> b.call(Office.BILL_LINE, new Office.Order("ann", "7", List.of())),
            () -> a.set(QUANTITY, "7", 3L));
    for (Runnable step : steps) {
      wall += secondsAStep * 1_000_000L;
      Duration skew = Duration.ofNanos((wall - cluster.timeline().now()) * 1000);
      cluster.groups().forEach(group -> group.skew(skew));
      step.run();
    }
    assertThat(unpick.get(BALANCE, "ann")).isEqualTo(2);

    unpick.revoke("A");

    assertThat(unpick.get(QUANTITY, "7")).isOne();
    assertThat(unpick.get(BALANCE, "ann")).isOne();
  }

  /** github.com/zed-industries/zed/pull/31617 */
  @Test
  void aPersonBuiltOnSomethingThatTheAgentCreated() {
    ActionId untouched = h.insert(LINES, "9", Map.of("quantity", 9)).action();
    a.readRow(LINES, "9");
    a.insert(LINES, "7", Map.of("quantity", 7));
    a.insert(LINES, "8", Map.of("quantity", 8));
    ActionId edit = h.set(Shop.INSTRUCTIONS, "7", "Ring twice").action();

    unpick.revoke("A");

    assertThat(unpick.exists(LINES, "8")).isFalse();
    assertThat(unpick.get(QUANTITY, "9")).isEqualTo(9);
    assertThat(unpick.status(untouched)).isEmpty();
    assertThat(unpick.decisions())
        .extracting(Decision::action, decision -> decision.doubt().cause())
        .containsExactly(tuple(edit, Doubt.Cause.ROW_MISSING));
    assertThat(unpick.revised().get(edit).current().input()).contains("Ring twice");
  }

  /** github.com/etianen/django-reversion/issues/593 */
  @Test
  void restoringARowWouldBreakAConstraint() {
    h.call(Shop.BOOK, new Amount("S", 1));
    a.delete(SLOTS, "S");
    b.call(Shop.BOOK, new Amount("S", 2));
    a.set(PRICE, "tea", 12L);

    unpick.revoke("A");

    assertThat(unpick.get(PRICE, "tea")).isEqualTo(10);
    assertThat(unpick.get(Shop.BOOKING, "S")).isEqualTo(2);
    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().detail())
        .singleElement()
        .asString()
        .contains("One booking a slot: booking 2 cannot have S, which booking 1 holds");
    unpick.decide(unpick.decisions().getFirst().undo());
    assertThat(unpick.get(Shop.BOOKING, "S")).isOne();
  }

  /** github.com/danfengcao/binlog2sql/issues/42 */
  @Test
  void noUsableHistoryDoesNotLookLikeNoDamage() {
    a.set(NOTE, "tea", "A month ago");
    unpick.advance(Duration.ofDays(30));
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann"));
    unpick.advance(Duration.ofDays(1));
    office("ann").stop(0);
    long since = cluster.timeline().now() - Duration.ofDays(35).toNanos() / 1000;

    var lastWeeks = List.of(new Ruling.Revoke("A", since, Long.MAX_VALUE));
    RepairView repair = unpick.order(new Control.Revoke(unpick.author(), lastWeeks, true));
    cluster.timeline().runFor(Duration.ofSeconds(30));

    RepairView waiting = unpick.show(repair);
    assertThat(waiting.expiredBeforeMicros()).isGreaterThan(since);
    assertThat(waiting.state()).isNotEqualTo(RepairView.State.DONE);
    assertThat(waiting.holdingUp())
        .extracting(RepairView.Holdup::partition)
        .contains(cluster.catalog().groupName(office("ann").number()));
    office("ann").start();
    unpick.finish(repair);
    assertThat(unpick.get(BALANCE, "ann")).isEqualTo(10);
    assertThat(unpick.get(NOTE, "tea")).isEqualTo("A month ago");
    historyHasExpired();
  }

  /** github.com/cookieY/Yearning/issues/223 */
  @Test
  void theUndoBringsBackTheVeryBytes() {
    var odd =
        Map.of("document", "{\"z\": 1,\"a\":2}", "rate", new BigDecimal("1.10"), "raw", "AP8K");
    h.insert(Shop.ODDITIES, "x", odd);
    h.set(Shop.NOTHING, "x", null);
    Cells before = unpick.as("test").readRow(Shop.ODDITIES, "x").receipt().values();
    a.set(Shop.DOCUMENT, "x", "{\"a\":2,\"z\":1}");
    a.set(Shop.RATE, "x", new BigDecimal("1.1"));
    a.set(Shop.RAW, "x", new byte[] {1});
    a.set(Shop.NOTHING, "x", "something");
    a.set(Shop.NEVER_SET, "x", null);

    unpick.revoke("A");

    Reply.Read after = unpick.as("test").readRow(Shop.ODDITIES, "x");
    assertThat(after.receipt().values()).isEqualTo(before);
    assertThat(String.valueOf(after.fields()))
        .contains("\"rate\":1.10", "\"nothing\":null")
        .doesNotContain("neverSet");
  }

  /** github.com/paper-trail-gem/paper_trail/issues/26 */
  @Test
  void aNewHandlerVersionDoesNotRewriteOldActions() {
    a.set(PRICE, "tea", 15L);
    b.call(ORDER, order("ann"));
    unpick.deploy(Shop.service(), Office.service(1, 2), Office.ledger());
    b.call(ORDER, order("bob"));

    unpick.revoke("A");

    assertThat(unpick.get(BALANCE, "ann")).isEqualTo(10);
    assertThat(unpick.get(BALANCE, "bob")).as("rounded up by version 2").isEqualTo(12);
  }

  /** The same report. */
  @Test
  void withoutItsCodeAnActionAwaitsADecision() {
    a.set(PRICE, "tea", 15L);
    b.call(ORDER, order("ann"));
    unpick.cluster().loseCode(unpick.cluster().catalog());
    unpick.deploy(Shop.service(), Office.service(2), Office.ledger());

    unpick.revoke("A");

    assertThat(unpick.get(BALANCE, "ann")).isEqualTo(15);
    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().cause())
        .containsExactly(Doubt.Cause.HANDLER_MISSING);
  }

  /** github.com/apache/incubator-seata-go/issues/685 */
  @Test
  void theCancellationArrivesBeforeTheAction() {
    Group office = office("ann");
    int shop = cluster.partitionOf("shop", "tea").number();
    var slow = new AtomicBoolean(true);
    Network.Hold request =
        cluster.network().hold((from, to) -> slow.get() && from == shop && to == office.number());
    unpick.settleAfterEachWrite(false);
    long actions = office.store().recordCount();
    a.call(Shop.RELAY, order("ann", LABEL));
    cluster.timeline().runFor(Duration.ofMillis(5));
    slow.set(false);

    // The cancellation gets through in less time than the shop waits before it resends.
    RepairView repair = unpick.startRevoking("A");
    cluster.timeline().runFor(Duration.ofMillis(100));
    assertThat(request.size()).isOne();
    assertThat(office.store().recordCount()).isEqualTo(actions);
    office.restart();
    request.release();
    unpick.finish(repair);

    assertThat(unpick.get(BALANCE, "ann")).isZero();
    assertThat(unpick.receivers().log()).isEmpty();
  }

  /** github.com/apache/incubator-seata/issues/5256 */
  @Test
  void aFailedActionStillHadAnEffect() {
    cluster.setReceiver(
        attempt -> {
          cluster.setReceiver(unpick.receivers());
          office("ann").stop(0);
          return unpick.receivers().attempt(attempt);
        });
    a.call(ORDER, order("ann", LABEL));
    assertThat(office("ann").isUp()).isFalse();
    assertThat(unpick.receivers().standing(LABEL)).hasSize(1);

    RepairView repair = unpick.startRevoking("A");
    office("ann").start();
    unpick.finish(repair);

    assertThat(unpick.receivers().log())
        .filteredOn(attempt -> attempt.kind().equals(LABEL.name()))
        .extracting(Attempt::verb)
        .containsExactly(Attempt.Verb.SEND, Attempt.Verb.VOID);
    assertThat(effectsOf(repair))
        .extracting(EffectView::status)
        .containsExactly(Status.COMPENSATED);
  }

  /** github.com/apache/incubator-seata/issues/7068 */
  @Test
  void aFailedCompensationKeepsNoLocks() {
    List<String> customers = List.of("ann", "bob", "cy");
    customers.forEach(customer -> a.call(ORDER, order(customer, LABEL)));
    unpick
        .receivers()
        .behave(
            LABEL, call -> call.reference().equals("bob") ? Outcome.unknown("500") : carrier(call));

    RepairView repair = unpick.startRevoking("A");
    unpick.await(repair, RepairView.State.APPLYING);
    cluster.coordinator().restart();
    for (int minute = 0; minute < 90; minute += 5) {
      customers.forEach(customer -> b.call(ORDER, order(customer)));
      waitMinutes(5);
    }

    assertThat(effectsOf(repair))
        .extracting(EffectView::reference, EffectView::status)
        .containsExactlyInAnyOrder(
            tuple("ann", Status.COMPENSATED),
            tuple("bob", Status.AWAITING_DECISION),
            tuple("cy", Status.COMPENSATED));
    assertThat(customers).map(customer -> unpick.get(BALANCE, customer)).containsOnly(180L);
  }

  /** github.com/temporalio/temporal/issues/4028 */
  @Test
  void repairRemembersRequestIdentities() {
    a.set(PRICE, "tea", 12L);
    var bill =
        new Command.Invoke(Caller.of("B"), "K", "order", Json.write(order("ann")), List.of());
    Reply lost = cluster.call(office("ann"), bill);
    var always = List.of(new Ruling.Revoke("A", 0, Long.MAX_VALUE));
    var revoke = new Control.Revoke(unpick.author(), always, true);

    unpick.order(revoke);
    unpick.finish(unpick.order(revoke));

    assertThat(cluster.call(office("ann"), bill)).isEqualTo(lost);
    assertThat(repairs()).hasSize(1);
    assertThat(unpick.get(BALANCE, "ann")).isEqualTo(10);
  }

  /** github.com/freescout-help-desk/freescout/issues/5457 */
  @Test
  void theMailWentButTheReplyWasLost() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", MAIL));
    cluster.setReceiver(
        attempt ->
            attempt.reference().equals("bob") ? Outcome.notSent("451", 0) : swallow(attempt));
    b.call(ORDER, order("bob", MAIL));

    unpick.revoke("A");
    office("ann").restart();
    cluster.setReceiver(unpick.receivers());
    waitMinutes(120);

    assertThat(inbox("bob")).containsExactly("Pay 10");
    assertThat(inbox("ann")).containsExactly("Pay 12", "Not Pay 12: Pay 10");
    assertThat(effectsAwaitingDecision())
        .extracting(EffectView::note)
        .containsExactly(
            "The original arrived. Delivery of its correction unknown: The line went dead");
  }

  /** The same report. */
  @Test
  void aProviderThatDeduplicatesIsAskedAgainOnlyWithinItsKeysLifetime() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", API_MAIL));
    var times = new ArrayList<Instant>();
    cluster.setReceiver(
        attempt -> {
          times.add(unpick.now());
          return swallow(attempt);
        });

    unpick.revoke("A");
    waitMinutes(120);

    assertThat(times).hasSizeGreaterThan(3);
    assertThat(Duration.between(times.getFirst(), times.getLast()))
        .isLessThan(API_MAIL.deduplication());
    assertThat(inbox("ann")).containsExactly("Pay 12", "Not Pay 12: Pay 10");
    assertThat(effectsAwaitingDecision()).hasSize(1);
  }

  private Outcome swallow(Attempt attempt) {
    unpick.receivers().attempt(attempt);
    return Outcome.unknown("The line went dead");
  }

  /** failureindex.ai/failures/replit-ai-deleted-production-database */
  @Test
  void theStopOrderIsNotMereAdvice() {
    int cutOff = office("ann").number();
    Network.Hold outage =
        cluster
            .network()
            .hold((from, to) -> (from == 0 && to == cutOff) || (from == cutOff && to == 0));

    RepairView repair = unpick.startRevoking("A");
    ActionId slipped = a.set(TRACKING, "ann", "forged").action();

    assertThatThrownBy(() -> a.set(PRICE, "tea", 12L)).hasMessageStartingWith("REVOKED");
    assertThat(unpick.show(repair).blockedMicros()).isZero();
    assertThat(unpick.show(repair).notBlocked())
        .containsExactly(cluster.catalog().groupName(cutOff));
    outage.drop();
    assertThat(unpick.finish(repair).notBlocked()).isEmpty();
    assertThat(unpick.status(slipped)).contains(Status.UNDONE);
    assertThat(unpick.get(TRACKING, "ann")).isNull();
    assertThatThrownBy(() -> a.set(TRACKING, "ann", "again")).hasMessageStartingWith("REVOKED");
  }
}
