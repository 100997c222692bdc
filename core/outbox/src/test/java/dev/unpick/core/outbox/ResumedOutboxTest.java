package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.FAX;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.SMS;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Run;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was open on the replica that a partition is resumed from may have left since. */
class ResumedOutboxTest {
  private static final Outcome DONE = Outcome.done("");

  private final Rig rig = new Rig();

  private void say(Resolution word) {
    rig.resolve(word, rig.parked().getFirst());
    rig.restart();
  }

  private void assertOnlyAsked() {
    assertOnlyAsked(Cause.OUTCOME_UNKNOWN);
  }

  private void assertOnlyAsked(Cause cause) {
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(cause);
  }

  /** A coordinator that has gone back publishes a repair again, under its old number. */
  @Test
  void whatARepairHadAskedAboutIsNotForgottenWhenThatRepairBringsTwoTwins() {
    EffectId asked = rig.delivered(effect(FAX, "ann", "4"));
    List<EffectId> twins =
        List.of(rig.delivered(effect(FAX, "ann", "2")), rig.delivered(effect(FAX, "ann", "2")));
    rig.repair(asked, effect(FAX, "ann", "2"));
    assertOnlyAsked(Cause.NO_COMPENSATION);

    long again = rig.repair + 1;
    twins.forEach(twin -> rig.revise(twin, null, again));
    rig.outbox.done(again, Map.of());

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked())
        .extracting(view -> text(requireNonNull(view.sent())))
        .containsExactlyInAnyOrder("4", "2");
  }

  @Test
  void aMailThatWasDueIsAskedAbout_andOneThatIsNewIsSent() {
    rig.request(effect(MAIL, "ann", "old"));
    rig.answer(rig.next(), Outcome.notSent("Too many", 0));
    rig.resume();
    assertOnlyAsked();

    rig.request(effect(MAIL, "ann", "new"));
    assertThat(text(rig.next().payload())).isEqualTo("new");

    say(Resolution.LOST);
    assertThat(text(rig.next().payload())).isEqualTo("old");
  }

  @Test
  void aReceiverThatCanTellIsAskedInstead() {
    EffectId charge = rig.request(effect(CHARGE, "ann", "9"));
    rig.request(effect(FAX, "ann", "9"));
    rig.resume();

    assertThat(rig.soon())
        .extracting(it -> it.verb() + " " + it.kind())
        .containsExactlyInAnyOrder("SEND charge", "LOOK_UP fax");
    assertThat(rig.keyInDoubt(charge)).isEqualTo(charge.key("rig", 0));
  }

  @Test
  void aRefusedChargeIsSentAgainUnderTheKeyOfALostRetry_alsoAfterAnEarlierLoss() {
    var lost = new Rig();
    for (Rig history : List.of(lost, rig)) {
      history.resume();
      history.request(effect(CHARGE, "ann", "9"));
      history.answer(history.next(), Outcome.refused("No funds"));
    }
    lost.resolve(Resolution.SEND, lost.parked().getFirst());
    rig.resume();

    say(Resolution.SEND);

    assertThat(rig.next().key()).isEqualTo(lost.next().key());
  }

  @Test
  void butNotOnceItMayHaveForgottenTheKey() {
    rig.request(effect(CHARGE, "ann", "9"));
    rig.now += Duration.ofMinutes(20).toNanos() / 1000;
    rig.resume();
    rig.resume();

    assertOnlyAsked();
  }

  @Test
  void theSendAfterAVoidIsInDoubtToo() {
    EffectId id = rig.delivered(effect(SMS, "ann", "9"));
    rig.repair(id, effect(SMS, "ann", "5"));
    rig.next();
    rig.resume();
    rig.after(Duration.ofMinutes(5));

    say(Resolution.HAPPENED);

    assertOnlyAsked(Cause.MAYBE_SENT);
  }

  @Test
  void alsoIfTheVoidWasLost_sinceALostRepairMayHaveSentAnother() {
    EffectId id = rig.delivered(effect(SMS, "ann", "9"));
    rig.repair(id, effect(SMS, "ann", "5"));
    rig.next();
    rig.resume();
    rig.after(Duration.ofMinutes(5));
    assertOnlyAsked();

    say(Resolution.LOST);
    assertOnlyAsked(Cause.MAYBE_SENT);

    say(Resolution.SEND);
    rig.answer(rig.next(), DONE);

    assertThat(text(rig.next().payload())).isEqualTo("5");
  }

  @Test
  void aReversalThatFailsAfterSuchAnAnswerIsMadeAgainForWhatItWasAbout() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "9"));
    rig.resume();
    rig.repair(id, null);
    assertOnlyAsked(Cause.MAYBE_SENT);
    String lostKey = id.key("rig", 7);
    String holdings = Rig.holdings(Map.of(lostKey, effect(CHARGE, "ann", "5")), null);
    rig.resolve(Resolution.HOLDS, rig.parked().getFirst(), holdings);
    rig.answer(rig.next(), DONE);

    rig.resolve(Resolution.FAILED, rig.view(id));
    assertOnlyAsked(Cause.MAYBE_SENT);
    say(Resolution.SEND);
    say(Resolution.SEND);

    assertThat(rig.next().amends()).containsExactly(lostKey);
  }

  /** N6305. The lost history may have heard of that failure too, and reversed it again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailureThatIsReportedAgainAfterALossAsksWhatTheReceiverHolds(boolean wasMadeUpFor) {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "9"));
    rig.repair(id, null);
    rig.answer(rig.next(), DONE);
    rig.resume();

    rig.resolve(Resolution.FAILED, rig.view(id));

    assertOnlyAsked(Cause.MAYBE_SENT);
    if (wasMadeUpFor) {
      say(Resolution.HAPPENED);
      assertThat(rig.soon()).isEmpty();
    } else {
      say(Resolution.SEND);
      assertOnlyAsked(Cause.FAILED_LATER);
      say(Resolution.SEND);
      assertThat(text(rig.next().payload())).isEqualTo("-9");
    }
    assertThat(rig.parked()).isEmpty();
  }

  /** A reversal has failed, so the old charge stands beside the new one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAnotherEntryOfAnEffectStandsForIsNotTakenBackTwice(boolean changesAgain) {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "9"));
    rig.repair(id, effect(CHARGE, "ann", "5"));
    rig.answer(rig.next(), DONE);
    Attempt second = rig.next();
    rig.answer(second, DONE);
    rig.resolve(Resolution.FAILED, rig.view(id));
    rig.resume();
    if (changesAgain) {
      rig.repair(id, null);
    }
    Map<String, Run.Effect> both =
        Map.of(
            id.key("rig", 0), effect(CHARGE, "ann", "9"), second.key(), effect(CHARGE, "ann", "5"));

    var sent = new ArrayList<>(rig.soon());
    for (int round = 0; round < 2; round++) {
      for (EffectView asked : rig.parked()) {
        boolean holds = asked.resolutions().contains(Resolution.HOLDS);
        rig.resolve(
            holds ? Resolution.HOLDS : Resolution.SEND,
            asked,
            holds ? Rig.holdings(both, null) : "");
      }
    }

    sent.addAll(rig.soon());
    assertThat(sent)
        .flatExtracting(Attempt::amends)
        .containsExactlyInAnyOrderElementsOf(
            changesAgain ? both.keySet() : List.of(id.key("rig", 0)));
  }

  @Test
  void aRepairDoesNotDropItAsUnsent() {
    EffectId id = rig.request(effect(CHARGE, "ann", "9"));
    rig.resume();
    rig.repair(id, null);
    assertOnlyAsked();

    say(Resolution.HAPPENED);
    assertOnlyAsked(Cause.MAYBE_SENT);
    say(Resolution.SEND);

    assertThat(text(rig.next().payload())).isEqualTo("-9");
  }

  @Test
  void whatWasBeingNettedIsAskedAbout() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "9"));
    rig.repair++;
    rig.revise(id, null);
    rig.commit();
    rig.resume();

    rig.finish();

    assertOnlyAsked(Cause.MAYBE_SENT);
  }

  @Test
  void whatIsStillWithheldIsNotSentToFindOut() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "9"));
    rig.repair(id, null);
    rig.resume();
    rig.outbox.withhold(List.of(rig.repair));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.soon()).isEmpty();
  }

  private static void rebook(Rig in) {
    in.repair(in.delivered(effect(SMS, "ann", "9")), effect(SMS, "ann", "5"));
  }

  private void rebookAfterALoss() {
    EffectId id = rig.delivered(effect(SMS, "ann", "9"));
    rig.resume();
    rig.repair(id, effect(SMS, "ann", "5"));
    rig.soon();
  }

  /** The rebooking that has left in the history that is lost. */
  private static Attempt lostRebooking() {
    var lost = new Rig();
    rebook(lost);
    lost.answer(lost.next(), DONE);
    return lost.next();
  }

  @Test
  void happenedForTheVoidOfALostRepairSendsNoRebooking() {
    Attempt rebooking = lostRebooking();
    rebookAfterALoss();

    say(Resolution.HAPPENED);

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.MAYBE_SENT);
    say(Resolution.HAPPENED);
    rig.repair(rebooking.effect(), null);
    assertVoidsOnceItIsGiven(rebooking.key());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRebookingThatARepairFindsWrongIsVoidedUnderTheKeyThatItHad(boolean isItsRepairLost) {
    Attempt rebooking = lostRebooking();
    if (isItsRepairLost) {
      rebookAfterALoss();
    } else {
      rebook(rig);
      rig.resume();
    }

    rig.repair(rebooking.effect(), null);
    assertOnlyAsked(Cause.HOLDING_UNKNOWN);
    String held = Rig.holdings(Map.of(rebooking.key(), effect(SMS, "ann", "5")), null);
    rig.resolve(Resolution.HOLDS, rig.parked().getFirst(), held);

    assertThat(rig.next().amends()).containsExactly(rebooking.key());
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aRebookingIsVoidedUnderItsKeyThoughTheLostRepairsHadSkippedAStep() {
    Run.Effect stands = effect(SMS, "ann", "9");
    Run.Effect meanwhile = effect(SMS, "ann", "5");
    var lost = new Rig();
    EffectId id = lost.delivered(stands);
    lost.repair(id, meanwhile);
    lost.answer(lost.next(), DONE);
    lost.repair(id, effect(SMS, "ann", "7"));
    Attempt rebooking = lost.next();
    rig.delivered(stands);
    rig.resume();
    rig.repair(id, effect(SMS, "ann", "7"));
    rig.soon();
    say(Resolution.HAPPENED);
    say(Resolution.HAPPENED);
    rig.repair(id, null);

    assertVoidsOnceItIsGiven(rebooking.key());
  }

  @ParameterizedTest
  @ValueSource(strings = {"9", "5"})
  void aChargeThatMayHaveBeenRefundedPassesToNoOtherAction(String amount) {
    EffectId first = rig.delivered(effect(CHARGE, "ann", "9"));
    rig.resume();
    rig.repair(first, null);
    rig.soon();

    rig.repair(rig.request(null), effect(CHARGE, "ann", amount));

    assertThat(text(rig.next().payload())).isEqualTo(amount);
    assertThat(rig.parked()).extracting(EffectView::id).containsExactly(first);
  }

  @Test
  void andOneThatMayHaveBeenMadeTakesOverNoOther() {
    EffectId first = rig.request(null);
    rig.resume();
    rig.repair(first, effect(CHARGE, "ann", "9"));
    rig.soon();

    rig.repair(rig.delivered(effect(CHARGE, "ann", "9")), null);

    assertThat(text(rig.next().payload())).isEqualTo("-9");
    assertThat(rig.parked()).extracting(EffectView::id).containsExactly(first);
  }

  @Test
  void aKeyThatNoEffectCouldHaveIsRefused() {
    rebookAfterALoss();
    EffectId id = rig.parked().getFirst().id();
    say(Resolution.HAPPENED);
    say(Resolution.HAPPENED);
    rig.repair(id, null);
    rig.soon();

    assertThat(rig.resolve(Resolution.SEND, rig.parked().getFirst(), "{\"key\": \"../x\"}"))
        .isInstanceOf(Reply.Refused.class);
  }

  private void assertVoidsOnceItIsGiven(String key) {
    assertOnlyAsked(Cause.MAYBE_SENT);
    say(Resolution.SEND);
    assertOnlyAsked(Cause.KEY_UNKNOWN);
    rig.resolve(Resolution.SEND, rig.parked().getFirst(), "{\"key\": \"" + key + "\"}");
    assertThat(rig.next().amends()).containsExactly(key);
  }
}
