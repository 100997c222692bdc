package dev.unpick.node.replica;

import static dev.unpick.node.replica.CounterCluster.THREE;
import static dev.unpick.node.replica.CounterCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.node.replica.ReplicaStatus.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two groups were resumed on c, and the operator wants what a and b have brought back. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForkedGroupsTest {
  private static final int BUSY = 0;
  private static final int IDLE = 1;
  private static final Set<String> GONE = Set.of("a", "b");

  @TempDir Path root;

  @Test
  void theLosersCanBeStoppedBeforeAnyWinnerServes() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE, THREE)).startAll()) {
      long saved = fork(cluster);

      cluster.node("out").haltLosers(BUSY, "a").join();

      await("nobody leads", () -> count(cluster, State.LEADER) == 0);
      assertThat(cluster.data("c").resolve("group-0.kept-1")).doesNotExist();
      cluster.node("out").chooseHistory(BUSY, "a").join();
      cluster.awaitCaughtUp("c");
      assertThat(cluster.read(BUSY)).isEqualTo(saved);
    }
  }

  @Test
  void aGroupThatTheWinnersHadNotWrittenToAwaitsTheChoiceToo() throws IOException {
    try (var cluster = new CounterCluster(root, List.of(THREE, THREE)).startAll()) {
      fork(cluster);
      Path kept = cluster.data("a").resolve("group-1.kept-1");

      await(
          "a has judged it",
          () ->
              Files.exists(kept)
                  || cluster.node("a").localStatus().stream()
                      .allMatch(it -> it.state() == State.FORKED));

      // An election in that group gives them an entry of their own.
      assumeThat("" + cluster.node("a").localStatus().getLast().problem())
          .doesNotContainPattern("never resumed. has [1-9]");
      KnownBug.stillBreaks(() -> assertThat(kept).doesNotExist());
    }
  }

  /** Returns the busy group's count on a and b. */
  private static long fork(CounterCluster cluster) throws IOException {
    cluster.add(BUSY);
    cluster.add(IDLE);
    cluster.awaitCaughtUp("c");
    await(
        "c has all of the idle group",
        () ->
            cluster.node("out").status(IDLE).join().stream()
                    .map(ReplicaStatus::appliedIndex)
                    .distinct()
                    .count()
                == 1);
    cluster.kill("c");
    cluster.add(BUSY);
    long saved = cluster.add(BUSY);
    GONE.forEach(cluster::kill);
    cluster.start("c");
    await(
        "c runs", () -> cluster.node("c").localStatus().stream().allMatch(ReplicaStatus::running));
    for (int group : List.of(BUSY, IDLE)) {
      cluster.node("out").resumeWithout(group, GONE, false).join();
      cluster.add(group);
    }
    cluster.start("a");
    cluster.start("b");
    await("they wait for a choice", () -> count(cluster, State.FORKED) == GONE.size());
    return saved;
  }

  private static long count(CounterCluster cluster, State state) {
    return cluster.node("out").status(BUSY).join().stream()
        .filter(it -> it.state() == state)
        .count();
  }
}
