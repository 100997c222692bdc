package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A scan's result waits for a direct edit that an absent service may yet make create its row. */
final class ScansInOutagesTest {
  record In(String key) {}

  private static final Table ORDERS = Table.of("shop", "orders");
  private static final Field<Long> SIZE = ORDERS.integer("size");
  private static final Table LINES = Table.scannable("shop", "lines");
  private static final Field<Long> PRICE = LINES.integer("price");
  private static final Table ACCOUNTS = Table.of("bank", "accounts");
  private static final Field<Long> LIMIT = ACCOUNTS.integer("limit");
  private static final Endpoint<In> COUNT = new Endpoint<>("shop", "count", In.class, "key");

  private static void count(Context context, In in) {
    context.row(ORDERS, in.key).set(SIZE, (long) context.scan(LINES, in.key + "/", 9).size());
  }

  @Test
  void anUpsertThatWaitsForItsRowHoldsACount() {
    Service shop =
        Service.named("shop")
            .tables(ORDERS, LINES)
            .handler(Handler.of(COUNT, 1, ScansInOutagesTest::count).writes(SIZE))
            .build();
    Service bank = Service.named("bank").tables(ACCOUNTS).build();
    var unpick = TestCluster.of(new Catalog().add(shop, 1).add(bank, 1), Settings.defaults("test"));
    Actor ann = unpick.as("ann");
    ann.insert(ORDERS, "a", Map.of());
    ann.insert(ACCOUNTS, "a", Map.of("limit", 50));
    unpick.as("bot").set(LIMIT, "a", 70L);
    unpick.as("eve").set(LIMIT, "a", 50L);
    unpick.as("eve").insert(LINES, "a/1", Map.of());
    ann.cite(ann.readRow(ACCOUNTS, "a").receipt()).upsert(LINES, "a/1", Map.of("price", 1));
    List.of("a/2", "a/3").forEach(key -> unpick.as("bot").insert(LINES, key, Map.of()));
    unpick.revoke("eve");
    unpick.as("till").call(COUNT, new In("a"));
    unpick.cluster().group(2).stop(0);

    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(4));

    assertThat(unpick.get(SIZE, "a")).isEqualTo(2);
    unpick.cluster().group(2).start();
    unpick.finish(repair);
    assertThat(unpick.get(PRICE, "a/1")).isEqualTo(1);
    assertThat(unpick.get(SIZE, "a")).isEqualTo(1);
  }
}
