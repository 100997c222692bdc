package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.dependents.ReviewMessage;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition that goes down just as a repair ends may have the decision that an effect needs. */
final class HoldsInAnOutageTest {
  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;
  private final MemoryCluster cluster = unpick.cluster();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPaymentWaitsForADecisionThatIsOutOfSight(boolean coordinatorRestarts) {
    shop.overpay("ann");
    unpick.revoke("nobody");
    Group returns = cluster.partitionOf("returns", "ann");
    var isAsked = new AtomicBoolean();
    cluster
        .network()
        .setTap(
            (_, to, message) -> {
              if (to == returns.number()
                  && Envelope.CODEC.decode(message).frames().stream()
                      .anyMatch(HoldsInAnOutageTest::isSearch)) {
                isAsked.set(true);
              }
            });
    unpick.startRevoking("bot");
    assertThat(cluster.timeline().runUntil(isAsked::get, Duration.ofSeconds(5))).isTrue();
    returns.stop(0);
    if (coordinatorRestarts) {
      cluster.coordinator().restart();
    }
    cluster.timeline().runFor(Duration.ofSeconds(40));
    assertThat(shop.payments("ann")).containsExactly(20_000L);
    assertThat(shop.corrections("ann")).isEmpty();

    returns.start();
    unpick.settle();
    shop.answer("rerun");
    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 2000L);
    assertThat(shop.corrections("ann")).hasSize(1);
  }

  private static boolean isSearch(Frame frame) {
    return frame instanceof Frame.Review(byte[] body)
        && ReviewMessage.CODEC.decode(body) instanceof ReviewMessage.Step;
  }
}
