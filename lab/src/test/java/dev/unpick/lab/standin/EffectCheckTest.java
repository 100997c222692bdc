package dev.unpick.lab.standin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.outbox.Cause;
import dev.unpick.core.outbox.EffectView;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt.Verb;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.oracle.Oracle;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Service;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each way to go wrong is planted once, to show that the check notices. */
class EffectCheckTest {
  private static final EffectId ID = EffectId.parse("1-5:it");
  private static final EffectId TWIN = EffectId.parse("1-4:it");
  private static final Catalog CATALOG =
      new Catalog()
          .add(
              Service.named("shop")
                  .effect(kind("label").voidable())
                  .effect(kind("charge").reversedBy(sent -> mail("-" + sent.body())))
                  .effect(
                      kind("mail")
                          .correctedBy(
                              all ->
                                  mail(
                                      all.getFirst().sent().body()
                                          + " is "
                                          + all.getFirst().right())))
                  .build(),
              1);
  private static final String CORRECTION = "12 is " + mail("10");

  private static EffectKind<Mail> kind(String name) {
    return EffectKind.through("out", name, Mail.class);
  }

  private static Mail mail(String body) {
    return new Mail("", body);
  }

  private static Received got(Verb verb, String kind, int operation, String body, int... amends) {
    return new Received(
        0,
        verb,
        kind,
        ID.key("c", operation),
        "ann",
        Json.write(mail(body)),
        Arrays.stream(amends).mapToObj(number -> ID.key("c", number)).toList());
  }

  private static Received sent(String kind, int operation, String body, int... amends) {
    return got(Verb.SEND, kind, operation, body, amends);
  }

  /** An effect that was first requested with one body, and had each next after a repair. */
  private static OutsideHistory history(String kind, String first, String... later) {
    var history = new OutsideHistory();
    for (String body : later) {
      history.replayed(new Oracle.Effect(ID, effect(kind, first), effect(kind, body)));
      history.endReplay();
    }
    return history;
  }

  private static Run.Effect effect(String kind, String body) {
    return new Run.Effect("it", kind, "ann", Json.write(mail(body)));
  }

  /** Duplicates, missing and wrong, when a repair has changed 12 to 10. */
  private static List<Long> errors(Received... log) {
    return errors(history(log[0].kind(), "12", "10"), log);
  }

  private static List<Long> errors(OutsideHistory history, Received... log) {
    return errors(history, new OpenQuestions(List.of(), Set.of()), log);
  }

  private static List<Long> errors(
      OutsideHistory history, OpenQuestions questions, Received... log) {
    var result = EffectCheck.of(CATALOG, history, List.of(log), questions);
    return List.of(result.duplicates(), result.missing(), result.wrong());
  }

  private static Received corrected(int operation, String from, @Nullable String to) {
    return sent("mail", operation, from + " is " + (to == null ? null : mail(to)), 0);
  }

  @Test
  void voids() {
    Received wrong = sent("label", 0, "12");
    Received voided = got(Verb.VOID, "label", 1, "12", 0);
    Received right = sent("label", 3, "10");
    assertThat(errors(wrong, voided, right)).containsExactly(0L, 0L, 0L);
    assertThat(errors(wrong)).containsExactly(0L, 0L, 1L);
    assertThat(errors(wrong, voided)).containsExactly(0L, 1L, 0L);
    assertThat(errors(wrong, right)).containsExactly(1L, 0L, 1L);
    assertThat(errors(right, right)).containsExactly(1L, 0L, 0L);
    assertThat(errors(wrong, voided, got(Verb.VOID, "label", 2, "12", 0), right))
        .containsExactly(1L, 0L, 0L);
  }

  @Test
  void reversals() {
    Received wrong = sent("charge", 0, "12");
    Received reversed = sent("charge", 1, "-12", 0);
    Received right = sent("charge", 3, "10");
    assertThat(errors(wrong, reversed, right)).containsExactly(0L, 0L, 0L);
    assertThat(errors(wrong, reversed, sent("charge", 2, "-12", 0), right))
        .containsExactly(1L, 0L, 0L);
    assertThat(errors(wrong, sent("charge", 1, "-2", 0))).containsExactly(0L, 0L, 2L);
  }

