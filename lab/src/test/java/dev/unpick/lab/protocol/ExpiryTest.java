package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Network;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What holds history back. */
final class ExpiryTest {
  record Order(String id) {}

  private static final Endpoint<Order> PLACE = new Endpoint<>("shop", "place", Order.class, "id");
  private static final Endpoint<Order> CHARGE = new Endpoint<>("bank", "charge", Order.class, "id");

  @Test
  void aDecisionThatItsPartitionCouldNotReportDoesNotExpire() {
    var unpick =
        TestCluster.of(
            new Catalog()
                .add(
                    Service.named("shop")
                        .handler(Handler.of(PLACE, 1, (c, in) -> c.call("charge", CHARGE, in)))
                        .build(),
                    1)
                .add(
                    Service.named("bank")
                        .handler(Handler.of(CHARGE, 1, ExpiryTest::charge))
                        .build(),
                    1),
            Settings.defaults("test"));
    MemoryCluster cluster = unpick.cluster();
    unpick.as("ann").call(PLACE, new Order("good"));
    int bank = cluster.partitionOf("bank", "bad").number();
    Network.Hold reports =
        cluster.network().hold((from, to) -> from == bank && to == Catalog.COORDINATOR);
    unpick.as("ann").call(PLACE, new Order("bad"));

    unpick.advance(Duration.ofDays(32));
    unpick.as("ann").call(PLACE, new Order("later"));
    reports.drop();
    unpick.advance(Duration.ofMinutes(1));

    assertThat(
            cluster
                .inspector(Viewer.operator("operator"))
                .decisions(DecisionFilter.OPEN, Paging.first(9))
                .items())
        .hasSize(1);
  }

  private static void charge(Context context, Order order) {
    if (order.id.equals("bad")) {
      throw new IllegalStateException("The card reader is broken");
    }
  }
}
