package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.LABEL;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.holdings;
import static dev.unpick.core.outbox.Rig.text;
import static dev.unpick.model.api.Holdings.Others.EMPTY;
import static dev.unpick.model.api.Holdings.Others.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.NullNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a loss, one word about a kind says what its receiver holds, for all repairs to come. */
class StatementsTest {
  private static final Run.Effect NINE = effect(CHARGE, "ann", "9");
  private static final Run.Effect FIVE = effect(CHARGE, "ann", "5");

  private final Rig rig = new Rig();
  private final EffectId charge = rig.delivered(NINE);
  private final String lostKey = charge.key("lost", 2);

  private void assertAsked(EffectId... ids) {
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).extracting(EffectView::id).containsExactly(ids);
  }

  private List<String> sentTexts() {
    return rig.soon().stream().map(it -> text(it.payload())).toList();
  }

  @Test
  void oneThatSaysBothThatAChargeStandsAndThatNothingDoesIsRefused() {
    rig.resume();
    rig.repair(charge, null);
    var both =
        new ArrayList<>(Json.read(holdings(Map.of(lostKey, NINE), null), Holdings.class).held());
    both.add(new Holdings.Item(null, "ann", NullNode.getInstance(), null, null));

    assertThat(rig.state(CHARGE, Json.write(new Holdings(both, UNCHANGED))))
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.detail()).contains("nothing stands"));
    assertAsked(charge);
  }

  @ParameterizedTest
  @CsvSource({
    "000123, 123",
    "000123, 123.0",
    "1001, 1001.0",
    "12.10, 12.1",
    "4000123412341237, 4000123412341230",
    "4000123412341237, 4000123412341240",
    "A-777, =\"A-777\"",
    "SEP-1, 1-Sep",
    "SEP-1, 01. Sep",
    "OCT-4, 04.Okt",
    "SEP-1, 2027-09-01 00:00:00",
    "MARCH1, 3/1/2027",
    "3-4, 04-Mar",
    "2026-11, Nov-26",
    "2027-01-10, 1/10/27",
    "SEP-1, 46631",
    "SEP-1, 45169",
    "2027-09-01, 46631.0",
    "2026-11, 46327",
    "2027-09-01 12:30, 46631.5208333333",
    "12:30, 0.520833333"
  })
  void aReferenceThatASpreadsheetMayHaveRespeltIsAskedAbout(String real, String listed) {
    EffectId respelt = rig.delivered(effect(CHARGE, real, "3"));
    rig.resume();
    var nothing = new Holdings.Item(null, listed, NullNode.getInstance(), null, null);
    rig.state(CHARGE, Json.write(new Holdings(List.of(nothing), UNCHANGED)));

    rig.repair(respelt, null);
    assertAsked(respelt);

    rig.repair(charge, null);
    assertThat(sentTexts()).containsExactly("-9");
  }

  @Test
  void aLineIsNotBelievedIfItMayBeAnotherReferenceRespelt() {
    EffectId first = rig.delivered(effect(CHARGE, "1001.1", "3"));
    rig.delivered(effect(CHARGE, "1001.10", "4"));
    rig.resume();
    var nothing = new Holdings.Item(null, "1001.1", NullNode.getInstance(), null, null);
    rig.state(CHARGE, Json.write(new Holdings(List.of(nothing), UNCHANGED)));

    rig.repair(first, null);

    KnownBug.stillBreaks(() -> assertAsked(first)); // N6008
  }

  @Test
  void itAnswersWhatIsAskedAndWhatWouldBe() {
    EffectId other = rig.delivered(effect(CHARGE, "bob", "3"));
    rig.resume();
    rig.repair(charge, null);
    assertAsked(charge);

    rig.state(CHARGE, holdings(Map.of(), UNCHANGED));
    rig.restart();
    rig.repair(other, null);

    assertThat(sentTexts()).containsExactlyInAnyOrder("-9", "-3");
  }

  @Test
  void aChangeBackIsNotUndoneWhileTheReceiverMayHoldWhatALostRepairSent() {
    rig.resume();
    rig.outbox.withhold(List.of(1L));
    rig.repair(charge, FIVE);
    rig.repair(charge, NINE);
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.outbox.views().counts(2).get(CHARGE.name())).doesNotContainKey(Status.UNDONE);

    rig.outbox.withhold(List.of());
    rig.state(CHARGE, holdings(Map.of(lostKey, FIVE), UNCHANGED));

    assertThat(sentTexts()).containsExactly("-5");
  }

  @Test
  void aLateCopyDoesNotReplaceItsCorrection() {
    rig.resume();
    var author = new Control.Author("olga", "Their export", "first");
    var wrong =
        new OutboxCommand.State(author, CHARGE.name(), holdings(Map.of(lostKey, FIVE), UNCHANGED));
    rig.outbox.submit(wrong, rig.now);
    rig.state(CHARGE, holdings(Map.of(lostKey, NINE), UNCHANGED));
    rig.restart();

    assertThat(rig.outbox.submit(wrong, rig.now)).isEqualTo(new Reply.Accepted());
    rig.repair(charge, null);

    assertThat(sentTexts()).containsExactly("-9");
  }

  @Test
  void aReferenceThatItDoesNotCoverIsStillAskedAbout() {
    rig.resume();
    rig.state(CHARGE, holdings(Map.of(lostKey, effect(CHARGE, "bob", "5")), null));
    rig.state(LABEL, holdings(Map.of(), UNCHANGED));

    rig.repair(charge, null);

    assertAsked(charge);
  }

  @Test
  void whatALostRepairHasSentIsTakenBackUnderItsKey_andAPlanForeseesThat() {
    rig.resume();
    assertThat(rig.outbox.forecast(rig.action(charge), NINE, FIVE, rig.now))
        .isEqualTo(new Tally.Outside(0, 0, 0, 1));
    rig.state(CHARGE, holdings(Map.of(lostKey, FIVE), UNCHANGED));
    assertThat(rig.outbox.forecast(rig.action(charge), NINE, FIVE, rig.now))
        .isEqualTo(new Tally.Outside(1, 0, 0, 0));

    rig.repair(charge, null);

    Attempt refund = rig.next();
    assertThat(text(refund.payload())).isEqualTo("-5");
    assertThat(refund.amends()).containsExactly(lostKey);
  }

  @Test
  void alsoIfItWentToAnotherReference() {
    rig.resume();
    rig.state(CHARGE, holdings(Map.of(lostKey, effect(CHARGE, "bob", "5")), EMPTY));

    rig.repair(charge, null);

    assertThat(rig.next().reference()).isEqualTo("bob");
  }

  @Test
  void effectsThatShareAReferenceAreToldApartByTheirKeys() {
    EffectId twin = rig.delivered(NINE);
    rig.resume();
    rig.state(CHARGE, holdings(Map.of(twin.key("rig", 0), NINE), EMPTY));

    rig.repair(charge, null);
    rig.repair(twin, null);

    assertThat(rig.next().effect()).isEqualTo(twin);
  }

  @Test
  void aLogOfRequestsIsNotTakenForWhatStands() {
    rig.resume();
    Run.Effect refund = effect(CHARGE, "ann", "-9");
    rig.state(CHARGE, holdings(Map.of(charge.key("rig", 0), NINE, lostKey, refund), EMPTY));

    rig.repair(charge, null);

    assertAsked(charge);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", \"payload\": {\"text\": \"9\"}"})
  void aLineWithNoKeyOnlySaysThatItsReferenceHasChanged(String rest) {
    rig.resume();
    rig.state(CHARGE, "{\"held\": [{\"reference\": \"ann\"" + rest + "}], \"others\": \"empty\"}");

    rig.repair(charge, null);

    assertAsked(charge);
  }

  @Test
  void soDoesAnyLineAboutAMessage() {
    EffectId told = rig.delivered(effect(MAIL, "ann", "9"));
    EffectId untold = rig.delivered(effect(MAIL, "bob", "9"));
    rig.resume();
    rig.state(MAIL, holdings(Map.of(told.key("lost", 1), effect(MAIL, "ann", "9>5")), UNCHANGED));

    rig.repair(told, null);
    rig.repair(untold, null);

    assertThat(rig.next().reference()).isEqualTo("bob");
    assertThat(rig.parked()).extracting(EffectView::id).containsExactly(told);
  }

  @Test
  void itDoesNotDenyWhatHasLeftSinceItWasMade() {
    EffectId open = rig.request(effect(CHARGE, "bob", "3"));
    rig.resume();
    rig.state(CHARGE, holdings(Map.of(), EMPTY));
    rig.answer(rig.next(), Outcome.done(""));

    rig.repair(open, null);

    assertAsked(open);
  }

  @Test
  void theNextLossEndsIt_andWhatItHadSettled() {
    EffectId other = rig.delivered(effect(CHARGE, "bob", "3"));
    rig.resume();
    rig.state(CHARGE, holdings(Map.of(lostKey, FIVE), UNCHANGED));
    rig.repair(charge, FIVE);
    assertAsked();

    rig.resume();
    rig.repair(charge, null);
    rig.repair(other, null);

    assertAsked(charge, other);
  }

  @Test
  void aBookingThatWasMadeAgainGivesItsResultTheNewAnswer() {
    EffectId label = rig.request(effect(LABEL, "ann", "9"));
    rig.answer(rig.next(), Outcome.done("{\"tracking\": \"first\"}"));
    rig.runResults();
    rig.resume();
    rig.state(
        LABEL,
        """
        {"held": [{"reference": "ann", "payload": {"text": "5"}, "key": "%s",
                   "answer": {"tracking": "second"}}]}\
        """
            .formatted(label.key("lost", 2)));

    rig.repair(label, effect(LABEL, "ann", "5"));

    assertAsked();
    assertThat(rig.verdicts).singleElement().asString().contains("second");
  }

  @Test
  void allThatAPersonFindsOfOneEffectIsTakenBack_butWhatIsRight() {
    rig.resume();
    rig.repair(charge, FIVE);
    rig.soon();

    String both = holdings(Map.of(charge.key("rig", 0), NINE, lostKey, FIVE), null);
    rig.resolve(Resolution.HOLDS, rig.parked().getFirst(), both);

    Attempt refund = rig.next();
    assertThat(refund.amends()).containsExactly(charge.key("rig", 0));
    rig.answer(refund, Outcome.done(""));
    assertAsked();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"held\": []}",
        "{\"others\": \"empty\"}",
        "{\"held\": [], \"others\": \"whatever\"}",
        "{\"held\": [null], \"others\": \"empty\"}",
        "{\"held\": [{\"payload\": null}], \"others\": \"empty\"}",
        "{\"held\": [{\"reference\": \"ann\", \"payload\": 9}], \"others\": \"empty\"}",
        "{\"held\": [{\"reference\": \"ann\", \"payload\": {\"txt\": \"9\"}}], \"others\":"
            + " \"empty\"}",
        "{\"held\": [{\"reference\": \"ann\", \"key\": \"../x\"}], \"others\": \"empty\"}",
      })
  void oneThatIsBadIsRefusedWhole(String input) {
    rig.resume();

    assertThat(rig.state(CHARGE, input))
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.problem()).isEqualTo(Problem.BAD_REQUEST));

    rig.repair(charge, null);
    assertAsked(charge);
  }
}
