package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one node has acknowledged, every node reads and lists. */
class ValuesAtTheLimitsTest {
  record Nest(String key, BigDecimal number, @Nullable Nest inner) {}

  record Said(String key, String text) {}

  private static final Endpoint<Said> SAY = new Endpoint<>("sales", "say", Said.class, "key");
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

  @Test
  void soIsATextAtTheLimitOfItsSize_andTheJavaClientReadsIt(@TempDir Path folder) throws Exception {
    var services =
        List.of(
            Service.named("shop").tables(Shop.ITEMS).build(),
            Service.named("sales").handler(Handler.answering(SAY, 1, (_, in) -> in)).build());
    try (var shop = new ShopCluster(folder, 3, "").start(services);
        UnpickClient client = shop.client()) {
      String admin = shop.token("admin", Role.OPERATOR);
      var random = new SplittableRandom(1);
      var taken = new ArrayList<String>();
      for (int round = 0; round < 12; round++) {
        String letter = List.of("a", "\u00e9", "\u20ac", "\"").get(random.nextInt(4));
        int room = Limits.INPUT_CHARS - Json.write(new Said("k", "")).length() + round % 4 - 2;
        int each = Json.write(letter).length() - 2;
        String input =
            Json.write(new Said("k", letter.repeat(room / each) + "x".repeat(room % each)));

        var echo =
            shop.send(
                round % 3,
                admin,
                "POST",
                "/v1/invoke",
                "{\"service\":\"sales\",\"handler\":\"say\",\"input\":%s}".formatted(input));

        boolean fits = input.length() <= Limits.INPUT_CHARS;
        assertThat(echo.body().contains(fits ? input : "too-large")).as("round %s", round).isTrue();
        if (fits) {
          taken.add(input);
        }
      }
      assertThat(taken).hasSize(9);
      for (int node = 0; node < 3; node++) {
        var history = shop.send(node, admin, "GET", "/v1/export/history?service=sales", "");
        assertThat(taken.stream().filter(history.body()::contains).count()).isPositive();
      }
      Said said = Json.read(taken.getLast(), Said.class);
      JsonNode answer =
          client
              .call(
                  admin,
                  "POST",
                  "/v1/invoke",
                  Map.of("service", "sales", "handler", "say", "input", said),
                  JsonNode.class)
              .join();
      assertThat(answer.findValue("text").asText().equals(said.text)).isTrue();
    }
  }
}
