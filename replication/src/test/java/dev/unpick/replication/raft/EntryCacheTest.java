package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.TextEntries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EntryCacheTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int ENTRIES = 40;

  @Test
  void aDeadFollowerCostsAGroupNoMoreThanItsShareOfTheNodesCache(@TempDir Path root)
      throws IOException {
    try (var cluster = new SimulatedCluster(root, 1, 1000)) {
      cluster.network.entryCache = new EntryCache(10_000_000, () -> 100);
      for (String node : NODES) {
        cluster.start(node, NODES);
      }
      cluster.runUntil("one leads", () -> !cluster.leaders().isEmpty());
      SimulatedCluster.Replica leader = cluster.leaders().getFirst();
      String dead = NODES.stream().filter(it -> !it.equals(leader.name)).findFirst().orElseThrow();
      cluster.kill(dead);

      for (int entry = 0; entry < ENTRIES; entry++) {
        String text = "x".repeat(20_000);
        var saved =
            TextEntries.propose(leader.log, leader.term, text, () -> leader.state.add(text));
        cluster.runUntil("it is saved", saved::isDone);
      }
      cluster.network.runFor(1000);
      assertThat(leader.log.cachedBytes()).isBetween(1L, 100_000L);

      cluster.start(dead, NODES);
      cluster.runUntil(
          "the follower has caught up from disk",
          () -> cluster.replicas.values().stream().allMatch(it -> it.state.size() == ENTRIES));
    }
  }
}
