package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Outcome;
import dev.unpick.model.view.DecisionFilter;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No length of time leaves a payment reversed, and its replacement neither sent nor asked about.
 */
final class LapsedStepsTest {
  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;

  static Stream<Outcome> failures() {
    return Stream.of(
        Outcome.refused("No funds"),
        Outcome.unknown("No answer"),
        Outcome.notSent("Connection refused", 0));
  }

  @ParameterizedTest
  @MethodSource("failures")
  void theRightPaymentCanStillBeSent(Outcome outcome) {
    shop.overcredit("ann");
    unpick.as("cron").call(shop.pay, new Refunds.Customer("ann"));
    unpick
        .receivers()
        .behave(shop.refund, sent -> sent.payload().contains("-") ? Outcome.done("") : outcome);
    unpick.revoke("bot");
    assertThat(shop.payments("ann")).startsWith(9500L, -9500L);

    for (int day = 0; day < 39; day++) {
      unpick.cluster().timeline().jump(Duration.ofDays(1));
      unpick.as("clerk").call(shop.credit, new Refunds.Amount("bob", 1));
      unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    }
    unpick.receivers().behave(shop.refund, _ -> Outcome.done(""));

    assertThat(shop.operator.decisionGroups(DecisionFilter.OPEN)).hasSize(1);
    assertThat(shop.payments("ann")).containsExactly(9500L, -9500L);
    shop.answer("send");
    assertThat(shop.payments("ann")).containsExactly(9500L, -9500L, 500L);
  }
}
