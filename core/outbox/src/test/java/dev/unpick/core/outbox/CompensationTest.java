package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.FAX;
import static dev.unpick.core.outbox.Rig.LABEL;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.review.Review;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Attempt.Verb;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.EffectKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What repairs do to effects in each state, with the races that a whole cluster seldom shows. */
class CompensationTest {
  private static final Outcome DONE = Outcome.done("");

  private final Rig rig = new Rig();

  @Test
  void aHeldEffectWaitsAndGoesOutUnchangedIfItsActionIsCleared() {
    EffectId id = rig.request(effect(MAIL, "ann", "12"));
    rig.underRepair.add(id.action().position());
    assertThat(rig.soon()).isEmpty();
    rig.restart();
    assertThat(rig.soon()).isEmpty();
    rig.underRepair.clear();

    assertThat(text(rig.next().payload())).isEqualTo("12");
  }

  /** A coordinator that has lost a patch's approval has it taken back, and then applies it. */
  @Test
  void aRepairThatPublishesAgainAfterARedoIsListedAgain_andTheRedoStaysAsItWas() {
    EffectId id = rig.request(effect(CHARGE, "ann", "12"));
    rig.answer(rig.next(), DONE);
    rig.repair = 1;
    rig.revise(id, null);
    rig.repair(id, effect(CHARGE, "ann", "12"));
    assertThat(rig.soon()).isEmpty();
    EffectView redone = rig.view(id);

    rig.repair = 1;
    rig.revise(id, null, 3);
    assertThat(rig.outbox.views().listed(1, null, 1))
        .extracting(EffectView::status)
        .containsExactly(Status.UNDONE, Status.PENDING);
    rig.repair = 3;
    rig.finish();
    rig.answer(rig.next(), DONE);

    assertThat(rig.outbox.views().listedOrCaused(1, null, 1))
        .extracting(EffectView::status)
        .containsExactly(Status.UNDONE, Status.COMPENSATED);
    assertThat(rig.outbox.views().counts(1).values())
        .containsExactly(Map.of(Status.UNDONE, 1L, Status.COMPENSATED, 1L));
    rig.repair = 2;
    assertThat(rig.view(id).status()).isEqualTo(redone.status());
  }

