package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Quota;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Keys;
import dev.unpick.sdk.EffectKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where an earlier release's record cannot tell what a receiver has, a person is asked. */
class EarlierEffectsTest {
  private static final Outcome DONE = Outcome.done("");
  private static final Attempt.Target SECOND = new Attempt.Outside("second");

  private final Rig rig = new Rig();

  /** It leaves only after its kind has moved. */
  private Attempt sentLate(Outcome outcome) {
    rig.request(effect(CHARGE, "ann", "10"));
    rig.deploy(
        Rig.catalog(
            EffectKind.through("second", "charge", Rig.Note.class)
                .voidable()
                .deduplicatedFor(Duration.ofDays(1))));
    Attempt sent = rig.next();
    rig.answer(sent, outcome);
    assertThat(sent.target()).isEqualTo(SECOND);
    rig.upgrade(sent.effect());
    return sent;
  }

  private void sayItWentToTheSecond() {
    assertThat(rig.soon()).isEmpty();
    EffectView asked = rig.parked().getFirst();
    assertThat(asked.cause()).isEqualTo(Cause.RECEIVER_UNKNOWN);
    assertThat(asked.note()).contains("[charge, second]");
    assertThat(rig.resolve(Resolution.SEND, asked, "{\"receiver\":\"third\"}"))
        .isInstanceOf(Reply.Refused.class);
    rig.resolve(Resolution.SEND, asked, "{\"receiver\":\"second\"}");
    rig.restart();
  }

  @Test
  void whatMayHaveGoneThroughANewerConnectorIsTakenBackWhereAPersonSays() {
    EffectId id = sentLate(DONE).effect();
    rig.repair(id, effect(CHARGE, "ann", "7"));

    sayItWentToTheSecond();

    Attempt back = rig.next();
    assertThat(back.target()).isEqualTo(SECOND);
    rig.answer(back, DONE);
    rig.answer(rig.next(), DONE);
    rig.repair(id, null);
    assertThat(rig.next().target()).isEqualTo(SECOND);
  }

  @Test
  void norIsItRepeatedElsewhereWhileItIsInDoubt() {
    Attempt sent = sentLate(Outcome.unknown("No answer came"));

    sayItWentToTheSecond();

    assertThat(rig.next())
        .extracting(Attempt::target, Attempt::key)
        .containsExactly(SECOND, sent.key());
  }

  @Test
  void norDoesATwinThatTakesItOverForgetTheDoubt() {
    EffectId giver = sentLate(DONE).effect();
    EffectId taker = rig.request(null);
    rig.repair(giver, null);
    rig.revise(taker, effect(CHARGE, "ann", "10"));
    assertThat(rig.soon()).isEmpty();
    rig.repair(taker, null);

    sayItWentToTheSecond();

    assertThat(rig.next().target()).isEqualTo(SECOND);
  }

  @Test
  void nobodyIsAskedAboutWhatWasRequestedAfterTheMove() {
    sentLate(DONE);
    EffectId id = rig.delivered(effect(CHARGE, "bob", "10"));
    rig.upgrade(id);

    rig.repair(id, null);

    assertThat(rig.next().target()).isEqualTo(SECOND);
  }

  @Test
  void whenACorrectionHasFailed_theRecipientsOthersAreAskedAbout() {
    EffectId older = rig.delivered(effect(MAIL, "ann", "1"));
    EffectId newer = rig.delivered(effect(MAIL, "ann", "2"));
    EffectId apart = rig.delivered(effect(MAIL, "ann", "3"));
    EffectId bobs = rig.delivered(effect(MAIL, "bob", "4"));
    rig.repair(older, null);
    rig.revise(newer, null);
    rig.revise(bobs, null);
    rig.soon().forEach(correction -> rig.answer(correction, DONE));
    rig.repair(apart, null);
    rig.answer(rig.next(), DONE);
    rig.upgrade(older, newer, apart, bobs);
    assertThat(rig.resolve(Resolution.FAILED, "", newer)).isInstanceOf(Reply.Refused.class);
    rig.soon();
    rig.restart();
    rig.soon();

    rig.resolve(Resolution.FAILED, "", newer);

    List<EffectView> asked = rig.parked();
    assertThat(asked).extracting(EffectView::linkedTo).containsExactly(older, newer, apart);
    assertThat(asked)
        .extracting(EffectView::cause)
        .containsExactly(Cause.MAYBE_FAILED, Cause.FAILED_LATER, Cause.MAYBE_FAILED);
    rig.resolve(Resolution.SEND, asked.get(0));
    rig.resolve(Resolution.SEND, asked.get(1));
    rig.resolve(Resolution.HAPPENED, asked.get(2));
    assertThat(text(rig.next().payload())).isEqualTo("1>null,2>null");
  }

  @Test
  void whoAnsweredAnEffectStaysListedWhenItsActionExpires() {
    EffectId left = rig.delivered(effect(CHARGE, "ann", "99"));
    long later = rig.delivered(effect(CHARGE, "bob", "99")).action().position().clock();
    rig.repair(left, null);
    rig.answer(rig.next(), Outcome.refused("No"));
    rig.resolve(Resolution.LEAVE, "", left);
    rig.upgrade(left);

    for (int round = 0; round < 3; round++) {
      rig.outbox.expire(later);
      rig.soon();
    }
    rig.restart();

    assertThat(rig.outbox.views().listed(1, null, 9))
        .flatMap(EffectView::decisions)
        .map(EffectView.Decision::principal)
        .containsExactly("olga");
    assertThat(rig.store.scan(OutboxStore.ENTRIES, new byte[0], Keys.of(later), Quota.page(9)))
        .isEmpty();
  }
}
