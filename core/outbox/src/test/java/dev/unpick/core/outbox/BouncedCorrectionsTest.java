package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recipient believes one thing of one message, however many of its corrections have bounced. */
class BouncedCorrectionsTest {
  private static final Outcome DONE = Outcome.done("");
  private static final Outcome NO_ANSWER = Outcome.unknown("No answer came");

  private final Rig rig = new Rig();
  private final EffectId id = rig.delivered(effect(MAIL, "ann", "30"));

  private void say(Resolution word) {
    rig.resolve(word, rig.parked().getFirst());
    rig.restart();
  }

  private void repairTo(@Nullable String price) {
    rig.repair(id, price == null ? null : effect(MAIL, "ann", price));
  }

  /** Returns the effect that has sent it again. */
  private EffectId bounceAndResend(Outcome outcome) {
    repairTo("20");
    rig.answer(rig.next(), DONE);
    rig.resolve(Resolution.FAILED, "", id);
    say(Resolution.SEND);
    Attempt again = rig.next();
    rig.answer(again, outcome);
    return again.effect();
  }

  private List<String> deliverAll() {
    var told = new ArrayList<String>();
    for (int round = 0; round < 4; round++) {
      for (Attempt attempt : rig.soon()) {
        told.add(text(attempt.payload()));
        rig.answer(attempt, DONE);
      }
    }
    return told;
  }

  @Test
  void aLaterRepairWaitsForTheResentOneThatIsInDoubt_andThenCorrectsOnce() {
    bounceAndResend(NO_ANSWER);
    repairTo("10");
    assertThat(deliverAll()).isEmpty();

    say(Resolution.HAPPENED);

    assertThat(deliverAll()).containsExactly("20>10");
    assertThat(rig.view(id).status()).isEqualTo(Status.COMPENSATED);
  }

  @Test
  void aMailThatGoesAndComesBackMeanwhileIsNotWithdrawn() {
    bounceAndResend(NO_ANSWER);
    repairTo(null);
    assertThat(deliverAll()).isEmpty();
    repairTo("20");
    rig.soon();

    say(Resolution.HAPPENED);

    assertThat(deliverAll()).isEmpty();
    assertThat(rig.parked()).isEmpty();
  }

  @Test
  void aDoubtThatWasLeftIsAskedAboutAgainBeforeTheMailCountsAsRight() {
    bounceAndResend(NO_ANSWER);
    say(Resolution.LEAVE);
    repairTo("30");
    rig.soon();

    say(Resolution.HAPPENED);

    assertThat(deliverAll()).containsExactly("20>30");
  }