  @Test
  void oneThatStillAwaitedADecisionDoesNotGoBackToPending() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "far"));
    rig.repair(id, null);
    rig.answer(rig.next(), Outcome.refused("Too early"));
    rig.repair = 2;
    rig.revise(id, effect(LABEL, "p1", "near"));
    rig.repair = 1;
    assertThat(rig.view(id).status()).isEqualTo(Status.AWAITING_DECISION);

    rig.revise(id, null, 3);

    assertThat(rig.outbox.views().listed(1, null, 9))
        .extracting(EffectView::status)
        .containsExactly(Status.AWAITING_DECISION);
  }

  @Test
  void aCorrectedPayloadNeverReusesTheKeyOfTheWrongOne() {
    EffectId id = rig.request(effect(CHARGE, "ann", "12"));
    Attempt wrong = rig.next();
    rig.repair(id, effect(CHARGE, "ann", "10"));
    rig.answer(wrong, Outcome.notSent("down", 0));
    Attempt right = rig.next();
    rig.answer(right, DONE);

    assertThat(right.key()).isNotEqualTo(wrong.key());
    assertThat(text(right.payload())).isEqualTo("10");
    assertThat(rig.view(id).status()).isEqualTo(Status.RE_EXECUTED);
  }

  @Test
  void anotherActionsMailToTheSameRecipientIsNotTheCorrectionOfThisOne() {
    EffectId lost = rig.request(effect(MAIL, "ann", "claim 1 denied"));
    rig.answer(rig.next(), DONE);
    EffectId gained = rig.request(null);
    rig.repair++;
    rig.revise(lost, null);
    rig.revise(gained, effect(MAIL, "ann", "claim 2 denied"));
    rig.finish();
    rig.outbox.releaseCorrections(rig.repair);

    assertThat(rig.soon())
        .extracting(attempt -> text(attempt.payload()))
        .containsExactlyInAnyOrder("claim 1 denied>null", "claim 2 denied");
  }

  @Test
  void anAttemptInDoubtIsResolvedBeforeItIsVoided() {
    EffectId id = rig.request(effect(LABEL, "p1", "far"));
    Attempt booking = rig.next();
    rig.repair(id, null);
    assertThat(rig.soon()).isEmpty();
    rig.answer(booking, Outcome.unknown("lost"));
    Attempt lookUp = rig.next();
    rig.answer(lookUp, Outcome.done("{\"tracking\":\"T\"}"));
    Attempt voiding = rig.next();
    rig.answer(voiding, DONE);

    assertThat(List.of(lookUp.verb(), voiding.verb())).containsExactly(Verb.LOOK_UP, Verb.VOID);
    assertThat(voiding.amends()).containsExactly(booking.key());
    assertThat(rig.view(id).status()).isEqualTo(Status.COMPENSATED);
    assertThat(rig.resultInputs).isEmpty();
  }

  @Test
  void aRepeatedReportOfTheSendDoesNotConfirmItsReversal() {
    EffectId id = rig.request(effect(CHARGE, "ann", "12"));
    Attempt send = rig.next();
    rig.answer(send, DONE);
    rig.repair(id, null);
    rig.next();
    rig.answer(send, DONE);

    assertThat(rig.view(id).status()).isEqualTo(Status.PENDING);
  }

  @Test
  void aRebookingChangesTheResultOnceEvenIfThatHasNotRunYet() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "far"));
    rig.repair(id, effect(LABEL, "p1", "near"));
    rig.answer(rig.next(), DONE);
    rig.answer(rig.next(), Outcome.done("{\"tracking\":\"T1\"}"));
    rig.restart();
    assertThat(rig.outbox.awaitedResults()).isOne();
    rig.runResults();

    assertThat(rig.outbox.awaitedResults()).isZero();
    assertThat(rig.resultInputs)
        .containsExactly("{\"parcel\":17,\"reference\":\"p1\",\"tracking\":\"T0\"}");
    assertThat(rig.verdicts)
        .extracting(Ruling.Verdict::input)
        .containsExactly("{\"parcel\":17,\"reference\":\"p1\",\"tracking\":\"T1\"}");
  }

  @Test
  void aVoidThatIsPendingForWeeksHoldsUpNothingAndCountsOnlyOnceConfirmed() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "far"));
    rig.runResults();
    rig.repair(id, null);
    rig.answer(rig.next(), Outcome.pending(0));
    for (int day = 0; day < 35; day++) {
      for (Attempt poll : rig.after(Duration.ofDays(1))) {
        assertThat(poll.verb()).isEqualTo(Verb.LOOK_UP);
        rig.answer(poll, Outcome.pending(0));
      }
    }
    assertThat(rig.view(id).status()).isEqualTo(Status.PENDING);
    assertThat(rig.outbox.unanswered() + rig.outbox.awaitedResults()).isZero();
    assertThat(rig.verdicts).isEmpty();

    rig.answer(rig.after(Duration.ofDays(1)).getFirst(), DONE);
    assertThat(rig.view(id).status()).isEqualTo(Status.COMPENSATED);
    assertThat(rig.verdicts).extracting(Ruling.Verdict::choice).containsExactly(Ruling.Choice.UNDO);
  }

  @Test
  void correctionsWaitForTheFollowUpsAndMergeByRecipient() {
    EffectId one = rig.delivered(effect(MAIL, "ann", "a"));
    EffectId two = rig.delivered(effect(MAIL, "ann", "b"));
    EffectId other = rig.delivered(effect(MAIL, "bob", "c"));
    rig.repair++;
    rig.revise(one, effect(MAIL, "ann", "A"));
    rig.revise(other, effect(MAIL, "bob", "C"));
    assertThat(rig.soon()).isEmpty();
    rig.repair(two, null);
    List<Attempt> corrections = rig.soon();
    corrections.forEach(attempt -> rig.answer(attempt, DONE));

    assertThat(corrections)
        .map(attempt -> text(attempt.payload()))
        .containsExactly("a>A,b>null", "c>C");
    assertThat(rig.outbox.views().counts(1))
        .isEqualTo(Map.of("mail", Map.of(Status.COMPENSATED, 2L)));
    assertThat(rig.outbox.unanswered()).isZero();
  }

  @Test
  void aLaterRepairStartsFromWhatTheReceiverHoldsNow() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "12"));
    rig.repair(id, effect(MAIL, "ann", "10"));
    rig.answer(rig.next(), DONE);
    rig.repair(id, effect(MAIL, "ann", "11"));
    rig.repair(id, effect(MAIL, "ann", "9"));

    assertThat(text(rig.next().payload())).isEqualTo("10>9");
  }

  @Test
  void aMailToTheWrongPersonIsWithdrawnAndSentToTheRightOne() {
    EffectId id = rig.delivered(effect(MAIL, "ann", "12"));
    rig.repair(id, effect(MAIL, "bob", "12"));
    Attempt withdrawal = rig.next();
    rig.answer(withdrawal, DONE);

    assertThat(List.of(withdrawal, rig.next()))
        .map(attempt -> attempt.reference() + " " + text(attempt.payload()))
        .containsExactly("ann 12>null", "bob 12");
  }

  @Test
  void aReversalThatThrowsBlocksNoOther() {
    EffectId poison = rig.delivered(effect(CHARGE, "ann", "poison"));
    EffectId sound = rig.delivered(effect(CHARGE, "ann", "12"));
    rig.repair(poison, null);
    rig.revise(sound, null);

    assertThat(text(rig.next().payload())).isEqualTo("-12");
    assertThat(rig.view(poison).cause()).isEqualTo(Cause.COMPENSATION_THREW);
    assertThat(rig.view(poison).note()).contains("no opposite");
  }

  @Test
  void aRefusedVoidIsTriedAgainUnderANewKeyAndItsStatusDoesNotFall() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "far"));
    rig.repair(id, null);
    Attempt refused = rig.next();
    rig.answer(refused, Outcome.refused("Too early"));
    rig.resolve(Resolution.SEND, "", id);

    assertThat(rig.next().key()).isNotEqualTo(refused.key());
    assertThat(rig.view(id).status()).isEqualTo(Status.AWAITING_DECISION);
  }

  @Test
  void anEffectThatAPersonLeftIsAskedAboutAgainByALaterRepair() {
    EffectId id = rig.delivered(effect(FAX, "ann", "12"));
    rig.repair(id, effect(FAX, "ann", "10"));
    rig.soon();
    rig.resolve(Resolution.LEAVE, "", id);
    assertThat(rig.view(id).status()).isEqualTo(Status.KEPT);
    rig.repair(id, null);
    rig.soon();

    assertThat(rig.view(id).cause()).isEqualTo(Cause.NO_COMPENSATION);
    assertThat(rig.view(id).sent()).contains("12");
  }

  @Test
  void aLateFailureOpensALinkedEffectAndTheOldStatusStands() {
    EffectId id = rig.delivered(effect(CHARGE, "ann", "12"));
    rig.repair(id, null);
    Attempt refund = rig.next();
    rig.answer(refund, DONE);
    rig.resolve(Resolution.FAILED, "", id);
    EffectView linked = rig.parked().getFirst();
    assertThat(linked.linkedTo()).isEqualTo(id);
    assertThat(rig.view(id).status()).isEqualTo(Status.COMPENSATED);
    rig.resolve(Resolution.SEND, "", linked.id());
    Attempt again = rig.next();
    rig.answer(again, DONE);

    assertThat(again.key()).isNotEqualTo(refund.key());
    assertThat(again.amends()).isEqualTo(refund.amends());
    assertThat(again.payload()).isEqualTo(refund.payload());
    assertThat(rig.outbox.views().counts(1))
        .isEqualTo(Map.of("charge", Map.of(Status.COMPENSATED, 2L)));
  }

  @Test
  void twoActionsThatSwapTheirEffectsSendNothing() {
    EffectId one = rig.delivered(effect(CHARGE, "ann", "10"));
    EffectId two = rig.delivered(effect(CHARGE, "ann", "12"));
    rig.repair++;
    rig.revise(two, effect(CHARGE, "ann", "10"));
    assertThat(rig.soon()).isEmpty();
    rig.restart();
    rig.revise(one, effect(CHARGE, "ann", "12"));
    rig.finish();

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.outbox.views().counts(1))
        .isEqualTo(Map.of("charge", Map.of(Status.RE_EXECUTED, 2L)));
  }

  @Test
  void whatATwinDisplacesIsListedAndTakenBack() {
    EffectId changed = rig.delivered(effect(CHARGE, "ann", "10"));
    EffectId gone = rig.delivered(effect(CHARGE, "ann", "12"));
    rig.repair(changed, effect(CHARGE, "ann", "12"));
    rig.revise(gone, null);
    Attempt reversal = rig.next();
    rig.answer(reversal, DONE);

    assertThat(text(reversal.payload())).isEqualTo("-10");
    assertThat(reversal.amends()).containsExactly(changed.key("rig", 0));
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.outbox.views().listed(1, null, 9))
        .extracting(EffectView::status)
        .containsExactly(Status.RE_EXECUTED, Status.COMPENSATED, Status.UNDONE);
  }

  @Test
  void aTwinFromALaterRepairAnswersTheQuestionAboutARefusedVoid() {
    EffectId old = rig.delivered(effect(LABEL, "p1", "far"));
    rig.runResults();
    EffectId fresh = rig.request(null);
    rig.repair(old, null);
    rig.answer(rig.next(), Outcome.refused("Too late"));
    rig.repair(fresh, effect(LABEL, "p1", "far"));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).isEmpty();
    assertThat(rig.resultInputs).hasSize(2).containsOnly(rig.resultInputs.getFirst());
  }

  @Test
  void aWithheldRepairSendsNothingAndIsNotWaitedFor() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "far"));
    rig.runResults();
    rig.outbox.withhold(List.of(1L));
    rig.repair(id, null);
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.outbox.unanswered() + rig.outbox.awaitedResults()).isZero();

    rig.outbox.withhold(List.of());
    assertThat(rig.outbox.awaitedResults()).isOne();
    assertThat(rig.next().verb()).isEqualTo(Verb.VOID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoidThatIsUnderWayCountsForItsOwnRepairAlone(boolean inDoubt) {
    Run.Effect label = effect(LABEL, "p1", "far");
    EffectId id = rig.delivered(label);
    rig.runResults();
    rig.repair(id, null);
    Attempt voiding = rig.next();
    if (inDoubt) {
      rig.answer(voiding, Outcome.unknown("no answer"));
    }
    rig.outbox.withhold(List.of(2L));
    rig.repair(id, label);
    if (inDoubt) {
      rig.restart();
      rig.outbox.withhold(List.of(2L));
      voiding = rig.next();
    }
    rig.answer(voiding, Outcome.done(""));
    rig.repair(id, null);
    assertThat(rig.soon()).isEmpty();

    assertThat(rig.outbox.views().counts(1).get("label")).isEqualTo(Map.of(Status.COMPENSATED, 1L));
    assertThat(rig.outbox.views().counts(2).get("label")).isEqualTo(Map.of(Status.UNDONE, 1L));
  }

  @Test
  void nothingMovesForAChangeThatIsTakenBackBeforeItsNetting() {
    EffectId first = rig.delivered(effect(MAIL, "ann", "a"));
    EffectId second = rig.delivered(effect(MAIL, "bob", "b"));
    rig.outbox.withhold(List.of(1L));
    rig.repair(first, effect(MAIL, "cy", "c"));
    rig.revise(second, effect(MAIL, "ann", "a"));

    rig.repair(first, effect(MAIL, "ann", "a"));
    rig.revise(second, effect(MAIL, "bob", "b"));
    rig.outbox.withhold(List.of());

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.soon()).isEmpty();
  }

  @Test
  void aVoidThatHadNotLeftCountsForTheLaterRepairToo() {
    EffectId id = rig.delivered(effect(LABEL, "p1", "far"));
    rig.runResults();
    rig.repair(id, effect(LABEL, "p1", "near"));
    Attempt voiding = rig.next();
    rig.repair(id, null);
    rig.answer(voiding, Outcome.notSent("refused the connection", 0));
    rig.answer(rig.next(), Outcome.done(""));

    assertThat(rig.view(id).status()).isEqualTo(Status.COMPENSATED);
  }

  @Test
  void aForecastSaysWhatPublishingWouldDo() {
    EffectId sent = rig.delivered(effect(MAIL, "ann", "a"));
    EffectId faxed = rig.delivered(effect(FAX, "ann", "a"));
    EffectId queued = rig.request(effect(MAIL, "ann", "a"));
    EffectId none = rig.request(null);
    Run.Effect right = effect(MAIL, "ann", "b");
    assertThat(forecast(sent, null)).isEqualTo(new Tally.Outside(0, 0, 1, 0));
    assertThat(forecast(faxed, null)).isEqualTo(new Tally.Outside(0, 0, 0, 1));
    assertThat(forecast(queued, null)).isEqualTo(new Tally.Outside(1, 0, 0, 0));
    assertThat(forecast(queued, right)).isEqualTo(new Tally.Outside(0, 1, 0, 0));
    assertThat(forecast(none, right)).isEqualTo(new Tally.Outside(0, 1, 0, 0));
    rig.after(Duration.ofHours(2));
    assertThat(forecast(none, right)).isEqualTo(new Tally.Outside(0, 0, 0, 1));
  }

  private Tally.Outside forecast(EffectId id, Run.@Nullable Effect right) {
    Run.Effect before = rig.action(id).run().effects().stream().findFirst().orElse(null);
    return rig.outbox.forecast(rig.action(id), before, right, rig.now);
  }

  @Test
  void theResultOfAnEffectThatMovesWaitsWhileItsRepairIsWithheld() {
    EffectId giver = rig.delivered(effect(LABEL, "p1", "far"));
    rig.runResults();
    EffectId later = rig.request(null);
    rig.outbox.withhold(List.of(1L));
    rig.repair(giver, null);
    rig.revise(later, effect(LABEL, "p1", "far"));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.verdicts).isEmpty();
    assertThat(rig.resultsToRun).isEmpty();

    rig.outbox.withhold(List.of());
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.verdicts).hasSize(1);
    assertThat(rig.resultInputs.getLast()).contains("T0");
    assertThat(rig.resultsToRun).hasSize(1);
  }

  /** Each rig is the same cluster, restored to the same backup. */
  private static List<String> keysOfARepairTo(String amount) {
    var restored = new Rig();
    EffectId id = restored.delivered(effect(CHARGE, "ann", "41"));
    restored.repair(id, effect(CHARGE, "ann", amount));
    Attempt reversal = restored.next();
    restored.answer(reversal, DONE);
    return List.of(reversal.key(), restored.next().key());
  }

  @Test
  void afterARestoreTheSameRequestHasTheSameKey_andAnotherHasAnother() {
    List<String> forgotten = keysOfARepairTo("81");

    assertThat(keysOfARepairTo("81")).isEqualTo(forgotten);
    assertThat(keysOfARepairTo("11"))
        .startsWith(forgotten.getFirst())
        .doesNotContain(forgotten.getLast());
  }

  @Test
  void aPostingThatIsDeclaredVoidableIsNotPostedAgain() {
    var voidable = EffectKind.into(Rig.POST, "posting").voidable();
    rig.catalog = Rig.catalog(voidable);
    rig.restart();
    EffectId id = rig.delivered(effect(voidable, "ann", "99"));

    rig.repair(id, null);

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(id).cause()).isEqualTo(Cause.NO_COMPENSATION);
  }

  @Test
  void aCorrectionThatHasWaitedForHoursIsStillACorrection() {
    EffectId mail = rig.delivered(effect(MAIL, "ann", "1"));
    rig.outbox
        .holds()
        .reviewed(
            Review.Kind.DECISIONS,
            new Review(9, List.of(), Review.Extent.TOO_FAR, Map.of(), Map.of(), Map.of()));
    rig.repair(mail, null);
    rig.repair(mail, effect(MAIL, "ann", "2"));
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.after(Duration.ofHours(2))).isEmpty();

    rig.outbox.holds().release(rig.repair, false);

    assertThat(text(rig.next().payload())).isEqualTo("1>2");
  }
}
