package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.LABEL;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each question has a truthful answer, after which the record says what the receiver holds. */
class PeoplesWordsTest {
  private static final Outcome DONE = Outcome.done("");
  private static final Outcome NO_ANSWER = Outcome.unknown("No answer came");
  private static final Outcome REFUSED = Outcome.refused("HTTP 422");

  private final Rig rig = new Rig();

  private void say(String word) {
    assertThat(rig.resolve(Resolution.valueOf(word), rig.parked().getFirst()))
        .isInstanceOf(Reply.Accepted.class);
    rig.restart();
  }

  private void sendWhatWasLeft() {
    assertThat(rig.soon()).isEmpty();
    List<EffectView> asked =
        rig.parked().stream().filter(it -> it.cause() == Cause.LEFT_BEFORE).toList();
    assertThat(asked).hasSize(1);
    rig.resolve(Resolution.SEND, asked.getFirst());
  }

  @Test
  void sendRepeatsAPaymentInDoubtThatARepairHasWithdrawn_andThenReversesIt() {
    EffectId id = rig.request(effect(CHARGE, "ann", "99"));
    Attempt first = rig.next();
    rig.answer(first, NO_ANSWER);
    rig.answer(rig.next(), REFUSED);
    rig.repair(id, null);
    rig.soon();

    say("SEND");
    Attempt again = rig.next();
    rig.answer(again, DONE);

    assertThat(again.key()).isEqualTo(first.key());
    assertThat(text(rig.next().payload())).isEqualTo("-99");
  }

  @Test
  void aRefusalOfWhatAPersonSentAgainEndsNoDoubt() {
    EffectId id = rig.request(effect(CHARGE, "ann", "99"));
    rig.answer(rig.next(), NO_ANSWER);
    rig.answer(rig.next(), REFUSED);
    say("SEND");
    rig.answer(rig.next(), REFUSED);

    rig.repair(id, null);
    rig.soon();

    assertThat(rig.view(id).cause()).isEqualTo(Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aMailThatWasLostMakesWayForTheRightOne() {
    EffectId id = rig.request(effect(MAIL, "ann", "99"));
    rig.answer(rig.next(), NO_ANSWER);
    rig.repair(id, effect(MAIL, "ann", "10"));
    rig.soon();

    say("LOST");

    assertThat(text(rig.next().payload())).isEqualTo("10");
  }

  @Test
  void theQuestionNamesTheStepThatIsInDoubt() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "99"));
    rig.repair(id, effect(MAIL, "ann", "10"));
    rig.answer(rig.next(), NO_ANSWER);

