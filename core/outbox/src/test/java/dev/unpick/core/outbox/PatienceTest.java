package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What may be done unasked depends on how long ago its grounds were given. */
class PatienceTest {
  private final Rig rig = new Rig();

  private EffectId newInAWithheldRepair() {
    EffectId id = rig.request(null);
    rig.outbox.withhold(List.of(1L));
    rig.repair(id, effect(MAIL, "ann", "Your parcel comes today"));
    assertThat(rig.soon()).isEmpty();
    return id;
  }

  @Test
  void aNewEffectThatWasWithheldForDaysIsLate() {
    EffectId id = newInAWithheldRepair();
    rig.after(Duration.ofDays(3));

    rig.restart();

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(id).cause()).isEqualTo(Cause.LATE);
  }

  @Test
  void whatLaterRepairsHandToALateEffectIsTakenBackOnTheirAccounts() {
    EffectId late = rig.request(null);
    var wrong =
        List.of(
            rig.delivered(effect(CHARGE, "ann", "9")), rig.delivered(effect(CHARGE, "ann", "9")));
    rig.after(Duration.ofDays(3));
    rig.repair(late, effect(CHARGE, "ann", "5"));
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(late).cause()).isEqualTo(Cause.LATE);

    for (EffectId each : wrong) {
      rig.repair(each, null);
      rig.answer(rig.next(), Outcome.done(""));
    }

    assertThat(rig.charged).isEqualTo(Map.of(2L, 1L, 3L, 1L));
  }

  @Test
  void oneThatWasWithheldForMinutesIsNot() {
    newInAWithheldRepair();
    rig.after(Duration.ofMinutes(30));

    rig.outbox.withhold(List.of());

    assertThat(rig.soon()).hasSize(1);
  }

  @Test
  void aRequestThatItsReceiverTookAndThenForgotGoesToAPersonWithinHours() {
    rig.request(effect(Rig.FAX, "ann", "1"));
    rig.answer(rig.next(), Outcome.pending(0));

    for (int look = 0; look < 24; look++) {
      rig.after(Duration.ofMinutes(5)).forEach(it -> rig.answer(it, Outcome.notFound()));
      rig.restart();
    }

    assertThat(rig.parked()).extracting(EffectView::cause).containsExactly(Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aVoidInDoubtIsNotRepeatedBecauseALaterReleaseSaysThatKeysAreRemembered() {
    EffectId id = rig.delivered(effect(Rig.SMS, "ann", "1"));
    rig.repair(id, null);
    rig.next();

    rig.deploy(Rig.catalog(Rig.sms().deduplicatedFor(Duration.ofDays(1))));

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(id).cause()).isEqualTo(Cause.OUTCOME_UNKNOWN);
  }
}
