package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Office.BALANCE;
import static dev.unpick.lab.scenario.Office.COUPON;
import static dev.unpick.lab.scenario.Office.GIFT;
import static dev.unpick.lab.scenario.Office.LABEL;
import static dev.unpick.lab.scenario.Office.MAIL;
import static dev.unpick.lab.scenario.Office.ORDER;
import static dev.unpick.lab.scenario.Office.POSTING;
import static dev.unpick.lab.scenario.Office.REBATE;
import static dev.unpick.lab.scenario.Office.TRACKING;
import static dev.unpick.lab.scenario.Shop.PRICE;
import static dev.unpick.lab.scenario.Shop.PRODUCTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.unpick.core.outbox.Cause;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.lab.scenario.Office.Sum;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Archive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each case of the table in docs/reference/outside-effects.md, through the whole engine. */
class OutsideEffectsTest extends Scenario {
  private static final Outcome DOWN = Outcome.notSent("Connection refused", 0);

  @Test
  void anEffectThatComesOutTheSameIsLeftAlone() {
    a.set(PRICE, "tea", 10L);
    b.call(ORDER, order("ann", MAIL, GIFT));

    RepairView repair = unpick.revoke("A");

    assertThat(effectsOf(repair)).isEmpty();
    assertThat(unpick.receivers().log()).hasSize(2);
  }

  @Test
  void anEffectNotYetSentIsDroppedOrSentCorrected() {
    cluster.setReceiver(_ -> DOWN);
    a.set(PRICE, "tea", 12L);
    a.call(ORDER, order("ann", MAIL));
    b.call(ORDER, order("bob", MAIL));

    RepairView repair = unpick.revoke("A");
    cluster.setReceiver(unpick.receivers());
    waitMinutes(5);

    assertThat(inbox("ann")).isEmpty();
    assertThat(inbox("bob")).containsExactly("Pay 10");
    assertThat(effectsOf(repair))
        .extracting(EffectView::reference, EffectView::status)
        .containsExactlyInAnyOrder(tuple("ann", Status.UNDONE), tuple("bob", Status.RE_EXECUTED));
  }

  @Test
  void aLabelIsVoidedAndRebookedAndItsCustomerGetsOneCorrection() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", MAIL, LABEL));

    RepairView repair = unpick.revoke("A");

    assertThat(unpick.receivers().standing(LABEL)).containsExactly(new Sum("ann", 10));
    assertThat(unpick.get(TRACKING, "ann")).isEqualTo("T2");
    assertThat(inbox("ann"))
        .containsExactly("Pay 12", "Track T1", "Not Pay 12: Pay 10. Not Track T1: Track T2");
    assertThat(effectsOf(repair)).extracting(EffectView::status).containsOnly(Status.COMPENSATED);
    assertThat(unpick.show(repair).settled()).isTrue();
  }

  @Test
  void aConfirmedVoidCancelsWhatTheLabelsResultDid() {
    a.call(ORDER, order("ann", LABEL));

    unpick.revoke("A");

    assertThat(unpick.receivers().standing(LABEL)).isEmpty();
    assertThat(unpick.get(TRACKING, "ann")).isNull();
    assertThat(inbox("ann")).containsExactly("Track T1", "Not Track T1: ignore it");
  }

  @Test
  void ledgerEntriesAreReversedAndReconcileWithTheBalance() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", POSTING));

    unpick.revoke("A");

    var posted = new ArrayList<Long>();
    new Archive(cluster.partitionOf("ledger", "ann").store())
        .forEachRow((_, entry) -> posted.add(entry.get(Office.POSTED.number()).as(Office.POSTED)));
    assertThat(posted).containsExactlyInAnyOrder(12L, -12L, 10L);
    assertThat(unpick.get(BALANCE, "ann")).isEqualTo(10);
  }

  @Test
  void whatCannotBeTakenBackAwaitsADecision() {
    a.call(ORDER, order("ann", GIFT));

    RepairView repair = unpick.revoke("A");

    EffectView gift = effectsOf(repair).getFirst();
    assertThat(gift.status()).isEqualTo(Status.AWAITING_DECISION);
    assertThat(gift.cause()).isEqualTo(Cause.NO_COMPENSATION);
    resolve(gift, Resolution.HAPPENED);
    assertThat(effectsOf(repair))
        .extracting(EffectView::status)
        .containsExactly(Status.COMPENSATED);
  }

  @Test
  void aRefusedVoidAwaitsADecisionAndBuysNoSecondLabel() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", LABEL));
    unpick.receivers().behave(LABEL, _ -> Outcome.refused("Already scanned"));

    RepairView repair = unpick.revoke("A");

    assertThat(effectsOf(repair))
        .extracting(EffectView::cause, EffectView::note)
        .containsExactly(tuple(Cause.REFUSED, "The receiver refused its void: Already scanned"));
    assertThat(unpick.receivers().sent(LABEL)).hasSize(1);
    assertThat(unpick.get(TRACKING, "ann")).isEqualTo("T1");
  }

  @Test
  void aNewEffectIsSentIfItIsRecent() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", COUPON));

    unpick.revoke("A");

    assertThat(unpick.receivers().sent(COUPON)).containsExactly(new Sum("ann", 10));
  }

  @Test
  void aNewEffectHoursLateAwaitsADecisionUnlessItsKindSaysToSendIt() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", COUPON, REBATE));
    unpick.advance(Duration.ofHours(6));

    unpick.revoke("A");

    assertThat(unpick.receivers().sent(REBATE)).hasSize(1);
    assertThat(unpick.receivers().sent(COUPON)).isEmpty();
    assertThat(effectsAwaitingDecision()).extracting(EffectView::cause).containsExactly(Cause.LATE);
    resolve(effectsAwaitingDecision().getFirst(), Resolution.SEND);
    assertThat(unpick.receivers().sent(COUPON)).hasSize(1);
  }

  @Test
  void aPlanHoldsSuspectEffectsAndForecastsTheRest() {
    h.insert(PRODUCTS, "jam", Map.of("price", 3));
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", MAIL));
    RepairView plan = unpick.plan("A");

    b.call(ORDER, order("bob", MAIL));
    b.call(ORDER, new Office.Order("cy", "jam", List.of("mail")));
    assertThat(inbox("bob")).isEmpty();
    assertThat(inbox("cy")).containsExactly("Pay 3");
    assertThat(unpick.show(plan).partitions())
        .flatMap(share -> share.tally().outside().values())
        .containsExactlyInAnyOrder(new Tally.Outside(0, 1, 0, 0), new Tally.Outside(0, 0, 1, 0));

    unpick.apply(plan);
    assertThat(inbox("bob")).containsExactly("Pay 10");
  }

  @Test
  void discardingAPlanLetsWhatItHeldGo() {
    a.set(PRICE, "tea", 12L);
    RepairView plan = unpick.plan("A");
    b.call(ORDER, order("bob", MAIL));
    assertThat(inbox("bob")).isEmpty();

    unpick.discard(plan);

    assertThat(inbox("bob")).containsExactly("Pay 12");
  }

  @Test
  void aLaterRepairStartsFromWhatTheReceiversHoldNow() {
    a.set(PRICE, "tea", 12L);
    b.call(ORDER, order("ann", MAIL, LABEL, POSTING));
    unpick.revoke("A");
    check();

    unpick.reinstate("A");

    assertThat(inbox("ann").getLast()).isEqualTo("Not Pay 10: Pay 12. Not Track T2: Track T3");
    assertThat(unpick.receivers().standing(LABEL)).containsExactly(new Sum("ann", 12));
  }
}
