package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Request;
import dev.unpick.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of stopped nodes' folders are put back, on machines that have since held newer data. */
@Timeout(180)
class CopiedFoldersTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"n1 n2 n3", "n2 n3"})
  void aRestoredClusterIsAsItWasAtTheBackupAndCanBeRepaired(String copied) throws Exception {
    try (var cluster = new StoredCluster(folder, false)) {
      cluster.write("owner", Request.insert("shop", "items", "tea", grams(1)));
      cluster.write("bot", Request.set("shop", "items", "tea", grams(2)));
    }
    tar("-cf ../backup.tar " + copied);
    try (var cluster = new StoredCluster(folder, false)) {
      cluster.write("owner", Request.set("shop", "items", "tea", grams(3)));
    }

    Files.move(folder.resolve("data"), folder.resolve("lost"));
    Files.createDirectory(folder.resolve("data"));
    tar("-xf ../backup.tar");

    try (var cluster = new StoredCluster(folder, false)) {
      assertThat(cluster.takeNeededResume()).isEqualTo(!copied.contains("n1"));
      assertThat(cluster.read("shop", "items", "tea", "grams").asLong()).isEqualTo(2);
      cluster.awaitSettled(cluster.revoke("bot", true));
      assertThat(cluster.read("shop", "items", "tea", "grams").asLong()).isEqualTo(1);
    }
  }

  private static ObjectNode grams(int grams) {
    return Json.MAPPER.createObjectNode().put("grams", grams);
  }

  private void tar(String arguments) throws IOException, InterruptedException {
    var tar = new ProcessBuilder(("tar " + arguments).split(" "));
    assertThat(tar.directory(folder.resolve("data").toFile()).start().waitFor()).isZero();
  }
}
