package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The coordinator is one thread, however many partitions a repair has. */
final class CoordinatorLoadTest {
  private static final int PARTITIONS = 200;
  private static final int FEES = 1500;
  private static final Endpoint<In> CHARGE = new Endpoint<>("fees", "charge", In.class, "key");
  private static final EffectKind<In> FEE =
      EffectKind.through("cards", "fee", In.class).reversedBy(it -> new In(it.key(), -it.number()));

  private final TestCluster unpick =
      TestCluster.of(new Catalog().add(fees(), PARTITIONS), Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  private static Service fees() {
    Handler<In> charge = Handler.of(CHARGE, 1, (on, in) -> on.effect("fee", FEE, in.key(), in));
    return Service.named("fees").effect(FEE).handler(charge).build();
  }

  @BeforeEach
  void chargeEverywhere() {
    unpick.settleAfterEachWrite(false);
    for (int number = 0; number < FEES; number++) {
      unpick.as("bot").call(CHARGE, new In("customer-" + number, 5));
    }
    unpick.settle();
  }

  @Test
  void theMoreBusyPartitions_theLessOftenEachReports() {
    cluster.partitionOf("fees", "customer-0").holdRepair(true);
    unpick.startRevoking("bot");
    cluster.timeline().runFor(Duration.ofMillis(300));

    AtomicInteger reports = count(true, Frame.Control.class::isInstance);
    cluster.timeline().runFor(Duration.ofSeconds(1));

    assertThat(reports).hasValueBetween(5000, 11_000);
  }

  private AtomicInteger count(boolean toCoordinator, Predicate<Frame> wanted) {
    var count = new AtomicInteger();
    cluster
        .network()
        .setTap(
            (_, to, message) -> {
              if (toCoordinator == (to == Catalog.COORDINATOR)
                  && Envelope.CODEC.decode(message).frames().stream().anyMatch(wanted)) {
                count.incrementAndGet();
              }
            });
    return count;
  }
}
