package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.FAX;
import static dev.unpick.core.outbox.Rig.LABEL;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.POSTING;
import static dev.unpick.core.outbox.Rig.SMS;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Attempt.Verb;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Getting one request to its receiver at most once, and knowing whether it arrived. */
class DeliveryTest {
  private static final Outcome DONE = Outcome.done("");
  private static final Outcome LOST = Outcome.unknown("The line went dead");
  private static final Outcome DOWN = Outcome.notSent("Connection refused", 0);

  private final Rig rig = new Rig();

  @Test
  void anEffectThatGoesOutAtOnceLeavesNothingStored() {
    rig.delivered(effect(MAIL, "ann", "hello"));

    assertThat(rig.store.scan(OutboxStore.ENTRIES, new byte[0], null, 9)).isEmpty();
    assertThat(rig.outbox.pin()).isEqualTo(Position.END);
    assertThat(rig.soon()).isEmpty();
  }

  @Test
  void mailThatCertainlyDidNotLeaveIsSentAgain() {
    rig.request(effect(MAIL, "ann", "hello"));
    Attempt first = rig.next();
    rig.answer(first, DOWN);

    assertThat(rig.next().key()).isEqualTo(first.key());
  }

  @Test
  void mailInFlightWhenTheLeaderDiesGoesToAPersonUntilItsReportArrives() {
    rig.request(effect(MAIL, "ann", "hello"));
    Attempt first = rig.next();
    rig.restart();

    assertThat(rig.after(Duration.ofDays(1))).isEmpty();
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.OUTCOME_UNKNOWN);
    rig.answer(first, DONE);
    assertThat(rig.parked()).isEmpty();
    assertThat(rig.soon()).isEmpty();
  }

  @Test
  void aLateReportThatNothingLeftClearsTheDoubtOnlyOnce() {
    rig.request(effect(MAIL, "ann", "hello"));
    Attempt first = rig.next();
    rig.restart();
    rig.soon();
    rig.answer(first, DOWN);
    rig.answer(rig.next(), LOST);
    rig.answer(first, DOWN);

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).hasSize(1);
  }

  @Test
  void anAttemptThatNeverReportsEndsAsUnknown() {
    rig.request(effect(MAIL, "ann", "hello"));
    rig.next();

    assertThat(rig.after(Duration.ofMinutes(2))).isEmpty();
    assertThat(rig.parked()).hasSize(1);
  }

  @Test
  void anAnswerToAnOldQuestionDoesNotSendAMailAgain() {
    rig.request(effect(MAIL, "ann", "hello"));
    rig.answer(rig.next(), LOST);
    EffectView shownToBoth = rig.parked().getFirst();
    assertThat(rig.resolve(Resolution.SEND, shownToBoth)).isInstanceOf(Reply.Accepted.class);
    rig.answer(rig.next(), LOST);

    assertThat(rig.resolve(Resolution.SEND, shownToBoth))
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.problem()).isEqualTo(Problem.CONFLICT));
    assertThat(rig.after(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void aWordThatNamesNoQuestionAnswersOnlyTheFirst() {
    EffectId id = rig.request(effect(MAIL, "ann", "hello"));
    rig.answer(rig.next(), LOST);
    assertThat(rig.resolve(Resolution.SEND, "", id)).isInstanceOf(Reply.Accepted.class);
    rig.answer(rig.next(), LOST);

    assertThat(rig.resolve(Resolution.SEND, "", id)).isInstanceOf(Reply.Refused.class);
    assertThat(rig.after(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void aRetryThatAFastClockScheduledIsNeitherLateNorEarly() {
    rig.request(effect(MAIL, "ann", "hello"));
    rig.answer(rig.next(), Outcome.notSent("Too many requests", 90_000_000));
    rig.now -= Duration.ofDays(40).toNanos() / 1000;
    rig.restart();

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.after(Duration.ofSeconds(89))).isEmpty();
    assertThat(rig.next().notAfterMicros()).isBetween(rig.now, rig.now + 10_000_000);
  }

  @Test
  void aKeyThatAFastClockFirstSentIsNotRepeatedPastItsLifetime() {
    rig.request(effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), LOST);
    rig.now -= Duration.ofHours(2).toNanos() / 1000;
    rig.restart();
    rig.soon();

    assertThat(rig.after(Duration.ofHours(2).plusMinutes(1))).isEmpty();
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aKeyIsNotRepeatedAfterAnOutageThatEndsUnderAClockThatIsBehind() {
    rig.request(effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), LOST);
    // The outage may have taken a second or a week: this clock cannot say.
    rig.now -= Duration.ofDays(1).toNanos() / 1000;
    rig.restart();

    assertThat(rig.after(Duration.ofMinutes(1))).isEmpty();
    assertThat(rig.after(Duration.ofMinutes(1))).isEmpty();
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aKeyIsRepeatedWithinItsLifetimeAndNeverAfter() {
    rig.request(effect(CHARGE, "ann", "10"));
    Attempt first = rig.next();
    long expiry = rig.now + Duration.ofMinutes(20).toNanos() / 1000;
    rig.answer(first, LOST);
    var repeats = new ArrayList<Attempt>();
    for (int minute = 0; minute < 60; minute++) {
      for (Attempt repeat : rig.after(Duration.ofMinutes(1))) {
        repeats.add(repeat);
        // Doubt is sticky: these certain failures say nothing about the first attempt.
        rig.answer(repeat, DOWN);
      }
    }

    assertThat(repeats)
        .hasSizeGreaterThan(5)
        .allMatch(repeat -> repeat.key().equals(first.key()))
        .allMatch(repeat -> repeat.notAfterMicros() + Attempt.MAX_DURATION_MICROS <= expiry);
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aLookUpThatFindsNothingNeverLicensesAResend() {
    rig.request(effect(FAX, "ann", "hello"));
    rig.answer(rig.next(), LOST);
    var verbs = new ArrayList<Verb>();
    while (rig.parked().isEmpty()) {
      for (Attempt attempt : rig.after(Duration.ofMinutes(1))) {
        verbs.add(attempt.verb());
        rig.answer(attempt, Outcome.notFound());
      }
    }

    assertThat(verbs).containsOnly(Verb.LOOK_UP);
  }

  @Test
  void aRefusedRepeatSaysNothingAboutTheAttemptWhoseAnswerWasLost() {
    EffectId id = rig.request(effect(CHARGE, "ann", "10"));
    Attempt first = rig.next();
    rig.answer(first, LOST);
    rig.answer(rig.next(), Outcome.refused("HTTP 400"));
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.OUTCOME_UNKNOWN);

    rig.resolve(Resolution.SEND, "", id);
    assertThat(rig.next().key()).isEqualTo(first.key());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEffectInDoubtIsNotDroppedAsUnsentAfterARefusedLookUp(boolean wasPendingInBetween) {
    EffectId id = rig.request(effect(LABEL, "p1", "far"));
    Attempt booking = rig.next();
    rig.answer(booking, LOST);
    if (wasPendingInBetween) {
      rig.answer(rig.next(), Outcome.pending(0));
    }
    rig.answer(rig.next(), Outcome.refused("HTTP 422"));
    rig.repair(id, null);
    rig.soon();
    assertThat(rig.view(id).status()).isEqualTo(Status.AWAITING_DECISION);

    rig.resolve(Resolution.HAPPENED, rig.view(id));
    assertThat(rig.next().amends()).containsExactly(booking.key());
  }

  @Test
  void aRequestThatIsPendingIsRefusedByItsLookUpButNotByARepeat() {
    rig.request(effect(LABEL, "p1", "far"));
    rig.request(effect(CHARGE, "ann", "10"));
    rig.soon().forEach(attempt -> rig.answer(attempt, Outcome.pending(0)));
    rig.soon().forEach(attempt -> rig.answer(attempt, Outcome.refused("no")));

    assertThat(rig.parked())
        .extracting(EffectView::cause)
        .containsExactly(Cause.REFUSED, Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aHandlersRecordedRefusalEndsTheDoubt() {
    rig.request(effect(POSTING, "", "10"));
    rig.answer(rig.next(), LOST);
    rig.answer(rig.next(), Outcome.refused("The account is closed"));

    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void effectsThatKeepFailingHoldUpNoOther(boolean theyHang) {
    EffectId repaired = rig.delivered(effect(CHARGE, "good-repair", "10"));
    IntStream.range(0, theyHang ? 3000 : 20_000)
        .forEach(n -> rig.request(effect(CHARGE, "bad", "10")));
    for (int tick = 0; tick < 1000; tick++) {
      rig.after(Duration.ofMillis(20)).forEach(attempt -> rig.answer(attempt, LOST));
    }
    if (theyHang) {
      rig.soon();
    }
    rig.request(effect(CHARGE, "good-live", "10"));
    rig.request(effect(CHARGE, "good-at-the-second-try", "10"));
    rig.repair(repaired, null);
    var tried = new HashSet<String>();
    var arrived = new HashSet<String>();
    for (int tick = 0; tick < 50; tick++) {
      for (Attempt attempt : rig.after(Duration.ofMillis(20))) {
        String reference = attempt.reference();
        boolean fails =
            reference.equals("bad") || (reference.endsWith("try") && tried.add(reference));
        rig.answer(attempt, fails ? LOST : DONE);
        if (!fails) {
          arrived.add(reference);
        }
      }
    }

    assertThat(arrived).containsOnly("good-live", "good-repair", "good-at-the-second-try");
  }

  @Test
  void effectsThatKeepFailingTakeTurns() {
    IntStream.range(0, 1000).forEach(n -> rig.request(effect(CHARGE, "n" + n, "10")));
    var tried = new HashSet<String>();
    for (int tick = 0; tick < 1000; tick++) {
      if (tick == 700) {
        tried.clear();
      }
      for (Attempt attempt : rig.after(Duration.ofMillis(50))) {
        tried.add(attempt.reference());
        rig.answer(attempt, DOWN);
      }
    }

    assertThat(tried).hasSize(1000);
  }

  @Test
  void attemptsAtManySilentReceiversStayWithinTheLeadersMemory_andEachReceiverGetsSome() {
    rig.memory = 2 << 20;
    rig.catalog = Rig.catalog(64, CHARGE, Rig.POSTING);
    rig.restart();
    String text = "x".repeat(5000);
    IntStream.range(0, 1500).forEach(n -> rig.request(effect(Rig.POSTING, "n" + n, n + text)));
    rig.request(effect(CHARGE, "ann", "10"));
    List<Attempt> flying = rig.soon();

    assertThat(flying.stream().mapToLong(it -> it.payload().length()).sum()).isLessThan(3 << 20);
    assertThat(flying.stream().map(Attempt::target).distinct()).hasSize(64 + 1);
    int delivered = 0;
    for (; !flying.isEmpty(); flying = rig.soon()) {
      flying.forEach(attempt -> rig.answer(attempt, DONE));
      delivered += flying.size();
    }
    assertThat(delivered).isEqualTo(1501);
  }

  @Test
  void hoursInTheNodesOwnQueueAreNoFailureOfTheReceiver() {
    rig.request(effect(MAIL, "ann", "hello"));
    for (int minute = 0; minute < 180; minute++) {
      rig.after(Duration.ofMinutes(1)).forEach(it -> rig.answer(it, Outcome.notStarted()));
    }
    Attempt first = rig.next();
    rig.answer(first, DOWN);

    assertThat(first.turn()).isEqualTo(Attempt.Turn.LIVE);
    assertThat(rig.soon()).extracting(Attempt::turn).containsExactly(Attempt.Turn.RETRY);
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aReceiverThatStaysDownIsGivenUpOnAndAPersonCanTryAgain() {
    EffectId id = rig.request(effect(MAIL, "ann", "hello"));
    for (int minute = 0; minute < 90; minute++) {
      rig.after(Duration.ofMinutes(1)).forEach(attempt -> rig.answer(attempt, DOWN));
    }
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.UNREACHABLE);

    assertThat(rig.resolve(Resolution.SEND, "k", id)).isEqualTo(new Reply.Accepted());
    rig.answer(rig.next(), LOST);
    assertThat(rig.resolve(Resolution.SEND, "k", id)).isEqualTo(new Reply.Accepted());
    assertThat(rig.soon()).as("the same order given twice sends once").isEmpty();
    assertThat(rig.parked().getFirst().decisions())
        .extracting(EffectView.Decision::principal)
        .containsExactly("olga");
  }

  @Test
  void aResolutionThatDoesNotFitOneEffectChangesNone() {
    EffectId doubtful = rig.request(effect(MAIL, "ann", "hello"));
    rig.answer(rig.next(), LOST);
    EffectId queued = rig.request(effect(MAIL, "bob", "hello"));

    assertThat(rig.resolve(Resolution.LEAVE, "", doubtful, queued))
        .isInstanceOfSatisfying(
            Reply.Refused.class, no -> assertThat(no.problem()).isEqualTo(Problem.CONFLICT));
    assertThat(rig.parked()).hasSize(1);
  }

  @Test
  void retryAfterPausesItsKindAndNoOther() {
    rig.request(effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), Outcome.notSent("429", 30_000_000));
    rig.request(effect(CHARGE, "bob", "10"));
    rig.request(effect(MAIL, "bob", "hello"));

    assertThat(rig.after(Duration.ofSeconds(29))).extracting(Attempt::kind).containsExactly("mail");
    assertThat(rig.after(Duration.ofSeconds(2))).hasSize(2);
  }

  @Test
  void aRateLimitHoldsAndServesLiveEffectsFirst() {
    List<EffectId> old =
        IntStream.range(0, 30).mapToObj(n -> rig.delivered(effect(SMS, "n" + n, "old"))).toList();
    rig.soon();
    rig.repair++;
    old.forEach(id -> rig.revise(id, null));
    rig.finish();
    IntStream.range(0, 4).forEach(n -> rig.request(effect(SMS, "live", "new")));
    var verbs = new ArrayList<Verb>();
    for (int tick = 0; tick < 490; tick++) {
      rig.after(Duration.ofMillis(10)).forEach(attempt -> verbs.add(attempt.verb()));
    }

    assertThat(verbs).hasSize(10);
    assertThat(verbs.subList(0, 4)).containsOnly(Verb.SEND);
    assertThat(verbs.subList(4, 10)).containsOnly(Verb.VOID);
  }

  @Test
  void aCrashPutsOnlyAWindowOfMailInDoubtAndTheRestStillGoes() {
    IntStream.range(0, 200).forEach(n -> rig.request(effect(MAIL, "n" + n, "hello")));
    assertThat(rig.soon()).hasSize(32);
    rig.restart();
    var keys = new HashSet<String>();
    for (int round = 0; round < 10; round++) {
      for (Attempt attempt : rig.soon()) {
        keys.add(attempt.key());
        rig.answer(attempt, DONE);
      }
    }

    assertThat(rig.outbox.views().awaitingDecisionCount()).isEqualTo(32);
    assertThat(keys).hasSize(168);
  }

  @Test
  void theNextPumpIsDueOnceHalfAWindowHasLanded_whileThereIsABacklog() {
    IntStream.range(0, 50).forEach(n -> rig.request(effect(MAIL, "n" + n, "hello")));
    List<Attempt> first = rig.soon();
    first.subList(0, 19).forEach(attempt -> rig.answer(attempt, DONE));
    assertThat(rig.outbox.awaitsRoom()).isTrue();
    assertThat(rig.outbox.isPumpDue()).isFalse();

    rig.answer(first.get(19), DONE);
    assertThat(rig.outbox.isPumpDue()).isTrue();

    assertThat(rig.soon()).hasSize(18);
    assertThat(rig.outbox.awaitsRoom()).isFalse();
    assertThat(rig.outbox.isPumpDue()).isFalse();
  }

  @Test
  void noPumpIsDueForABacklogThatWaitsForItsRateLimit() {
    IntStream.range(0, 50).forEach(n -> rig.request(effect(SMS, "n" + n, "hello")));
    rig.soon().forEach(attempt -> rig.answer(attempt, DONE));

    assertThat(rig.outbox.awaitsRoom()).isFalse();
    assertThat(rig.outbox.isPumpDue()).isFalse();
  }

  @Test
  void aSilentPartitionOfTheLedgerHoldsUpOnlyItsOwnPostings() {
    IntStream.range(0, 2100).forEach(n -> rig.request(effect(POSTING, "", "account-1")));
    IntStream.range(0, 10).forEach(n -> rig.soon());
    rig.request(effect(POSTING, "", "account-4"));

    assertThat(text(rig.next().payload())).isEqualTo("account-4");
  }

  @Test
  void anEffectWhoseKindIsGoneWaitsForAPerson() {
    rig.request(effect(FAX, "ann", "hello"));
    rig.catalog = Rig.catalog(MAIL);
    rig.restart();

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.KIND_MISSING);
  }

  @Test
  void expiryKeepsWhatIsOpen() {
    rig.delivered(effect(LABEL, "p1", "old"));
    EffectId open = rig.request(effect(MAIL, "ann", "hello"));
    rig.answer(rig.next(), LOST);
    rig.outbox.expire(rig.now + 1);
    rig.commit();
    rig.restart();

    assertThat(rig.outbox.pin()).isEqualTo(open.action().position());
    assertThat(rig.store.scan(OutboxStore.ENTRIES, new byte[0], null, 9)).hasSize(1);
    assertThat(rig.parked()).extracting(EffectView::id).containsExactly(open);
  }

  @Test
  void aPostingThatAnEarlierReleaseSavedPastTheLimitsStillLeaves() {
    String payload =
        "{\"text\":\"ann\",\"rate\":%s,\"parts\":%s}"
            .formatted("7".repeat(121), "[".repeat(999) + "]".repeat(999));
    rig.request(new Run.Effect("it", Rig.POSTING.name(), "ann", payload));

    assertThat(rig.next().payload()).isEqualTo(payload);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldLeadersWordThatItNeverSentCountsWhileTheKeyIsLookedUp(boolean lookUpIsInFlight) {
    rig.request(effect(FAX, "ann", "hello"));
    Attempt first = rig.next();
    rig.restart();
    rig.soon();
    Attempt lookUp = rig.next();
    if (!lookUpIsInFlight) {
      rig.answer(lookUp, Outcome.notFound());
    }

    rig.answer(first, Outcome.notSent("The node was stopping", 0));
    rig.answer(lookUp, Outcome.notFound());

    assertThat(rig.next().verb()).isEqualTo(Verb.SEND);
  }

  @Test
  void aRefusalThatComesLateEndsTheDoubt() {
    rig.request(effect(MAIL, "ann", "hello"));
    Attempt first = rig.next();
    rig.restart();
    rig.soon();

    rig.answer(first, Outcome.refused("550 No such user"));

    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.REFUSED);
  }

  @Test
  void aMemberOfAnAnswerThatIsPastTheLimitsIsNotTaken() {
    rig.request(effect(LABEL, "p1", "far"));
    rig.answer(
        rig.next(), Outcome.done("{\"tracking\":" + "[".repeat(1098) + "]".repeat(1098) + "}"));

    assertThat(rig.resultInputs).singleElement().asString().doesNotContain("tracking");
  }

  @Test
  void anAnswerThatBreaksOffIsAskedForAgainOnlyIfAResultNeedsIt() {
    rig.request(effect(CHARGE, "ann", "10"));
    rig.answer(rig.next(), Outcome.cutShort());
    rig.request(effect(LABEL, "p1", "far"));
    rig.answer(rig.next(), Outcome.cutShort());

    rig.answer(rig.next(), Outcome.done("{\"tracking\":\"T7\"}"));

    assertThat(rig.resultInputs).singleElement().asString().contains("T7");
  }

  @Test
  void anAnswerWaitsForTheCopyOfTheReleaseThatSentItsEffect() {
    rig.request(effect(LABEL, "p1", "far"));
    Attempt sent = rig.next();
    rig.keepsFirstRelease = false;
    rig.deploy(Rig.catalog(Rig.MAIL));

    rig.answer(sent, Outcome.done("{\"tracking\":\"T0\"}"));
    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.KIND_MISSING);
    rig.keepsFirstRelease = true;
    rig.restart();
    rig.soon();

    assertThat(rig.resultInputs).singleElement().asString().contains("T0");
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aRefundInDoubtIsNotCalledImpossibleJustAsItsCodeComesBack() {
    rig.repair(rig.delivered(effect(CHARGE, "ann", "9")), null);
    Attempt refund = rig.next();
    rig.keepsFirstRelease = false;
    rig.deploy(Rig.catalog(MAIL));
    rig.answer(refund, LOST);

    rig.keepsFirstRelease = true;

    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.KIND_MISSING);
  }
}
