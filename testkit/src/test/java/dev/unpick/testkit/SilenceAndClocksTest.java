package dev.unpick.testkit;

import static dev.unpick.testkit.ShopAndBank.RATE;
import static dev.unpick.testkit.ShopAndBank.TARIFFS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.Service;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The coordinator finds a service absent, whatever its own clock does meanwhile. */
final class SilenceAndClocksTest {
  private final TestCluster unpick =
      TestCluster.of(
          ShopAndBank.shop(),
          ShopAndBank.bank().build(),
          Service.named("post").tables(TARIFFS).build());

  @Test
  void aClockThatJumpsAheadAndBackDelaysNoPublishingInAnOutage() {
    unpick.as("ann").insert(TARIFFS, "a", Map.of("rate", 5));
    unpick.as("bot").set(RATE, "a", 1L);
    unpick.cluster().partitionOf("bank", "a").stop(0);
    Group coordinator = unpick.cluster().coordinator();
    coordinator.skew(Duration.ofMinutes(1));
    unpick.cluster().timeline().runFor(Duration.ofMillis(100));
    coordinator.skew(Duration.ZERO);

    unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(unpick.get(RATE, "a")).isEqualTo(5);
  }
}
