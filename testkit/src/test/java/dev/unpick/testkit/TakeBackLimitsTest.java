package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.testkit.Purchases.euros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A take-back's gross may be more than was approved, but what leaves may not. */
final class TakeBackLimitsTest {
  private final Purchases shop = new Purchases();
  private final TestCluster unpick = shop.unpick;
  private long withheld;

  /** Bob buys at the repaired price of EUR 1, which a stop will make EUR 3 again. */
  @BeforeEach
  void sellWhileARepairIsWithheld() {
    shop.item("tea", "EUR", 100);
    unpick.as("bot").set(shop.price, "tea", 300L);
    shop.buy("ann", "tea", "charge");
    var bot = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    RepairView plan = unpick.order(new Control.Revoke(unpick.author(), List.of(bot), false));
    withheld = shop.apply("olga", plan, null, euros(1)).id();
    unpick.settleAfterEachWrite(false);
    shop.buy("bob", "tea", "charge");
    shop.runFor(10);
  }

  private RepairView stopAndApproveBobsTwoEuros() {
    shop.runFor(10);
    unpick.order(new Control.Stop(unpick.author(), withheld));
    shop.runFor(10);
    RepairView takeBack = unpick.order(new Control.Show(withheld + 1));
    assertThat(takeBack.state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(shop.cents(shop.charge)).containsExactly(300L, 100L);

    RepairView approved = shop.apply("olga", takeBack, null, euros(2));
    assertThat(approved.state()).isEqualTo(DONE);
    assertThat(shop.cents(shop.charge)).containsExactly(300L, 100L, 200L);
    return approved;
  }

  @Test
  void itsGrossIncludesWhatAwaitsADecision() {
    shop.buy("cat", "tea", "cash");

    RepairView takeBack = stopAndApproveBobsTwoEuros();

    assertThat(takeBack.money().get("EUR").gross()).isEqualByComparingTo("4");
    assertThat(shop.groups()).hasSize(1);
    assertThat(shop.cents(shop.cash)).containsExactly(100L);
  }

  @Test
  void whatAnAnswerAddsNeedsAFurtherApproval() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.unknown("No answer"));
    shop.buy("cat", "tea", "transfer");
    RepairView takeBack = stopAndApproveBobsTwoEuros();
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));

    shop.answer("happened");

    assertThat(unpick.show(takeBack).state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(shop.cents(shop.transfer)).doesNotContain(-100L, 300L);
    assertThat(shop.apply("olga", unpick.show(takeBack), null, euros(4)).state()).isEqualTo(DONE);
    assertThat(shop.cents(shop.transfer)).endsWith(-100L, 300L);
  }

  @Test
  void soDoesMoneyThatAPersonSaysToSend() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("Closed"));
    shop.buy("cat", "tea", "transfer");
    RepairView takeBack = stopAndApproveBobsTwoEuros();
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));

    shop.answer("send");

    assertThat(shop.cents(shop.transfer)).isEmpty();
    assertThat(unpick.show(takeBack).state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(shop.apply("olga", unpick.show(takeBack), null, euros(5)).state()).isEqualTo(DONE);
    assertThat(shop.cents(shop.transfer)).containsExactly(300L);
  }
}
