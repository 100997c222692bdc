package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nobody can work out a decision's {@code seen} from a guess at the values behind it. */
@Timeout(60)
class SealedSeenTest {
  @Test
  void seenDependsOnTheClustersKey(@TempDir Path folder) throws Exception {
    try (ShopCluster shop = new ShopCluster(folder, 1, "").start()) {
      String admin = shop.token("admin", Role.OPERATOR);
      post(
          shop,
          shop.token("bot", Role.AGENT),
          "insert",
          "{'service':'shop','table':'items','key':'tea','fields':{'price':4}}");
      post(
          shop,
          admin,
          "invoke",
          "{'service':'sales','handler':'quote','input':{'id':1,'item':'tea'}}");
      post(
          shop,
          admin,
          "revocations",
          "{'targets':[{'principal':'bot'}],'reason':'r','apply':true}");
      while (!shop.send(admin, "GET", "/v1/repairs/1", "").body().contains("\"state\":\"done\"")) {
        Thread.sleep(20);
      }
      List<JsonNode> before = seen(shop, admin);

      KeyRing.rotate(shop.cluster.secrets());
      String next =
          new Tokens(shop.cluster.name(), KeyRing.retireOlder(shop.cluster.secrets()))
              .mint(Identity.of("admin", Role.OPERATOR, Duration.ofHours(1)));
      List<JsonNode> after = seen(shop, next);

      assertThat(after).hasSize(2).doesNotContainAnyElementsOf(before);
      String id = get(shop, next, "/v1/decisions").findValue("id").asText();
      String keep = "{'choice':'keep','reason':'r','ids':['" + id + "'],'seen':%s}";
      assertThat(post(shop, next, "decisions", keep.formatted(before.getFirst())).statusCode())
          .isEqualTo(409);
      assertThat(post(shop, next, "decisions", keep.formatted(after.getFirst())).statusCode())
          .isEqualTo(200);
    }
  }

  /** The one decision's, and its group's. */
  private static List<JsonNode> seen(ShopCluster shop, String token) throws Exception {
    return List.of(
        get(shop, token, "/v1/decisions").findValue("seen"),
        get(shop, token, "/v1/decisions/groups").findValue("seen"));
  }

  private static JsonNode get(ShopCluster shop, String token, String path) throws Exception {
    return Json.read(shop.send(token, "GET", path, "").body(), JsonNode.class);
  }

  private static HttpResponse<String> post(ShopCluster shop, String token, String path, String json)
      throws Exception {
    return shop.send(token, "POST", "/v1/" + path, json.replace('\'', '"'));
  }
}
