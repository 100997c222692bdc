package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.LABEL;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A sender that was paused reports after a person has spoken. The record then says what stands. */
class LateNewsTest {
  private static final Outcome DONE = Outcome.done("");

  private final Rig rig = new Rig();

  /** The next attempt is with a leader that is paused, and its successor asks a person. */
  private Attempt inDoubt() {
    Attempt attempt = rig.next();
    rig.restart();
    rig.after(Duration.ofHours(1));
    assertThat(rig.parked().getFirst().cause()).isEqualTo(Cause.OUTCOME_UNKNOWN);
    return attempt;
  }

  private void say(Resolution word) {
    assertThat(rig.resolve(word, rig.parked().getFirst())).isInstanceOf(Reply.Accepted.class);
    rig.restart();
  }

  private void arrives(Attempt attempt) {
    rig.answer(attempt, DONE);
    rig.restart();
    rig.answer(attempt, DONE);
    assertThat(rig.soon()).isEmpty();
  }

  @Test
  void aCorrectionThatWasLeftAndArrivesIsCompensated() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "99"));
    rig.repair(id, null);
    Attempt correction = inDoubt();
    say(Resolution.LEAVE);

    arrives(correction);

    assertThat(rig.view(id).status()).isEqualTo(Status.COMPENSATED);
    assertThat(rig.outbox.views().counts(1).get("mail")).containsOnlyKeys(Status.COMPENSATED);
  }

  @Test
  void aWrongMailThatWasLeftAndNeverWentIsUndone() {
    EffectId id = rig.request(effect(MAIL, "ann", "99"));
    Attempt mail = inDoubt();
    rig.repair(id, null);
    rig.soon();
    say(Resolution.LEAVE);

    rig.answer(mail, Outcome.notSent("It lost the lead", 0));

    assertThat(rig.view(id).status()).isEqualTo(Status.UNDONE);
  }

  @Test
  void aWrongPaymentThatWasLeftAndArrivesStands_andIsNotRefundedUnasked() {
    EffectId id = rig.request(effect(CHARGE, "ann", "99"));
    Attempt payment = inDoubt();
    rig.repair(id, null);
    rig.soon();
    say(Resolution.LEAVE);

    arrives(payment);

    assertThat(rig.view(id).status()).isEqualTo(Status.KEPT);
    assertThat(rig.view(id).sent()).contains("99");
  }

  @Test
  void aWrongMailThatWasCalledLostAndArrivesCanBeCorrected() {
    EffectId id = rig.request(effect(MAIL, "ann", "99"));
    Attempt mail = inDoubt();
    rig.repair(id, null);
    rig.soon();
    say(Resolution.LOST);

    arrives(mail);

    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.NOT_LOST);
    say(Resolution.SEND);
    Attempt correction = rig.next();
    assertThat(text(correction.payload())).isEqualTo("99>null");
    assertThat(correction.amends()).containsExactly(mail.key());
  }

  @Test
  void aCorrectionThatMayHaveComeLastStillCounts_ifTheOneThatMakesUpForItFails() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "1"));
    rig.repair(id, effect(MAIL, "ann", "2"));
    Attempt late = inDoubt();
    rig.repair(id, null);
    rig.soon();
    say(Resolution.LOST);
    Attempt withdrawal = rig.next();
    rig.answer(late, DONE);
    rig.answer(withdrawal, DONE);
    EffectId asked = rig.parked().getFirst().id();
    say(Resolution.SEND);
    rig.answer(rig.next(), DONE);

    assertThat(rig.resolve(Resolution.FAILED, "", asked)).isInstanceOf(Reply.Accepted.class);
    rig.repair(id, effect(MAIL, "ann", "3"));

    assertThat(text(rig.next().payload())).isEqualTo("2>null");
  }

  @Test
  void aRefundThatWasCalledLostAndArrivesIsAskedAbout_thoughThePaymentIsRightAgain() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "99"));
    rig.repair(id, null);
    Attempt refund = inDoubt();
    rig.repair(id, effect(CHARGE, "ann", "99"));
    rig.soon();
    say(Resolution.LOST);

    arrives(refund);

    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.NOT_LOST);
    say(Resolution.SEND);
    assertThat(text(rig.next().payload())).isEqualTo("99");
  }

  @Test
  void soIsOneThatArrivesAfterASecondRefund() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "99"));
    rig.repair(id, null);
    Attempt refund = inDoubt();
    rig.repair(id, effect(CHARGE, "ann", "99"));
    rig.soon();
    say(Resolution.LOST);
    rig.repair(id, null);
    rig.answer(rig.next(), DONE);

    arrives(refund);

    say(Resolution.SEND);
    assertThat(text(rig.next().payload())).isEqualTo("99");
  }

  @Test
  void happenedForAVoidThatIsConfirmedMeanwhileDoesNotLandOnTheRebooking() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "far"));
    rig.runResults();
    rig.repair(id, effect(LABEL, "p1", "near"));
    rig.answer(rig.next(), Outcome.pending(0));
    rig.answer(rig.next(), DONE);
    rig.answer(rig.next(), Outcome.pending(0));

    assertThat(rig.resolve(Resolution.HAPPENED, "", id)).isInstanceOf(Reply.Refused.class);
    assertThat(rig.view(id).status()).isEqualTo(Status.PENDING);
  }

  @Test
  void aPaymentThatMovedInDoubt_wasCalledLostAndArrivesIsAskedAbout() {
    EffectId giver = rig.request(effect(CHARGE, "ann", "99"));
    Attempt payment = inDoubt();
    EffectId taker = rig.request(null);
    rig.repair(giver, null);
    rig.revise(taker, effect(CHARGE, "ann", "99"));
    rig.soon();
    rig.repair(taker, null);
    rig.soon();
    say(Resolution.LOST);

    arrives(payment);

    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.NOT_LOST);
  }

  /** Returns the action that has gained what the other has lost. */
  private EffectId move(EffectId giver, Run.Effect effect) {
    EffectId taker = rig.request(null);
    rig.repair(giver, null);
    rig.revise(taker, effect);
    assertThat(rig.soon()).isEmpty();
    return taker;
  }

  @Test
  void aReportEndsADoubtThatHasMovedTwice() {
    Run.Effect charge = effect(CHARGE, "ann", "99");
    EffectId first = rig.request(charge);
    Attempt payment = inDoubt();
    EffectId third = move(move(first, charge), charge);

    arrives(payment);
    rig.soon();

    assertThat(rig.parked()).isEmpty();
    assertThat(rig.view(third).status()).isEqualTo(Status.RE_EXECUTED);
  }

  @Test
  void aRefundThatWasCalledLostIsAskedAboutWhereItsPaymentHasMovedTo() {
    Run.Effect charge = effect(CHARGE, "ann", "99");
    EffectId giver = rig.delivered(charge);
    rig.repair(giver, null);
    Attempt refund = inDoubt();
    rig.repair(giver, charge);
    rig.soon();
    say(Resolution.LOST);
    EffectId taker = move(giver, charge);

    arrives(refund);

    assertThat(rig.parked()).extracting(EffectView::id).containsExactly(taker);
    say(Resolution.SEND);
    assertThat(text(rig.next().payload())).isEqualTo("99");
  }

  @Test
  void aQuestionNamesTheReferenceOfItsStep_whateverLaterRepairsWant() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "99"));
    rig.repair(id, null);
    inDoubt();

    rig.repair(id, effect(MAIL, "bob", "5"));
    rig.soon();

    EffectView asked = rig.parked().getFirst();
    assertThat(asked.kind() + " " + asked.reference()).isEqualTo("charge ann");
  }
}
