package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one node has acknowledged, every node reads and lists. */
class ValuesAtTheLimitsTest {
  record Nest(String key, BigDecimal number, @Nullable Nest inner) {}

  private static final Endpoint<Nest> ECHO = new Endpoint<>("sales", "echo", Nest.class, "key");

  private static String nest(BigDecimal number, int depth) {
    var nest = new Nest("k", number, null);
    for (int level = 1; level < depth; level++) {
      nest = new Nest("k", number, nest);
    }
    return Json.write(nest);
  }

  @Test
  void aValueIsRefusedAtTheDoor_orElseComesBackExactlyThroughEveryNode(@TempDir Path folder)
      throws Exception {
    var services =
        List.of(
            Service.named("shop").tables(Shop.ITEMS).build(),
            Service.named("sales").handler(Handler.answering(ECHO, 1, (_, in) -> in)).build());
    try (var shop = new ShopCluster(folder, 3, "").start(services)) {
      String admin = shop.token("admin", Role.OPERATOR);
      var random = new SplittableRandom(1);
      for (int round = 0; round < 45; round++) {
        int node = round % 3;
        int digits = random.nextInt(98, 102);
        int depth = random.nextInt(30, 34);
        int scale = List.of(-100, -9, 0, 50, 100).get(random.nextInt(5));
        var number = new BigDecimal(new BigInteger("7".repeat(digits)), scale);
        String row = "\"service\":\"shop\",\"table\":\"items\",\"key\":\"k" + round + "\"";

        var edit =
            shop.send(
                node,
                admin,
                "POST",
                "/v1/upsert",
                "{%s,\"fields\":{\"price\":%s}}".formatted(row, number));
        var echo =
            shop.send(
                node,
                admin,
                "POST",
                "/v1/invoke",
                "{\"service\":\"sales\",\"handler\":\"echo\",\"input\":%s}"
                    .formatted(nest(number, depth)));

        if (digits > Limits.DECIMAL_DIGITS) {
          assertThat(List.of(edit.body(), echo.body())).allMatch(it -> it.contains("100 digits"));
          continue;
        }
        assertThat(echo.body())
            .contains(depth > Limits.JSON_DEPTH ? "32 deep" : nest(number, depth));
        String read = shop.send((node + 1) % 3, admin, "POST", "/v1/get", "{" + row + "}").body();
        assertThat(Json.read(read, JsonNode.class).at("/fields/price").decimalValue())
            .isEqualTo(number);
      }
      for (int node = 0; node < 3; node++) {
        for (String service : List.of("shop", "sales")) {
          var history = shop.send(node, admin, "GET", "/v1/export/history?service=" + service, "");
          assertThat(history.statusCode()).isEqualTo(200);
          assertThat(history.body()).contains("7".repeat(50));
        }
      }
    }
  }
}
