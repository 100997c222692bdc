package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.model.ActionId;
import dev.unpick.testkit.TestCluster;
import org.junit.jupiter.api.Test;

/** A fix by hand gives the right value or a question, which stays until somebody answers it. */
final class FixByHandTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  private ActionId spoilAndFix() {
    depot.charge("owner", 100);
    depot.charge("bot", -30);
    return depot.charge("clerk", 30);
  }

  private void assertAsked() {
    assertThat(depot.asked()).containsExactly("fixed-by-hand");
  }

  @Test
  void itIsAskedAboutThoughItsNoteWasAmended() {
    unpick.amend(Depot.change(spoilAndFix(), "note", "second"));

    unpick.revoke("bot");

    assertAsked();
  }

  @Test
  void itIsAskedAboutAgainWhenItComesBack() {
    spoilAndFix();
    unpick.revoke("bot");

    depot.reopen(depot.decide("undo"));
    assertAsked();
    unpick.stop(depot.withhold(() -> depot.revocation("clerk")));
    assertAsked();
    unpick.revoke("clerk");
    unpick.reinstate("clerk");
    assertAsked();
    depot.reopen(
        unpick.amend(
            Depot.change(ActionId.parse(depot.questions(null).getFirst().id()), "amount", 1)));
    assertAsked();
  }

  @Test
  void itsQuestionStaysWhileOtherRepairsMoveTheCounter_untilItsCauseIsBack() {
    depot.charge("supplier", 30);
    spoilAndFix();
    unpick.revoke("bot");

    unpick.revoke("supplier");
    assertAsked();
    unpick.reinstate("supplier");
    assertAsked();
    unpick.reinstate("bot");
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void oneInTwoPartsDoesNotCountTwiceUnasked() {
    depot.charge("owner", 100);
    depot.charge("bot", -30);
    depot.charge("clerk", 20);
    depot.charge("clerk", 10);

    unpick.revoke("bot");

    KnownBug.stillBreaks(
        () -> assertThat(depot.owed() == 100 || !depot.asked().isEmpty()).isTrue());
  }

  @Test
  void oneThatWasCancelledBeforeItsCauseIsAskedAboutWhenItComesBack() {
    spoilAndFix();
    unpick.revoke("clerk");
    unpick.revoke("bot");
    assertThat(depot.asked()).isEmpty();

    unpick.reinstate("clerk");

    assertAsked();
  }

  @Test
  void norDoesOneWhoseCounterTwoRevocationsLeaveAsItWasFound() {
    depot.charge("supplier", 30);
    spoilAndFix();

    unpick.revoke("supplier", "bot");

    KnownBug.stillBreaks(
        () -> assertThat(depot.owed() == 100 || !depot.asked().isEmpty()).isTrue());
  }
}
