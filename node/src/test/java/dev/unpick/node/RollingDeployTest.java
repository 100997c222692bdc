package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.auth.Role;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that have restarted may have saved a write whose retry reaches one that has not. */
@Timeout(120)
class RollingDeployTest {
  private static final List<String> UNKNOWN =
      List.of(
          "{'op':'invoke','service':'returns','handler':'sell','input':{'item':'tea'}}",
          "{'op':'invoke','service':'shop','handler':'refund','input':{'item':'tea'}}",
          "{'op':'insert','service':'shop','table':'refunds','key':'tea','fields':{}}");

  @TempDir Path folder;

  @Test
  void aNodeThatHasYetToRestartRefusesNoNewNameForGood() throws Exception {
    Path jar = Files.createFile(folder.resolve("shop.jar"));
    FileTime built = Files.getLastModifiedTime(jar);
    try (var shop = new ShopCluster(folder, 1, "jars: [{path: shop.jar}]").start()) {
      assertEachIs(shop, "not-found");

      Files.setLastModifiedTime(jar, FileTime.fromMillis(1000));
      assertEachIs(shop, "unavailable");

      Files.setLastModifiedTime(jar, built);
      Path file = shop.cluster.file();
      String first = Files.readString(file);
      rewrite(file, first + "# Only a remark.\n", 1000);
      assertEachIs(shop, "not-found");

      rewrite(file, first.replace("{name: sales}", "{name: sales}, {name: returns}"), 2000);
      assertEachIs(shop, "unavailable");

      rewrite(file, first.replace("shop.jar", "shop-2.jar"), 3000);
      assertEachIs(shop, "unavailable");
    }
  }

  @Test
  void aNodeWhoseJarMisplacesAFieldIsNotReady_andAServiceCanBeAddedOneNodeAtATime()
      throws Exception {
    Table misplaced = Table.of("shop", "items");
    misplaced.text("colour");
    try (var shop = new ShopCluster(folder, 3, "").start()) {
      String admin = shop.token("admin", Role.OPERATOR);
      shop.restart(
          "n3", List.of(Service.named("shop").tables(misplaced).build(), Shop.SERVICES.getLast()));
      while (!shop.send(admin, "GET", "/v1/status", "").body().matches("(?s).*n3[^\"]*colour.*")) {
        Thread.sleep(50);
      }
      assertThat(shop.statusOf("n3", "/health/ready")).isEqualTo(503);

      Path file = shop.cluster.file();
      Files.writeString(
          file, Files.readString(file).replace("{name: sales}", "{name: sales}, {name: returns}"));
      var services = new ArrayList<>(Shop.SERVICES);
      services.add(Service.named("returns").build());
      for (String node : List.of("n3", "n2", "n1")) {
        shop.restart(node, services);
        while (shop.statusOf(node, "/health/ready") != 200) {
          Thread.sleep(50);
        }
      }
      while (!shop.send(admin, "GET", "/v1/admin/groups/4", "")
          .body()
          .matches("(?is).*\"state\":\"leader.*")) {
        Thread.sleep(50);
      }
    }
  }

  private static void rewrite(Path file, String text, long millis) throws Exception {
    Files.setLastModifiedTime(Files.writeString(file, text), FileTime.fromMillis(millis));
  }

  private static void assertEachIs(ShopCluster shop, String problem) throws Exception {
    String token = shop.token("agent", Role.AGENT);
    for (String request : UNKNOWN) {
      assertThat(shop.send(token, "POST", "/v1/batch", request.replace('\'', '"')).body())
          .as(request)
          .contains("urn:unpick:problem:" + problem);
    }
  }

  @Test
  void aNodeThatStartsLeadsNothingUntilItHasAskedForDeployments() throws Exception {
    String layout =
        """
        replicas: 1
        coordinator: {placement: [n2]}
        services: [{name: shop, placement: [[n1]]}, {name: sales, placement: [[n1]]}]
        """;
    try (var shop = new ShopCluster(folder, 2, "", layout).start()) {
      Path data = shop.cluster.nodeOrThrow("n1").data();
      StoredCluster.await("the topology", () -> TopologyCache.read(data).groups().size() == 3);
      shop.stop("n1");
      shop.stop("n2");

      shop.start("n1");

      String leads = "\"state\":\"leader";
      assertThat(shop.awaitAnswer(0, "/v1/admin/groups/1", "missed a deployment|" + leads))
          .contains("missed a deployment");
      shop.start("n2");
      shop.awaitAnswer(0, "/v1/admin/groups/1", leads);
    }
  }
}
