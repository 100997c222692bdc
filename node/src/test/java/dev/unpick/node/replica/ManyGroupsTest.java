package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyGroupsTest {
  private static final int GROUPS = MemoryPool.FEW + 6;

  @TempDir Path root;

  @Test
  void groupsThatShareThreadsAndCachesOutliveAStopAndAKill() throws IOException {
    try (var cluster =
        new CounterCluster(root, Collections.nCopies(GROUPS, CounterCluster.THREE)).startAll()) {
      IntStream.range(0, GROUPS)
          .forEach(group -> CounterCluster.await("it has a count", () -> cluster.add(group) > 0));
      cluster.stop("b");
      cluster.start("b");
      cluster.awaitHealthy();
      cluster.kill("a");

      for (int group : IntStream.range(0, GROUPS).toArray()) {
        CounterCluster.await("it has kept its count", () -> cluster.read(group) > 0);
        assertThat(GroupsConfig.logFolder(cluster.data("b"), group).resolve("snapshots"))
            .isNotEmptyDirectory();
      }
    }
  }
}
