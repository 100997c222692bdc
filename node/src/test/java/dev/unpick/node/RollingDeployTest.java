package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.auth.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
}