  @Test
  void aSecondBounceIsMadeUpForWithWhatIsRightByNow() {
    EffectId resent = bounceAndResend(DONE);
    repairTo("10");
    deliverAll();

    rig.resolve(Resolution.FAILED, "", resent);
    say(Resolution.SEND);

    assertThat(deliverAll()).containsExactly("30>10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"12", "21"})
  void twoBouncesAreMadeUpForByOneChange(String order) {
    repairTo("20");
    deliverAll();
    repairTo("10");
    deliverAll();
    EffectView listed = rig.view(id);
    order
        .chars()
        .forEach(n -> rig.resolve(Resolution.FAILED, listed, "{\"repair\":%c}".formatted(n)));

    assertThat(sendAll()).containsExactly("30>10");
  }

  private void moveToAnotherAction() {
    EffectId taker = rig.request(null);
    repairTo(null);
    rig.revise(taker, effect(MAIL, "ann", "20"));
    assertThat(deliverAll()).isEmpty();
  }

  @Test
  void aBounceAfterTheMessageHasMovedIsMadeUpForWithTheRightOne() {
    repairTo("20");
    rig.answer(rig.next(), DONE);
    moveToAnotherAction();

    rig.resolve(Resolution.FAILED, "", id);
    rig.soon();
    say(Resolution.SEND);

    List<String> told = deliverAll();
    assertThat(told).containsExactly("30>20");
  }

  @Test
  void itIsAskedAboutWhereItWasSentIfItsTakerHasExpired() {
    EffectId giver = rig.delivered(effect(MAIL, "bob", "30"));
    rig.repair(giver, effect(MAIL, "bob", "20"));
    rig.revise(id, null);
    deliverAll();
    rig.repair(giver, null);
    rig.revise(id, effect(MAIL, "bob", "20"));
    assertThat(deliverAll()).isEmpty();
    rig.outbox.expire(giver.action().position().clock());

    rig.resolve(Resolution.FAILED, "", giver);
    rig.soon();
    rig.soon();

    assertThat(sendAll()).containsExactly("30>20");
  }

  @Test
  void bothCorrectionsOfOneRepairCanBounce() {
    repairTo("20");
    rig.answer(rig.next(), DONE);
    rig.resolve(Resolution.FAILED, "", id);
    say(Resolution.SEND);
    rig.answer(rig.next(), DONE);
    rig.revise(id, effect(MAIL, "ann", "10"));
    assertThat(deliverAll()).containsExactly("20>10");

    assertThat(rig.resolve(Resolution.FAILED, "", id)).isInstanceOf(Reply.Accepted.class);

    assertThat(sendAll()).containsExactly("20>10");
    assertThat(rig.resolve(Resolution.FAILED, "", id)).isInstanceOf(Reply.Refused.class);
  }

  @Test
  void aMessageThatMovesWhileItsResentCorrectionIsInDoubtIsNotWithdrawn() {
    bounceAndResend(NO_ANSWER);
    moveToAnotherAction();

    say(Resolution.HAPPENED);

    List<String> told = deliverAll();
    assertThat(told).isEmpty();
  }

  @Test
  void anEarlierReleasesBounceDoesNotHideItsLaterCorrection() {
    repairTo("20");
    rig.answer(rig.next(), DONE);
    EffectView first = rig.view(id);
    repairTo("10");
    rig.answer(rig.next(), DONE);
    rig.upgrade(id);
    deliverAll();
    assertThat(rig.resolve(Resolution.FAILED, first, "{\"repair\":1}"))
        .isInstanceOf(Reply.Accepted.class);

    repairTo("30");

    List<String> told = deliverAll();
    assertThat(told).containsExactly("10>30");
  }

  /** Returns the second member, whose step towards 3 was refused before the bounce. */
  private EffectId bounceWithAnOpenMember(@Nullable String price) {
    EffectId other = rig.delivered(effect(MAIL, "ann", "2"));
    repairTo("20");
    rig.revise(other, price == null ? null : effect(MAIL, "ann", price));
    Attempt merged = rig.next();
    assertThat(text(merged.payload())).isEqualTo("30>20,2>" + price);
    rig.answer(merged, NO_ANSWER);
    rig.repair(other, effect(MAIL, "ann", "3"));
    say(Resolution.HAPPENED);
    rig.answer(rig.next(), Outcome.refused("The mailbox is full"));
    assertThat(rig.resolve(Resolution.FAILED, "", id)).isInstanceOf(Reply.Accepted.class);
    rig.restart();
    return other;
  }

  private List<String> sendAll() {
    rig.parked().forEach(asked -> rig.resolve(Resolution.SEND, asked));
    List<String> told = deliverAll().stream().flatMap(it -> Stream.of(it.split(","))).toList();
    assertThat(rig.parked()).isEmpty();
    return told;
  }

  @Test
  void aMergedCorrectionAlsoBouncesForAMemberWhoseNextSendIsOpen() {
    bounceWithAnOpenMember(null);

    assertThat(sendAll()).containsExactlyInAnyOrder("30>20", "2>null", "3");
  }

  @Test
  void aMemberWhoseNextCorrectionIsOpenStartsFromWhatItsRecipientHas() {
    EffectId other = bounceWithAnOpenMember("5");

    rig.repair(other, effect(MAIL, "ann", "5"));

    assertThat(sendAll()).containsExactlyInAnyOrder("30>20", "2>5");
  }

  @Test
  void suchAMembersNextCorrectionCanBounceToo() {
    EffectId other = bounceWithAnOpenMember("5");
    assertThat(sendAll()).containsExactlyInAnyOrder("30>20", "2>3");

    assertThat(rig.resolve(Resolution.FAILED, "", other)).isInstanceOf(Reply.Accepted.class);

    assertThat(sendAll()).contains("2>3");
  }

  @Test
  void afterAnyTruthfulWordsTheRecipientBelievesWhatIsRight() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 300); seed++) {
      new BouncedCorrectionsTest().new Story(seed).play(false);
      new BouncedCorrectionsTest().new Story(seed).play(true);
    }
  }

  /** Repairs, bounces and lost answers in any order. */
  private final class Story {
    private final SplittableRandom random;
    private final List<String> trail = new ArrayList<>();

    /** By the key of each message, what its recipient was last told. */
    private final Map<String, String> believed = new HashMap<>();

    private final Map<String, Boolean> arrived = new HashMap<>();
    private final List<EffectView> bounced = new ArrayList<>();
    private boolean hasLeft;
    private @Nullable String right = "30";

    Story(int seed) {
      random = new SplittableRandom(seed);
      trail.add("seed " + seed);
      believed.put(id.key("rig", 0), "30");
    }

    void play(boolean mayLeave) {
      for (int step = 0; step < 20; step++) {
        switch (random.nextInt(6)) {
          case 0 -> repair();
          case 2 -> reportBounces();
          case 1 -> answerQuestions(mayLeave);
          default -> deliver(true);
        }
      }
      reportBounces();
      if (hasLeft) {
        // Two changes, so that whatever was left is asked about again.
        repairTo("5");
        deliver(false);
        repairTo(right);
      }
      for (int round = 0; round < (hasLeft ? 12 : 8); round++) {
        deliver(false);
        answerQuestions(false);
      }
      assertThat(rig.outbox.onTheirWay()).as("%s", trail).isEmpty();
      assertThat(believed.values())
          .as("%s", trail)
          .containsExactlyElementsOf(right == null ? List.of() : List.of(right));
    }

    private void repair() {
      right = random.nextInt(4) == 0 ? null : random.nextInt(1, 4) + "0";
      trail.add("repair " + right);
      repairTo(right);
    }

    private void deliver(boolean mayFail) {
      for (Attempt attempt : rig.soon()) {
        int luck = mayFail ? random.nextInt(5) : 4;
        boolean bounces = luck < 2 && !attempt.amends().isEmpty();
        boolean arrives = !bounces && luck != 2;
        trail.add(attempt.effect().name() + " " + text(attempt.payload()) + " " + luck);
        if (arrives) {
          believe(attempt);
        }
        if (luck == 2 || luck == 3) {
          // A first message may pass to another effect while it is in doubt.
          arrived.put(
              attempt.amends().isEmpty() ? attempt.payload() : attempt.effect().name(), arrives);
        }
        rig.answer(attempt, luck == 2 || luck == 3 ? NO_ANSWER : DONE);
        if (bounces) {
          noteBounce(attempt);
        }
      }
    }

    private void believe(Attempt attempt) {
      String said = text(attempt.payload());
      if (attempt.amends().isEmpty()) {
        believed.put(attempt.key(), said);
      }
      for (int index = 0; index < attempt.amends().size(); index++) {
        String now = said.split(",", -1)[index].replaceFirst(".*>", "");
        believed.compute(attempt.amends().get(index), (_, _) -> now.equals("null") ? null : now);
      }
    }

    private void noteBounce(Attempt attempt) {
      for (long repair = rig.repair; repair > 0; repair--) {
        EffectView listed = rig.outbox.views().find(repair, attempt.effect());
        if (listed != null && listed.status() == Status.COMPENSATED) {
          bounced.add(listed);
          return;
        }
      }
      throw new AssertionError("Its bounce cannot be reported: " + trail);
    }

    private void reportBounces() {
      for (EffectView listed : bounced) {
        Reply reply =
            rig.resolve(Resolution.FAILED, listed, "{\"repair\":" + listed.repair() + "}");
        trail.add("failed " + listed.id().name() + " " + listed.repair() + " " + reply);
      }
      bounced.clear();
    }

    private void answerQuestions(boolean mayLeave) {
      for (EffectView shown : rig.parked()) {
        EffectView asked = rig.outbox.views().awaiting(shown.id());
        if (asked != null) {
          boolean isFirst = asked.note().startsWith("Delivery unknown");
          boolean hasArrived =
              arrived.getOrDefault(isFirst ? asked.sent() : asked.id().name(), false);
          Resolution word =
              asked.cause() != Cause.OUTCOME_UNKNOWN
                  ? Resolution.SEND
                  : hasArrived ? Resolution.HAPPENED : Resolution.LOST;
          word = mayLeave && random.nextInt(4) == 0 ? Resolution.LEAVE : word;
          hasLeft |= word == Resolution.LEAVE;
          trail.add(word + " " + asked.id().name());
          rig.resolve(word, asked);
        }
      }
      rig.restart();
    }
  }

  @Test
  void aQuestionShowsWhatACorrectionInDoubtSays_ifThatIsNoLongerRight() {
    repairTo("20");
    rig.answer(rig.next(), NO_ANSWER);
    repairTo("10");
    rig.soon();

    assertThat(rig.view(id).steps())
        .contains("That correction says: " + effect(MAIL, "ann", "20").payload());
  }
}
