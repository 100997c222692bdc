package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.THREE;
import static dev.unpick.node.replica.CounterCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.ReplicaStatus.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two groups were resumed on c, and the operator wants what the others have brought back. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForkedGroupsTest {
  private static final int IDLE = 0;
  private static final int BUSY = 1;

  @TempDir Path root;

  @Test
  void aGroupThatTheWinnersHadNotWrittenToAwaitsTheChoiceToo() throws IOException {
    try (var cluster =
        new CounterCluster(root, List.of(List.of("c", "d", "e"), THREE)).startAll()) {
      long idle = cluster.add(IDLE);
      cluster.awaitCaughtUp("d");
      cluster.kill("d");
      // This needs c, which so has all that d has, whatever elections there are.
      cluster.add(IDLE);
      cluster.add(BUSY);
      List.of("e", "c").forEach(cluster::kill);
      cluster.add(BUSY);
      long busy = cluster.add(BUSY);
      List.of("a", "b").forEach(cluster::kill);
      cluster.start("c");
      await(
          "c runs",
          () -> cluster.node("c").localStatus().stream().allMatch(ReplicaStatus::running));
      cluster.node("out").resumeWithout(BUSY, Set.of("a", "b"), false).join();
      cluster.node("out").resumeWithout(IDLE, Set.of("d", "e"), false).join();
      assertThat(cluster.add(IDLE)).isGreaterThan(idle);

      cluster.start("a");
      await("a has stopped", () -> cluster.status("a").state() == State.FORKED);
      cluster.start("d");
      Path kept = cluster.data("d").resolve("group-0.kept-1");
      await(
          "d has judged", () -> Files.exists(kept) || cluster.status("d").state() == State.FORKED);
      assertThat(kept).doesNotExist();
      for (int group : List.of(IDLE, BUSY)) {
        await(
            "the operator sees it",
            () ->
                cluster.node("out").status(group).join().stream()
                    .anyMatch(it -> it.state() == State.FORKED));
      }

      assertThat(cluster.choose("a", "d")).containsExactly(IDLE, BUSY);

      assertThat(cluster.read(IDLE)).isEqualTo(idle);
      assertThat(cluster.read(BUSY)).isEqualTo(busy);
    }
  }
}
