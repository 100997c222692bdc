package dev.unpick.replication.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.TextEntries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LargeAppendsTest {
  private static final List<String> NODES = List.of("a", "b", "c");

  @TempDir Path root;

  @Test
  void onlyAFewPeersHaveATurnAtOnce() {
    var appends = new LargeAppends();
    LargeAppends.Turn first = appends.claim("a");
    assertThat(List.of("b", "c", "d")).map(appends::claim).doesNotContainNull();

    assertThat(appends.claim("e")).isNull();
    first.end();
    assertThat(appends.claim("e")).isNotNull();
  }

  @Test
  void aLargeEntryWaitsWhileAnotherGroupSendsOneToThatPeer() throws IOException {
    try (var cluster = new SimulatedCluster(root, 1, 1000)) {
      for (String node : NODES) {
        cluster.start(node, NODES);
      }
      cluster.runUntil("one leads", () -> !cluster.leaders().isEmpty());
      SimulatedCluster.Replica leader = cluster.leaders().getFirst();
      SimulatedCluster.Replica busy =
          cluster.replicas.values().stream().filter(it -> it.term == 0).findFirst().orElseThrow();
      LargeAppends appends = requireNonNull(cluster.network.largeAppends.get(leader.name));
      LargeAppends.Turn otherGroups = requireNonNull(appends.claim(busy.name));

      var small = TextEntries.propose(leader.log, leader.term, "small", () -> {});
      cluster.runUntil("a small one arrives", () -> small.isDone() && busy.state.size() == 1);
      var large = TextEntries.propose(leader.log, leader.term, "x".repeat(7 << 20), () -> {});
      cluster.network.runFor(3000);
      assertThat(large).isCompletedWithValue(true);
      assertThat(busy.state.size()).isOne();

      otherGroups.end();
      cluster.runUntil("the large one arrives", () -> busy.state.size() == 2);
      assertThat(NODES).allMatch(node -> appends.claim(node) != null, "has its turn back");
    }
  }
}
