package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whoever left a refund may have made it by hand, so it never goes out without another word. */
class LeftRefundsTest {
  private final Rig rig = new Rig();
  private final EffectId id = rig.delivered(effect(CHARGE, "ann", "99"));
  private final EffectId other = rig.request(null);

  private void repair(EffectId action, @Nullable String amount) {
    rig.repair(action, amount == null ? null : effect(CHARGE, "ann", amount));
  }

  private void leave() {
    rig.resolve(Resolution.LEAVE, rig.parked().getFirst());
    rig.restart();
  }

  private void leaveRefund(@Nullable String right) {
    repair(id, right);
    rig.answer(rig.next(), Outcome.refused("The card has expired"));
    leave();
  }

  private void repairQuietly(EffectId action, @Nullable String amount) {
    repair(action, amount);
    assertThat(rig.soon()).isEmpty();
  }

  private void assertRefundedOnlyOnAWord() {
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).hasSize(1);
    rig.resolve(Resolution.SEND, rig.parked().getFirst());
    assertThat(text(rig.next().payload())).isEqualTo("-99");
  }

  @Test
  void notIfItsPaymentComesBackLate() {
    rig.after(Duration.ofHours(2));
    leaveRefund(null);
    repairQuietly(id, "99");

    repair(id, null);

    assertRefundedOnlyOnAWord();
  }

  @Test
  void notIfARepairComesWhileTheRightPaymentIsAskedAbout() {
    leaveRefund("10");
    repairQuietly(id, "99");

    repair(id, "10");

    assertRefundedOnlyOnAWord();
  }

  @Test
  void notIfItsPaymentMoves() {
    leaveRefund(null);
    repairQuietly(other, "99");

    repair(other, null);

    assertRefundedOnlyOnAWord();
  }

  @Test
  void notIfAnotherActionTakesItsPlace() {
    leaveRefund(null);
    repairQuietly(id, "99");

    repair(id, null);
    rig.revise(other, effect(CHARGE, "ann", "10"));

    assertRefundedOnlyOnAWord();
  }

  @Test
  void notIfItsPausedSenderReportsAfterARepairThatItNeverLeft() {
    repair(id, null);
    Attempt refund = rig.next();
    rig.restart();
    rig.after(Duration.ofHours(1));
    leave();
    repairQuietly(id, "10");

    rig.answer(refund, Outcome.notSent("It lost the lead", 0));

    assertRefundedOnlyOnAWord();
  }

  @Test
  void aPaymentThatComesBackWaitsForAResentRefundThatWasLeftInDoubt() {
    repair(id, null);
    rig.answer(rig.next(), Outcome.done(""));
    rig.resolve(Resolution.FAILED, "", id);
    rig.resolve(Resolution.SEND, rig.parked().getFirst());
    rig.next();
    rig.restart();
    rig.after(Duration.ofMinutes(30));
    leave();

    repairQuietly(id, "99");

    rig.resolve(Resolution.LOST, rig.parked().getFirst());
    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).isEmpty();
  }
}
