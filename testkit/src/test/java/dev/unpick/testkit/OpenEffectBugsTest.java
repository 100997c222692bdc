package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The known issues of approvals and outside effects. */
final class OpenEffectBugsTest {
  record Pay(String customer) {}

  private final Endpoint<Pay> pay = new Endpoint<>("bank", "pay", Pay.class, "customer");
  private final EffectKind<Pay> payment =
      EffectKind.through("provider", "payment", Pay.class).deduplicatedFor(Duration.ofDays(1));

  @Test
  void norDoesAnUntrueAnswerThatItWasLost() {
    TestCluster unpick = payWithNoAnswer();
    unpick.cluster().timeline().jump(Duration.ofHours(2));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));
    var operator = unpick.cluster().inspector(Viewer.operator("olga"));

    String group = operator.decisionGroups(DecisionFilter.OPEN).getFirst().id();
    operator.decide(DecisionOrder.ofGroup("lost", "A guess", group));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    KnownBug.stillBreaks(() -> assertThat(unpick.receivers().sent(payment)).hasSize(1));
  }

  private TestCluster payWithNoAnswer() {
    TestCluster unpick =
        TestCluster.of(
            Service.named("bank")
                .effect(payment)
                .handler(Handler.of(pay, 1, (on, in) -> on.effect("it", payment, in.customer, in)))
                .build());
    unpick
        .cluster()
        .setReceiver(
            attempt -> {
              unpick.receivers().attempt(attempt);
              return Outcome.unknown("No answer");
            });
    unpick.as("web").call(pay, new Pay("ann"));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(30));
    assertThat(unpick.receivers().sent(payment)).hasSize(1);
    return unpick;
  }
}
