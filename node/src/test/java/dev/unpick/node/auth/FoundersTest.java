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

  @Test
  void aNodeThatIsAddedBeforeTheFirstStartGetsOneToo() throws IOException {
    createSecrets();
    createSecrets(", {name: b, data: two, port: 7102}");

    assertThat(Founders.mayFound(folder.resolve("two"))).isTrue();
  }

  @Test
  void aNewDiskGetsNone_thoughAnotherNodesPermitLiesUnused() throws IOException {
    String second = ", {name: b, data: two, port: 7102}";
    createSecrets(second);
    Folders.delete(folder.resolve("two"));

    createSecrets(second);

    assertThat(Founders.mayFound(folder.resolve("two"))).isFalse();
  }

  @Test
  void aClusterOnSeveralMachinesGetsNone() throws IOException {
    createSecrets(", {name: b, host: 192.0.2.1, port: 7100}");

    assertThat(Founders.mayFound(folder.resolve("one"))).isFalse();
  }

  private void createSecrets(String... moreNodes) throws IOException {
    String text =
        """
        name: lone
        replicas: 1
        services: [{name: any}]
        nodes: [{name: a, data: one, port: 7100}%s]
        """
            .formatted(String.join("", moreNodes));
    Path file = Files.writeString(folder.resolve("cluster.yaml"), text);
    var local = new LocalCluster(ClusterFile.read(file));
    KeyRing.createIfMissing(local.cluster().secrets());
    local.permitFounding();
  }
}
