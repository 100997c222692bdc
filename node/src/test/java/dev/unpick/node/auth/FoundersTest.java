package dev.unpick.node.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundersTest {
  @TempDir Path folder;

  @Test
  void newSecretsComeWithAPermit_andANewDiskGetsNone() throws IOException {
    Path data = folder.resolve("one");
    createSecrets();
    assertThat(Founders.mayFound(data)).isTrue();

    Folders.delete(data);
    createSecrets();

    assertThat(Founders.mayFound(data)).isFalse();
  }

  @Test
  void norDoesAClusterWhoseSecretsAreReplaced() throws IOException {
    Path data = Files.createDirectory(folder.resolve("one"));
    Files.createFile(LayoutRecord.fileIn(data));

    createSecrets();

    assertThat(Founders.mayFound(data)).isFalse();
  }

  private void createSecrets() throws IOException {
    String text =
        """
        name: lone
        replicas: 1
        services: [{name: any}]
        nodes: [{name: a, data: one, port: 7100}]
        """;
    Path file = Files.writeString(folder.resolve("cluster.yaml"), text);
    new LocalCluster(ClusterFile.read(file)).createSecrets();
  }
}