    assertThat(rig.view(id).note()).contains("its correction");
  }

  @Test
  void theRightEffectIsAskedAboutOnceTheWrongOneIsLeft() {
    EffectId bots = rig.delivered(effect(LABEL, "p1", "999"));
    EffectId clerks = rig.request(null);
    rig.runResults();
    rig.repair(bots, null);
    rig.revise(clerks, effect(LABEL, "p1", "10"));
    rig.answer(rig.next(), REFUSED);

    say("LEAVE");
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).hasSize(1);
    say("SEND");
    Attempt right = rig.next();
    rig.answer(right, DONE);

    assertThat(text(right.payload())).isEqualTo("10");
    assertThat(rig.outbox.views().listed(1, null, 9))
        .filteredOn(view -> view.sent() != null)
        .singleElement()
        .satisfies(
            left -> {
              assertThat(left.sent()).contains("999");
              assertThat(left.status()).isEqualTo(Status.KEPT);
            });
    assertThat(rig.parked()).isEmpty();
  }

  private List<EffectId> twoMailsInOneCorrection(Outcome outcome) {
    EffectId older = rig.delivered(effect(MAIL, "ann", "1"));
    EffectId newer = rig.delivered(effect(MAIL, "ann", "2"));
    rig.repair(older, null);
    rig.revise(newer, effect(MAIL, "ann", "3"));
    rig.answer(rig.next(), outcome);
    return List.of(older, newer);
  }

  @Test
  void aCorrectionThatFailedLaterFailedForAllItsEffects() {
    List<EffectId> ids = twoMailsInOneCorrection(DONE);
    rig.restart();

    rig.resolve(Resolution.FAILED, "", ids.getLast());

    assertThat(rig.parked()).extracting(EffectView::linkedTo).isEqualTo(ids);
  }

  @Test
  void aCorrectionThatWasLeftOutlivesItsOldestEffect() {
    EffectId newer = twoMailsInOneCorrection(REFUSED).getLast();
    say("LEAVE");
    rig.outbox.expire(newer.action().position().clock());
    rig.commit();
    rig.restart();

    assertThat(rig.outbox.views().listed(1, null, 9)).extracting(EffectView::id).endsWith(newer);
    rig.repair(newer, null);
    assertThat(rig.soon()).isEmpty();
    say("SEND");
    assertThat(text(rig.next().payload())).isEqualTo("2>null");
  }

  @Test
  void aCorrectionInDoubtThatWasLeftIsAskedAboutAgainAfterItsOldestEffectHasExpired() {
    EffectId newer = twoMailsInOneCorrection(NO_ANSWER).getLast();
    say("LEAVE");
    rig.outbox.expire(newer.action().position().clock());
    rig.commit();
    rig.restart();

    rig.repair(newer, null);
    assertThat(rig.soon()).isEmpty();
    say("HAPPENED");
    assertThat(text(rig.next().payload())).isEqualTo("3>null");
  }

  @Test
  void anEffectThatAPersonAnsweredStaysListedWhenItsActionExpires() {
    EffectId left = rig.delivered(effect(CHARGE, "ann", "99"));
    EffectId recent = rig.delivered(effect(CHARGE, "bob", "99"));
    rig.repair(left, null);
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");
    rig.revise(recent, null);
    rig.answer(rig.next(), DONE);
    rig.outbox.expire(recent.action().position().clock());
    rig.commit();
    rig.restart();

    assertThat(rig.outbox.views().listed(1, null, 1))
        .flatMap(EffectView::decisions)
        .map(EffectView.Decision::principal)
        .containsExactly("olga");
    assertThat(rig.outbox.views().listed(1, left, 9)).map(EffectView::id).containsExactly(recent);
  }

  @Test
  void aPaymentThatWasLeftIsAskedAboutAgainWhenARepairChangesIt() {
    EffectId id = rig.request(effect(CHARGE, "ann", "99"));
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");

    rig.repair(id, effect(CHARGE, "ann", "10"));

    assertThat(rig.soon()).isEmpty();
    say("SEND");
    assertThat(text(rig.next().payload())).isEqualTo("10");
  }

  @Test
  void aChargeWhoseRefundBouncedIsNotMadeAgainWhenItComesBack() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "99"));
    rig.repair(id, null);
    rig.answer(rig.next(), DONE);
    rig.resolve(Resolution.FAILED, "", id);
    say("LEAVE");

    rig.repair(id, effect(CHARGE, "ann", "99"));
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).isEmpty();

    rig.repair(id, null);
    sendWhatWasLeft();
    assertThat(text(rig.next().payload())).isEqualTo("-99");
  }

  @Test
  void aLaterRepairCorrectsWhatARecipientWhoseCorrectionBouncedBelieves() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "99"));
    rig.repair(id, effect(MAIL, "ann", "10"));
    rig.answer(rig.next(), DONE);
    rig.resolve(Resolution.FAILED, "", id);

    rig.repair(id, effect(MAIL, "ann", "5"));

    assertThat(text(rig.next().payload())).isEqualTo("99>5");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void ofTwoRefundsTheOneThatFailedHasToBeNamed() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "99"));
    for (String right : List.of("50", "10")) {
      rig.repair(id, effect(CHARGE, "ann", right));
      rig.answer(rig.next(), DONE);
      rig.answer(rig.next(), DONE);
    }
    assertThat(rig.resolve(Resolution.FAILED, "", id)).isInstanceOf(Reply.Refused.class);

    var author = new Control.Author("olga", "It bounced", "");
    rig.outbox.submit(
        new OutboxCommand.Resolve(
            author, List.of(id), Resolution.FAILED, "{\"repair\":1}", Map.of()),
        rig.now);
    rig.commit();
    say("SEND");

    assertThat(text(rig.next().payload())).isEqualTo("-99");
  }

  @Test
  void whatWasSetAsideAndLeftIsNotSentAgainWhenItComesBack() {
    EffectId one = rig.delivered(effect(CHARGE, "ann", "10"));
    EffectId other = rig.delivered(effect(CHARGE, "ann", "99"));
    rig.repair(one, null);
    rig.revise(other, effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");

    rig.repair(one, effect(CHARGE, "ann", "10"));
    rig.revise(other, effect(CHARGE, "ann", "99"));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aPaymentThatWasLeftIsAskedAboutAgainAfterItHasGoneAndComeBack() {
    EffectId id = rig.request(effect(CHARGE, "ann", "99"));
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");
    rig.repair(id, null);
    rig.soon();

    rig.repair(id, effect(CHARGE, "ann", "99"));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).hasSize(1);
  }

  @Test
  void aWithdrawalThatBouncedAndWasLeftIsPartOfEachLaterCorrection() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "30"));
    rig.repair(id, null);
    rig.answer(rig.next(), DONE);
    rig.resolve(Resolution.FAILED, "", id);
    say("SEND");
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");

    rig.repair(id, effect(MAIL, "ann", "20"));
    assertThat(rig.soon()).isEmpty();
    say("SEND");
    Attempt correction = rig.next();
    rig.answer(correction, DONE);
    rig.repair(id, null);

    assertThat(text(correction.payload())).isEqualTo("30>20");
    assertThat(text(rig.next().payload())).isEqualTo("20>null");
  }

  @Test
  void aLabelWhoseVoidFailedComesBackWithItsAnswer() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "30"));
    rig.runResults();
    rig.repair(id, null);
    rig.answer(rig.next(), DONE);
    rig.resolve(Resolution.FAILED, "", id);

    rig.repair(id, effect(LABEL, "p1", "30"));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.verdicts.getLast().input()).contains("T0");
  }

  @Test
  void aBookingThatWasLeftIsAskedAboutWhenARepairOnlyMovesIt() {
    EffectId giver = rig.request(effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");
    EffectId taker = rig.request(null);

    rig.repair(giver, null);
    rig.revise(taker, effect(CHARGE, "ann", "10"));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(taker).cause()).isEqualTo(Cause.LEFT_BEFORE);
  }

  @Test
  void alsoIfItGoesInOneRepairAndComesInAnother() {
    EffectId giver = rig.request(effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");
    rig.repair(giver, null);
    rig.soon();

    rig.repair(rig.request(null), effect(CHARGE, "ann", "10"));

    assertThat(rig.soon()).isEmpty();
    say("SEND");
    assertThat(text(rig.next().payload())).isEqualTo("10");
  }

  @Test
  void whatWasLeftStandingServesAnotherActionThatNeedsTheSame() {
    EffectId giver = rig.delivered(effect(CHARGE, "ann", "10"));
    rig.repair(giver, null);
    Attempt refund = rig.next();
    rig.answer(refund, REFUSED);
    say("LEAVE");
    EffectId taker = rig.request(null);

    rig.repair(taker, effect(CHARGE, "ann", "10"));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).isEmpty();
    rig.repair(taker, null);
    sendWhatWasLeft();
    assertThat(rig.next().amends()).isEqualTo(refund.amends());
  }

  @Test
  void aPaymentInDoubtThatWasSetAsideAndLeftIsNotMadeAgain() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "20"));
    rig.repair(id, effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");
    say("SEND");
    rig.answer(rig.next(), NO_ANSWER);
    rig.answer(rig.next(), REFUSED);
    rig.repair(id, effect(CHARGE, "ann", "20"));
    rig.soon();
    say("LEAVE");

    rig.repair(id, effect(CHARGE, "ann", "10"));

    sendWhatWasLeft();
    assertThat(rig.soon()).map(it -> text(it.payload())).containsExactly("-20");
    assertThat(rig.view(id).cause()).isEqualTo(Cause.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aMailThatWasLeftTakesNotThePlaceOfItsTwinThatWasSent(int gained) {
    EffectId sent = rig.delivered(effect(MAIL, "ann", "5"));
    EffectId left = rig.request(effect(MAIL, "ann", "5"));
    rig.answer(rig.next(), REFUSED);
    say("LEAVE");

    rig.repair(sent, null);
    rig.revise(left, null);
    for (int twin = 0; twin < gained; twin++) {
      rig.revise(rig.request(null), effect(MAIL, "ann", "5"));
    }

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).hasSize(gained - 1);
  }

  @Test
  void aLostStepGoesUnderANewKey_sinceAReceiverMayKeepItsErrorForTheOld() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "99"));
    rig.repair(id, null);
    Attempt spoilt = rig.next();
    rig.answer(spoilt, Outcome.unknown("HTTP 500"));
    assertThat(rig.after(Duration.ofHours(1))).isEmpty();

    say("LOST");
    Attempt fresh = rig.next();

    assertThat(fresh.payload()).isEqualTo(spoilt.payload());
    assertThat(fresh.key()).isNotEqualTo(spoilt.key());
  }

  @Test
  void aQuestionAboutANewMailDoesNotShowTheCorrectedOneAsSent() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "wrong"));
    rig.repair(id, effect(MAIL, "bob", "right"));
    rig.answer(rig.next(), Outcome.done(""));

    rig.answer(rig.next(), REFUSED);

    assertThat(rig.parked().getFirst().reference()).isEqualTo("bob");
    assertThat(rig.parked().getFirst().sent()).isNull();
  }

  @Test
  void oneThatHandsOverStaysOpenForWhatItIsHandedInTurn() {
    EffectId first = rig.delivered(effect(CHARGE, "ann", "1"));
    EffectId second = rig.delivered(effect(CHARGE, "bob", "2"));
    rig.repair(first, effect(CHARGE, "bob", "3"));
    rig.revise(second, effect(CHARGE, "ann", "4"));
    rig.repair(first, null);

    assertThat(rig.soon()).hasSize(2);

    assertThat(rig.view(first).status()).isEqualTo(Status.PENDING);
  }

  @Test
  void whatAnotherActionHasTakenBackIsListedAsCompensated() {
    EffectId bots = rig.delivered(effect(CHARGE, "ann", "999"));
    EffectId clerks = rig.request(null);
    rig.repair(bots, null);
    rig.revise(clerks, effect(CHARGE, "ann", "10"));

    rig.answer(rig.next(), Outcome.done(""));
    rig.answer(rig.next(), Outcome.done(""));

    assertThat(rig.view(clerks).status()).isEqualTo(Status.COMPENSATED);
    assertThat(rig.view(bots).status()).isEqualTo(Status.COMPENSATED);
    assertThat(rig.view(bots).resolutions()).isEmpty();
  }

  @Test
  void whatAnotherActionHasYetToTakeBackIsNotListedAsUndone() {
    EffectId bots = rig.delivered(effect(CHARGE, "ann", "999"));
    EffectId clerks = rig.request(null);
    rig.repair(bots, null);
    rig.revise(clerks, effect(CHARGE, "ann", "10"));

    rig.answer(rig.next(), REFUSED);

    assertThat(rig.view(bots).status()).isEqualTo(Status.PENDING);
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(bots).status()).isEqualTo(Status.AWAITING_DECISION);
    assertThat(rig.view(bots).note()).contains(clerks.toString());
    assertThat(rig.view(clerks).status()).isEqualTo(Status.AWAITING_DECISION);
    assertThat(text(rig.view(clerks).sent())).isEqualTo("999");

    rig.resolve(Resolution.LEAVE, rig.view(clerks));
    rig.resolve(Resolution.LEAVE, rig.view(clerks));
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(bots).status()).isEqualTo(Status.KEPT);
  }

  @Test
  void afterALossItAsksItsTaker_andWaitsOnIfThatStillHoldsIt() {
    EffectId bots = rig.delivered(effect(CHARGE, "ann", "999"));
    EffectId clerks = rig.request(null);
    rig.repair(bots, null);
    rig.revise(clerks, effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), REFUSED);

    rig.outbox.abandonNetting(rig.repair);

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(bots).status()).isEqualTo(Status.AWAITING_DECISION);
    assertThat(rig.outbox.views().awaitingDecisionCount()).isOne();
    rig.resolve(Resolution.LEAVE, rig.view(clerks));
    rig.resolve(Resolution.LEAVE, rig.view(clerks));
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(bots).status()).isEqualTo(Status.KEPT);
  }
}
