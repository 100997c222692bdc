package dev.unpick.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeployedFilesTest {
  @TempDir Path folder;

  @Test
  void aLayoutWithARolledBackServiceHasANameOfItsOwn() throws IOException {
    assertThat(namesWith("rolledBack: false")).containsExactly("layout-2.json");
    assertThat(namesWith("rolledBack: true")).hasSize(1).doesNotContain("layout-2.json");
  }

  private List<String> namesWith(String mark) throws IOException {
    String text =
        """
        name: test
        replicas: 1
        nodes: [{name: n1, port: 7100}]
        services: [{name: shop, attached: true, %s}]
        """
            .formatted(mark);
    Cluster cluster = ClusterFile.parse(folder.resolve("cluster.yaml"), text.getBytes(UTF_8));
    NodeSpec node = cluster.nodes().getFirst();
    LayoutRecord.save(cluster, node);
    return new DeployedFiles(node.data(), cluster.catalog(List.of())).list().files();
  }
}
