package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A handler may use up its input. Each attempt that a look-up cuts short leaves no trace in it. */
final class ChangedInputTest {
  record Basket(String id, List<String> items) {}

  private static final Basket BASKET = new Basket("front", List.of("tea", "bun", "jam"));

  private final Table item = Table.of("menu", "item");
  private final Field<Long> price = item.counter("price");
  private final Table till = Table.of("shop", "till");
  private final Field<Long> total = till.counter("total");
  private final Endpoint<Basket> sell = new Endpoint<>("shop", "sell", Basket.class, "id");
  private final Endpoint<Basket> pass = new Endpoint<>("shop", "pass", Basket.class, "id");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("menu").tables(item).build(),
          Service.named("shop")
              .tables(till)
              .handler(Handler.of(sell, 1, this::sell))
              .handler(Handler.of(pass, 1, (context, in) -> context.call("sale", sell, in)))
              .build());

  private void sell(Context context, Basket basket) {
    long sum = 0;
    while (!basket.items().isEmpty()) {
      sum += context.lookUp(item, basket.items().removeFirst()).get(price);
    }
    context.row(till, basket.id()).add(total, sum);
  }

  @BeforeEach
  void openTheShop() {
    Map.of("tea", 1, "bun", 10, "jam", 100)
        .forEach((name, cost) -> unpick.as("ann").insert(item, name, Map.of("price", cost)));
    unpick.as("ann").insert(till, "front", Map.of());
  }

  @Test
  void aRequestSeesItsInputAsSent() {
    unpick.as("ann").call(sell, BASKET);

    assertThat(unpick.get(total, "front")).isEqualTo(111);
  }

  @Test
  void soDoesACall() {
    unpick.as("ann").call(pass, BASKET);

    assertThat(unpick.get(total, "front")).isEqualTo(111);
  }

  @Test
  void soDoesAReplay() {
    unpick.as("bot").set(price, "bun", 20L);
    unpick.as("ann").call(sell, BASKET);

    unpick.revoke("bot");

    assertThat(unpick.get(total, "front")).isEqualTo(111);
    assertThat(unpick.decisions()).isEmpty();
  }
}
