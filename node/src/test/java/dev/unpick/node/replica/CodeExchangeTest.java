package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.THREE;
import static dev.unpick.node.replica.CounterCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.services.KeptCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CodeExchangeTest {
  @Test
  void aRottenReleaseIsReplacedAndNeverPassedOn(@TempDir Path root) throws IOException {
    var jars =
        List.of(new Cluster.Jar(Files.write(root.resolve("old.jar"), new byte[4000]), Map.of()));
    long release = Fingerprint.of(jars);
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      List<KeptCode> kept = THREE.stream().map(name -> new KeptCode(cluster.data(name))).toList();
      kept.get(1).keep(release, jars);
      Path sound = kept.get(1).fileOf(release);
      byte[] rotten = Files.readAllBytes(sound);
      rotten[rotten.length / 2] ^= 1;
      Files.createDirectories(cluster.data("a").resolve("code"));
      Files.write(kept.get(0).fileOf(release), rotten);

      cluster.startAll();

      Path fetched = kept.get(2).fileOf(release);
      await("c has a copy", () -> Files.exists(fetched));
      assertThat(fetched).hasSameBinaryContentAs(sound);
      await("a's is mended", () -> areSame(kept.get(0).fileOf(release), sound));
    }
  }

  @Test
  void aNewcomerGetsThemThoughTheNodeThatItsMoveKeepsIsDead(@TempDir Path root) throws IOException {
    var jars =
        List.of(new Cluster.Jar(Files.write(root.resolve("old.jar"), new byte[4000]), Map.of()));
    long release = Fingerprint.of(jars);
    try (var cluster = new CounterCluster(root, List.of(THREE))) {
      for (String name : THREE) {
        new KeptCode(cluster.data(name)).keep(release, jars);
      }
      cluster.startAll().add(0);
      cluster.kill("c");
      cluster.reconfigure(List.of("c", "d", "e"));
      cluster.start("d");

      await("d has a copy", () -> Files.exists(new KeptCode(cluster.data("d")).fileOf(release)));
    }
  }

  private static boolean areSame(Path one, Path other) {
    try {
      return Files.mismatch(one, other) < 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
