package dev.unpick.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FingerprintTest {
  private static long of(Path jar, Map<String, String> settings) {
    return Fingerprint.of(List.of(new Cluster.Jar(jar, settings)));
  }

  @Test
  void itFollowsBytesAndSettingsButNotThePlace(@TempDir Path folder) throws IOException {
    Path jar = Files.writeString(folder.resolve("one.jar"), "code");
    Path copy = Files.copy(jar, folder.resolve("copy.jar"));
    long ofJar = of(jar, Map.of());
    long ofFolder = of(folder, Map.of());

    assertThat(of(copy, Map.of())).isEqualTo(ofJar);
    assertThat(of(jar, Map.of("tax", "20"))).isNotEqualTo(ofJar);
    Files.writeString(jar, "edit");
    assertThat(of(jar, Map.of())).isNotEqualTo(ofJar);
    assertThat(of(folder, Map.of())).isNotEqualTo(ofFolder);
  }
}