  @Test
  void corrections() {
    Received wrong = sent("mail", 0, "12\r\n");
    Received corrected = sent("mail", 1, CORRECTION, 0);
    assertThat(errors(wrong, corrected)).containsExactly(0L, 0L, 0L);
    assertThat(errors(wrong, corrected, sent("mail", 2, CORRECTION, 0)))
        .containsExactly(1L, 0L, 0L);
    assertThat(errors(wrong, sent("mail", 1, "12 is 11", 0))).containsExactly(0L, 0L, 2L);
  }

  @Test
  void aCorrectionSentTwiceIsADuplicateAlsoWhereOtherMailsToItsRecipientChanged() {
    var history = new OutsideHistory();
    history.replayed(new Oracle.Effect(ID, effect("mail", "12"), effect("mail", "10")));
    history.replayed(new Oracle.Effect(TWIN, null, effect("mail", "7")));
    history.endReplay();
    Received wrong = sent("mail", 0, "12");
    var other =
        new Received(
            0, Verb.SEND, "mail", TWIN.key("c", 0), "ann", Json.write(mail("7")), List.of());

    assertThat(errors(history, wrong, corrected(1, "12", "10"), other)).containsExactly(0L, 0L, 0L);
    assertThat(errors(history, wrong, corrected(1, "12", "10"), corrected(2, "12", "10"), other))
        .containsExactly(1L, 0L, 0L);
  }

  @Test
  void aReceiverMaySkipAStageButNotGoBack() {
    OutsideHistory history = history("mail", "12", "11", "9", "10");
    Received first = sent("mail", 0, "12");
    assertThat(errors(history, first, corrected(1, "12", "9"), corrected(2, "9", "10")))
        .containsExactly(0L, 0L, 0L);
    assertThat(
            errors(
                history,
                first,
                corrected(1, "12", "9"),
                corrected(2, "9", "11"),
                corrected(3, "11", "10")))
        .element(2)
        .isNotEqualTo(0L);
  }

  @Test
  void aFalseWithdrawalIsNotMadeGoodByAResend() {
    assertThat(errors(sent("mail", 0, "12"), corrected(1, "12", null), sent("mail", 2, "10")))
        .isNotEqualTo(List.of(0L, 0L, 0L));
    assertThat(
            errors(
                history("label", "10", "10"),
                sent("label", 0, "10"),
                got(Verb.VOID, "label", 1, "10", 0),
                sent("label", 2, "10")))
        .containsExactly(0L, 0L, 1L);
  }

  @Test
  void aWrongSendIsNotMadeGoodByAVoid() {
    assertThat(
            errors(
                sent("label", 0, "7"), got(Verb.VOID, "label", 1, "7", 0), sent("label", 2, "10")))
        .containsExactly(0L, 0L, 1L);
  }

  /** The effect has moved to another action, where it has this body. It was 12. */
  private static OutsideHistory moved(String kind, String body) {
    var history = new OutsideHistory();
    history.replayed(new Oracle.Effect(ID, effect(kind, "12"), null));
    history.replayed(new Oracle.Effect(TWIN, null, effect(kind, body)));
    history.endReplay();
    return history;
  }

  private static Received byTwin(Received same) {
    String key = same.key().replace(ID.token(), TWIN.token());
    return new Received(0, same.verb(), same.kind(), key, "ann", same.payload(), same.amends());
  }

  @Test
  void anEffectThatOnlyMovesIsNeitherVoidedNorSentAgain() {
    Received first = sent("label", 0, "12");
    Received voided = got(Verb.VOID, "label", 1, "12", 0);
    assertThat(errors(moved("label", "12"), first)).containsExactly(0L, 0L, 0L);
    assertThat(errors(moved("label", "12"), first, voided, byTwin(first)))
        .containsExactly(1L, 0L, 1L);
    assertThat(errors(moved("label", "12"))).containsExactly(0L, 1L, 0L);
  }

