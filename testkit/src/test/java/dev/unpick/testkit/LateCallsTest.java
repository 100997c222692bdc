package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A replaced leader's last call runs after the resume, behind a lost action's. */
final class LateCallsTest {
  private static final Table BANS = Table.of("shop", "bans");
  private static final Table LISTS = Table.of("depot", "lists");
  private static final Field<String> PACKED = LISTS.text("packed");
  private static final Endpoint<Order> ORDER =
      new Endpoint<>("shop", "order", Order.class, "customer");
  private static final Endpoint<Order> PACK =
      new Endpoint<>("depot", "pack", Order.class, "customer");

  record Order(String customer, String item) {}

  private static void order(Context context, Order order) {
    if (!context.lookUp(BANS, order.item).exists()) {
      context.call("pack", PACK, order);
    }
  }

  private static void pack(Context context, Order order) {
    Row list = context.row(LISTS, order.customer);
    String before = list.exists() ? list.get(PACKED) : "";
    (list.exists() ? list : list.insert()).set(PACKED, before + order.item);
  }

  private static Command orderOf(String item) {
    String input = Json.write(new Order("ann", item));
    return new Command.Invoke(Caller.of("clerk"), "", "order", input, List.of());
  }

  @Test
  void aCallThatARepairAddsStillFollowsIt() {
    Service shop =
        Service.named("shop")
            .tables(BANS)
            .handler(Handler.of(ORDER, 1, LateCallsTest::order))
            .build();
    Service depot =
        Service.named("depot")
            .tables(LISTS)
            .handler(Handler.of(PACK, 1, LateCallsTest::pack))
            .build();
    var unpick =
        TestCluster.of(new Catalog().add(shop, 1).add(depot, 1), Settings.defaults("test"));
    Group orders = unpick.cluster().group(1);
    unpick.as("bot").upsert(BANS, "y", Map.of());
    unpick.as("clerk").call(ORDER, new Order("ann", "a"));
    Group.StrayLog stray = orders.strand(Duration.ofMinutes(1));
    orders.submitToDeposed(orderOf("x"), _ -> {});
    orders.submitToDeposed(orderOf("y"), _ -> {});
    unpick.advance(Duration.ofSeconds(2));
    unpick.as("clerk").call(ORDER, new Order("ann", "-"));
    orders.resumeFrom(stray.point());
    stray.commitTheRest();
    unpick.advance(Duration.ofSeconds(4));
    orders.start();
    unpick.advance(Duration.ofSeconds(4));
    assertThat(unpick.get(PACKED, "ann")).isEqualTo("ax");

    unpick.revoke("bot");

    assertThat(unpick.get(PACKED, "ann")).isEqualTo("axy");
  }
}
