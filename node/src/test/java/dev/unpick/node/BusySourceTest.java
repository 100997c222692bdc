package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Many partitions look rows up in one, whose own requests want all of its thread. */
@Timeout(180)
class BusySourceTest {
  private static final String LAYOUT =
      """
      replicas: 1
      coordinator: {nodes: [n1]}
      services: [{name: shop, nodes: [n2]}, {name: sales, partitions: 16, nodes: [n1]}]
      """;
  private static final Duration HANDLER_TIME = Duration.ofMillis(15);
  private static final int OPEN_SALES = 64;
  private static final int QUOTES = 1000;

  private final AtomicBoolean ended = new AtomicBoolean();

  @Test
  void itsReadersAreAllServed(@TempDir Path folder) throws Exception {
    Service slow =
        Service.named("shop")
            .tables(Shop.ITEMS)
            .handler(
                Handler.of(Shop.SELL, 1, (_, _) -> LockSupport.parkNanos(HANDLER_TIME.toNanos())))
            .build();
    try (var shop =
            new ShopCluster(folder, 2, "", LAYOUT).start(List.of(slow, Shop.SERVICES.getLast()));
        UnpickClient client = shop.client()) {
      String clerk = shop.token("clerk", Role.AGENT);
      var price = Json.MAPPER.createObjectNode().put("price", 1);
      client.write(clerk, Request.insert("shop", "items", "tea", price)).join();
      for (int seller = 0; seller < OPEN_SALES; seller++) {
        keepSelling(client, shop.token("seller-" + seller, Role.AGENT));
      }

      var served = new ArrayList<CompletableFuture<Boolean>>();
      for (int id = 0; id < QUOTES; id++) {
        var quote = Request.invoke(Shop.QUOTE, new Shop.Quote(id, "tea"));
        served.add(client.write(clerk, quote).handle((_, failure) -> failure == null));
        Thread.sleep(5);
      }
      long unserved = served.stream().filter(it -> !it.join()).count();
      ended.set(true);

      assertThat(unserved).isZero();
    }
  }

  private void keepSelling(UnpickClient client, String token) {
    if (!ended.get()) {
      var _ =
          client
              .write(token, Request.invoke(Shop.SELL, new Shop.Sell("tea", 1, null)))
              .whenCompleteAsync((_, _) -> keepSelling(client, token));
    }
  }
}