  @Test
  void anEffectThatMovesAndChangesIsTakenBackFirst() {
    Received first = sent("label", 0, "12");
    Received voided = byTwin(got(Verb.VOID, "label", 1, "12", 0));
    Received right = byTwin(sent("label", 2, "10"));
    assertThat(errors(moved("label", "10"), first, voided, right)).containsExactly(0L, 0L, 0L);
    assertThat(errors(moved("label", "10"), first, right, voided)).containsExactly(0L, 0L, 1L);
    assertThat(errors(moved("label", "10"), first)).containsExactly(0L, 1L, 1L);
    Received mail = sent("mail", 0, "12");
    assertThat(errors(moved("mail", "10"), mail, byTwin(corrected(1, "12", "10"))))
        .containsExactly(0L, 0L, 0L);
    assertThat(errors(moved("mail", "10"), mail, byTwin(corrected(1, "12", "11"))))
        .containsExactly(0L, 1L, 2L);
  }

  @Test
  void aPayloadThatIsRightAgainExcusesNoSendOnceWhatItReplacesIsTakenBack() {
    var history = new OutsideHistory();
    for (List<String> stage : List.of(List.of("y", "z"), List.of("y", "x"), List.of("w", "x"))) {
      history.replayed(
          new Oracle.Effect(ID, effect("label", "x"), effect("label", stage.getFirst())));
      history.replayed(
          new Oracle.Effect(TWIN, effect("label", "z"), effect("label", stage.getLast())));
      history.endReplay();
    }
    Received x = sent("label", 0, "x");
    Received z = sent("label", 1, "z");
    Received y = sent("label", 2, "y");
    Received w = sent("label", 3, "w");
    Received notZ = got(Verb.VOID, "label", 4, "z", 1);
    Received notY = got(Verb.VOID, "label", 5, "y", 2);
    assertThat(errors(history, x, z, y, notZ, notY, w)).containsExactly(0L, 0L, 0L);
    assertThat(errors(history, x, z, y, notZ, w, notY)).containsExactly(0L, 0L, 1L);
  }

  @Test
  void anEffectThatAPersonSettledMayBeWrongButNotDoubled() {
    Received wrong = sent("mail", 0, "12");
    var settled = new OpenQuestions(List.of(), Set.of(ID));
    assertThat(errors(new OutsideHistory(), settled, wrong)).containsExactly(0L, 0L, 0L);
    assertThat(errors(new OutsideHistory(), settled, wrong, wrong)).containsExactly(1L, 0L, 0L);
  }

  private static OpenQuestions asking(
      EffectId id, Cause cause, @Nullable String sent, String right) {
    return asking(id, cause, sent, right, null);
  }

  private static OpenQuestions asking(
      EffectId id, Cause cause, @Nullable String sent, String right, @Nullable String told) {
    var view =
        new EffectView(
            id,
            1,
            "label",
            "ann",
            Status.AWAITING_DECISION,
            sent == null ? null : Json.write(mail(sent)),
            Json.write(mail(right)),
            "",
            "",
            cause,
            List.of(),
            List.of(),
            null,
            told == null ? null : Json.write(mail(told)));
    return new OpenQuestions(List.of(view), Set.of());
  }

  @Test
  void aQuestionMustSayWhatTheReceiverHoldsAndWhatIsRight() {
    OutsideHistory history = history("label", "12", "10");
    Received wrong = sent("label", 0, "12");
    assertThat(errors(history, asking(ID, Cause.REFUSED, "12", "10"), wrong))
        .containsExactly(0L, 0L, 0L);
    assertThat(errors(history, asking(ID, Cause.REFUSED, null, "10"), wrong))
        .containsExactly(0L, 0L, 1L);
    assertThat(errors(history, asking(ID, Cause.REFUSED, "12", "11"), wrong))
        .containsExactly(0L, 0L, 1L);
    assertThat(errors(history, asking(ID, Cause.REFUSED, "12", "10"))).containsExactly(0L, 0L, 1L);
    assertThat(errors(history, asking(ID, Cause.OUTCOME_UNKNOWN, "12", "10")))
        .containsExactly(0L, 0L, 0L);
  }

