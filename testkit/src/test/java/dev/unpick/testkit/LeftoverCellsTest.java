package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A row that no longer exists is still stored, while an outage holds one of its cells. */
final class LeftoverCellsTest {
  record Order(String key) {}

  private final Table orders = Table.of("shop", "orders");
  private final Field<Long> size = orders.integer("size");
  private final Table lines = Table.scannable("shop", "lines");
  private final Field<Long> price = lines.integer("price");
  private final Endpoint<Order> count = new Endpoint<>("shop", "count", Order.class, "key");
  private final Endpoint<Order> cap = new Endpoint<>("shop", "cap", Order.class, "key");

  private static long limit(Context context) {
    return context.lookUp(ShopAndBank.ACCOUNTS, "a").get(ShopAndBank.LIMIT);
  }

  private void cap(Context context, Order in) {
    long limit = limit(context);
    context.row(lines, in.key + "/2").set(price, limit);
  }

  private void count(Context context, Order in) {
    if (limit(context) < 100) {
      context.row(orders, in.key).set(size, (long) context.scan(lines, in.key + "/", 10).size());
    }
  }

  @Test
  void aScanThatOnlyAReplayMakesDoesNotFindIt() {
    var unpick =
        TestCluster.of(
            Service.named("shop")
                .tables(orders, lines)
                .handler(Handler.of(cap, 1, this::cap).writes(price))
                .handler(Handler.of(count, 1, this::count).writes(size))
                .build(),
            Service.named("bank").tables(ShopAndBank.ACCOUNTS).build());
    Actor ann = unpick.as("ann");
    ann.insert(ShopAndBank.ACCOUNTS, "a", Map.of("limit", 50));
    ann.insert(orders, "a", Map.of());
    ann.insert(lines, "a/1", Map.of());
    unpick.as("bot").set(ShopAndBank.LIMIT, "a", 500L);
    unpick.as("bot").insert(lines, "a/2", Map.of());
    ann.call(cap, new Order("a"));
    ann.call(count, new Order("a"));
    Group bank = unpick.cluster().partitionOf("bank", "a");
    bank.stop(0);

    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
    bank.start();
    unpick.finish(repair);

    assertThat(unpick.get(size, "a")).isEqualTo(1);
  }
}
