package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log's entries stay in the heap until a snapshot, however small they are. */
class KeptEntriesTest {
  @Test
  void aHundredReplicasKeepNoMoreEntriesThanFitADefaultNode() {
    long heap = 512 << 20;
    int measuredBytesPerEntry = 56;

    assertThat(100 * 2 * GroupsConfig.snapshotEntriesFor(heap, 100) * measuredBytesPerEntry)
        .isLessThan(heap / 16);
  }

  @Test
  void enoughSmallEntriesBringASnapshot(@TempDir Path root) throws IOException {
    try (var cluster = new CounterCluster(root, List.of(List.of("a")))) {
      cluster.snapshotBytes = 1 << 30;
      cluster.snapshotEntries = 20;
      cluster.startAll();

      assertThat(cluster.snapshotFiles("a")).isEmpty();
      for (int entry = 0; entry < 30; entry++) {
        cluster.add(0);
      }

      CounterCluster.await("a snapshot is sealed", () -> !cluster.snapshotFiles("a").isEmpty());
    }
  }

  @Test
  void manyReplicasLogsTogetherLeaveMostOfTheirDisk() {
    long disk = 40L << 30;

    assertThat(250 * 2 * GroupsConfig.snapshotBytesFor(disk, 250)).isLessThanOrEqualTo(disk / 4);
    assertThat(GroupsConfig.snapshotBytesFor(disk, 10)).isEqualTo(128 << 20);
  }
}
