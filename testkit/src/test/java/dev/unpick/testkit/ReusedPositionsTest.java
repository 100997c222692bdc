package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Amendment;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A lost history had positions that the clocks have yet to reach. */
final class ReusedPositionsTest extends RestoredBank {
  @Test
  void noIdIsIssuedAgain_thoughPositionsAreFarAheadOfTheClocks() {
    Group bank = unpick.cluster().partitionOf("bank", "ann");
    bank.skew(Duration.ofMinutes(9));
    unpick.as("clerk").call(RAISE, new Sum("ann", 1));
    bank.skew(Duration.ZERO);
    var timeline = unpick.cluster().timeline();
    long cut = bank.commitTime();
    var ids = new ArrayList<ActionId>();
    for (int restore = 0; restore < 2; restore++) {
      timeline.runFor(Duration.of(10_000_000 - timeline.now() % 10_000_000, ChronoUnit.MICROS));
      restoreTo(cut);
      ids.add(unpick.as("clerk").call(RAISE, new Sum("ann", 2 + restore)).action());
    }

    assertThat(ids).doesNotHaveDuplicates();
    assertThat(ids.getLast().position().clock() - ids.getFirst().position().clock())
        .isGreaterThan(500_000);
  }

  @Test
  void norIfTheClockWasAheadOnlyInTheLostTime() {
    var ids = new ArrayList<ActionId>();

    twiceAtOnePosition(() -> ids.add(unpick.as("clerk").call(RAISE, new Sum("ann", 2)).action()));

    assertThat(ids.getFirst().position().clock()).isEqualTo(ids.getLast().position().clock());
    assertThat(ids.stream().map(ActionId::toString)).doesNotHaveDuplicates();
  }

  @Test
  void anOrderThatNamesALostActionHitsNoOther() {
    var ids = new ArrayList<ActionId>();
    twiceAtOnePosition(() -> ids.add(unpick.as("clerk").call(RAISE, new Sum("ann", 2)).action()));
    release();
    closeTheLoss();
    unpick.cluster().groups().forEach(Group::restart);

    assertThatThrownBy(() -> unpick.amend(Amendment.undo(ids.getFirst())))
        .hasMessageContaining(ids.getFirst().toString());
    assertThat(unpick.get(LEVEL, "ann")).isEqualTo(2);
    unpick.amend(Amendment.undo(ActionId.parse(ids.getLast().toString())));
    assertThat(unpick.get(LEVEL, "ann")).isEqualTo(1);
  }

  /** Two restores of one backup, after each of which a fast clock shows the same time. */
  private void twiceAtOnePosition(Runnable write) {
    Group bank = unpick.cluster().partitionOf("bank", "ann");
    unpick.as("clerk").call(RAISE, new Sum("ann", 1));
    var timeline = unpick.cluster().timeline();
    long cut = bank.commitTime();
    long shown = timeline.now() + TimeUnit.MINUTES.toMicros(9);
    for (int restore = 0; restore < 2; restore++) {
      restoreTo(cut);
      bank.skew(Duration.of(shown - timeline.now(), ChronoUnit.MICROS));
      write.run();
      bank.skew(Duration.ZERO);
    }
  }

  @Test
  void aPaymentAtTheClockValueOfALostOneHasAnotherKey() {
    var clocks = new HashSet<Long>();

    twiceAtOnePosition(
        () -> {
          clocks.add(request("pay", "").position().clock());
          release();
        });

    assertThat(clocks).hasSize(1);
    assertThat(unpick.receivers().standing(WIRE)).hasSize(2);
    closeTheLoss();
    unpick.cluster().groups().forEach(Group::restart);
    unpick.revoke("clerk");
    assertThat(unpick.receivers().standing(WIRE)).hasSize(1);
  }

  @Test
  void aReceiptForALostWriteIsStale_thoughItsClockWasAhead() {
    unpick.as("clerk").call(RAISE, new Sum("ann", 1));
    backUp();
    Group bank = unpick.cluster().partitionOf("bank", "ann");
    bank.skew(Duration.ofSeconds(40));
    unpick.as("clerk").call(RAISE, new Sum("ann", 2));
    Receipt lost = receipt();
    bank.skew(Duration.ZERO);
    unpick.cluster().network().dropAll();
    restore();
    assertThat(cite(receipt())).isInstanceOf(Reply.Done.class);
    unpick.advance(Duration.ofSeconds(40));

    assertThat(cite(lost))
        .isInstanceOfSatisfying(
            Reply.Refused.class, it -> assertThat(it.problem()).isEqualTo(Problem.STALE_RECEIPT));
  }
}