  @Test
  void oneAboutACorrectionInDoubtExplainsOnlyThatCorrection() {
    OutsideHistory history = history("mail", "12", "11", "10");
    Received first = sent("mail", 0, "12");

    assertThat(
            errors(
                history,
                asking(ID, Cause.OUTCOME_UNKNOWN, "12", "10", "11"),
                first,
                corrected(1, "12", "11")))
        .containsExactly(0L, 0L, 0L);
    assertThat(
            errors(
                history,
                asking(ID, Cause.OUTCOME_UNKNOWN, "12", "10"),
                first,
                corrected(1, "12", "11")))
        .containsExactly(0L, 0L, 1L);
    assertThat(errors(history, asking(ID, Cause.OUTCOME_UNKNOWN, "11", "10"), first))
        .containsExactly(0L, 0L, 1L);
    assertThat(errors(moved("mail", "10"), asking(TWIN, Cause.OUTCOME_UNKNOWN, "11", "10"), first))
        .containsExactly(0L, 0L, 1L);
  }

  private static OutsideHistory afterALoss() {
    var history = new OutsideHistory();
    history.startOver();
    history.wasOnceRight(ID, effect("label", "12"));
    history.wasOnceRight(ID, effect("label", "10"));
    return history;
  }

  @Test
  void aLossExcusesNoSecondSendThatIsTakenBack() {
    assertThat(
            errors(
                afterALoss(),
                sent("label", 2, "10"),
                sent("label", 3, "10"),
                got(Verb.VOID, "label", 4, "10", 3)))
        .containsExactly(1L, 0L, 2L);
  }

  @Test
  void norANewEffectThatComesBeforeTheOldHasGone() {
    assertThat(
            errors(
                afterALoss(),
                sent("label", 0, "12"),
                sent("label", 2, "10"),
                got(Verb.VOID, "label", 1, "12", 0)))
        .containsExactly(0L, 0L, 1L);
  }

  @Test
  void aQuestionWhetherItWasSentExplainsNoPayloadThatItNeverHad() {
    assertThat(
            errors(afterALoss(), asking(ID, Cause.MAYBE_SENT, "12", "10"), sent("label", 0, "7")))
        .containsExactly(1L, 0L, 1L);
  }

  @Test
  void oneAboutAnUnknownHoldingExplainsEachFormThatItHad_andNoOther() {
    OutsideHistory history = history("label", "12", "11", "10");
    OpenQuestions asked = asking(ID, Cause.HOLDING_UNKNOWN, null, "10");

    assertThat(errors(history, asked, sent("label", 0, "12"))).containsExactly(0L, 0L, 0L);
    assertThat(errors(history, asked, sent("label", 0, "7"))).containsExactly(0L, 0L, 2L);
    assertThat(errors(history, asking(ID, Cause.MAYBE_SENT, null, "10"), sent("label", 0, "12")))
        .containsExactly(0L, 0L, 1L);
  }

  @Test
  void aQuestionExcusesNoStepThatWasNeverRight() {
    OpenQuestions asked = asking(ID, Cause.REFUSED, "7", "10");
    assertThat(errors(history("label", "12", "10"), asked, sent("label", 0, "7")))
        .containsExactly(0L, 0L, 1L);
  }

  @Test
  void aQuestionAboutAnEffectThatMovedExplainsOnlyThePayloadsThatItShows() {
    Received first = sent("label", 0, "12");
    assertThat(errors(moved("label", "10"), asking(TWIN, Cause.REFUSED, "12", "10"), first))
        .containsExactly(0L, 0L, 0L);
    assertThat(errors(moved("label", "10"), asking(TWIN, Cause.LATE, null, "10"), first))
        .containsExactly(0L, 0L, 1L);
  }
}
