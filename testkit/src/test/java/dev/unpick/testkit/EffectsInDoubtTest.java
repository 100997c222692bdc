package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An effect whose answer was lost is looked up for an hour, and only then goes to a person. */
final class EffectsInDoubtTest {
  record Fax(String id) {}

  private final Endpoint<Fax> send = new Endpoint<>("office", "send", Fax.class, "id");
  private final EffectKind<Fax> fax = EffectKind.through("line", "fax", Fax.class).searchable();
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("office")
              .effect(fax)
              .handler(Handler.of(send, 1, (context, in) -> context.effect("it", fax, "ann", in)))
              .build());

  private Outbox outbox() {
    Group group = unpick.cluster().partitionOf("office", "a");
    return Outbox.reading(group.store(), unpick.cluster().catalog(), group.number());
  }

  @Test
  void manyOfThemLetTheClusterSettle_andAllReachAPerson() {
    unpick.receivers().behave(fax, _ -> Outcome.unknown("The line went dead"));
    unpick.settleAfterEachWrite(false);
    for (int i = 0; i < 100; i++) {
      unpick.as("ann").call(send, new Fax("a"));
      unpick.cluster().timeline().runFor(Duration.ofMillis(70));
    }

    unpick.settle();
    assertThat(outbox().onTheirWay()).isNotEmpty();

    for (int i = 0; i < 10; i++) {
      unpick.advance(Duration.ofMinutes(61));
      unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
    }
    assertThat(outbox().onTheirWay()).isEmpty();
    assertThat(outbox().views().awaitingDecisionCount()).isEqualTo(100);
  }
}
