package dev.unpick.node.auth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoundersTest {
  @TempDir Path folder;

  @Test
  void upNotesThem_andTheyCountWhileTheirDataExists() throws IOException {
    Cluster first = cluster("name: a, data: one");
    new LocalCluster(first).createSecrets();
    Files.createDirectory(folder.resolve("one"));

    assertThat(Files.getPosixFilePermissions(first.secrets().resolve("founders")))
        .contains(PosixFilePermission.OTHERS_READ);
    assertThat(Founders.areAllGone(first)).isFalse();
    for (String edited : new String[] {"name: a, data: two", "name: b, data: two"}) {
      new LocalCluster(cluster(edited)).createSecrets();
      assertThat(Founders.areAllGone(cluster(edited))).isTrue();
    }
    Files.delete(folder.resolve("one"));
    assertThat(Founders.areAllGone(cluster("name: b, data: two"))).isFalse();
  }

  @Test
  void thoseOfOtherMachinesAlwaysCount() throws IOException {
    Cluster first = cluster("name: a, host: 192.0.2.1");
    KeyRing.createIfMissing(first.secrets());
    Founders.note(first);
    Cluster moved = cluster("name: a, host: 192.0.2.2");
    Founders.note(moved);

    assertThat(Founders.areAllGone(first)).isFalse();
    assertThat(Founders.areAllGone(moved)).isTrue();
  }

  private Cluster cluster(String node) throws IOException {
    String text =
        "name: lone\nreplicas: 1\nservices: [{name: any}]\nnodes: [{%s, port: 7100}]\n"
            .formatted(node);
    return ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), text));
  }
}
