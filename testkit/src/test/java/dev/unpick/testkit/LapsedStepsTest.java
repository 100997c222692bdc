package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Question;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** People put lapsed effects right by hand, so the list must say what their receivers have. */
final class LapsedStepsTest {
  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;

  @Test
  void aPaymentThatWasReversedIsNotSaidToStand() {
    assertThat(lapseWhenTheRightPaymentGets(Outcome.refused("No funds")))
        .contains("Sent: none", "Right: {\"customer\":\"ann\",\"cents\":500}");
  }

  @Test
  void butTheOneThatReplacesItIsIfThatMayHaveArrived() {
    assertThat(lapseWhenTheRightPaymentGets(Outcome.unknown("No answer")))
        .contains("Sent: {\"customer\":\"ann\",\"cents\":500}", "Delivery unknown");
  }

  @Test
  void oneWhoseReceiverFailsLapsesToo() {
    assertThat(lapseWhenTheRightPaymentGets(Outcome.notSent("Connection refused", 0)))
        .contains("Sent: none", "Every attempt failed");
  }

  private String lapseWhenTheRightPaymentGets(Outcome outcome) {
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
    List<Question> lapsed =
        unpick.questions().stream().filter(it -> it.kind() == Question.Kind.LAPSED).toList();
    return unpick.listed(lapsed.getFirst()).getFirst().note();
  }
}
