package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.client.Request;
import dev.unpick.model.Json;
import dev.unpick.model.view.FeedPage;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HugeRowTest {
  private static final int FIELDS = 61;
  private static final String TEXT = "x".repeat(260_000);

  @Test
  void aRowNearItsLimitIsReadAndFollowedThroughANodeThatDoesNotLeadIt(@TempDir Path folder)
      throws Exception {
    Table books = Table.of("shop", "books");
    for (int field = 0; field < FIELDS; field++) {
      books.text("f" + field);
    }
    var services = List.of(Service.named("shop").tables(books).build(), Shop.SERVICES.getLast());
    try (var shop = new ShopCluster(folder, 3, "").start(services);
        var client = shop.client()) {
      String token = shop.token("ann", Role.STAFF);
      await(
          client.write(
              token, Request.insert("shop", "books", "k", Json.MAPPER.createObjectNode())));
      for (int field = 0; field < FIELDS; field++) {
        var fields = Json.MAPPER.createObjectNode().put("f" + field, TEXT);
        await(client.write(token, Request.set("shop", "books", "k", fields)));
      }
      int group = shop.cluster.catalog(services).serviceOrThrow("shop").partitionOf("k");
      int other = shop.statusOf("n1", "/health/groups/" + group) == 200 ? 1 : 0;

      String get = Json.write(Map.of("service", "shop", "table", "books", "key", "k"));
      assertThat(shop.send(other, token, "POST", "/v1/get", get).statusCode()).isEqualTo(200);
      String first = shop.send(other, token, "POST", "/v1/feed", "{\"service\":\"shop\"}").body();
      String next =
          Json.write(
              Map.of("service", "shop", "cursor", Json.read(first, FeedPage.class).cursor()));
      FeedPage page =
          Json.read(shop.send(other, token, "POST", "/v1/feed", next).body(), FeedPage.class);
      assertThat(page.unavailable()).isEmpty();
      assertThat(page.changes().stream().map(FeedPage.Row::key)).containsExactly("k");
    }
  }
}
