package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.backup.LedGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node's clock is minutes ahead. Time passes from node to node only with their messages. */
@Timeout(120)
class CommitTimesTest {
  @TempDir Path folder;

  @Test
  void anIdleGroupVouchesForATimeWithoutAnEntry_andItsNextLeaderKeepsToThat() throws IOException {
    try (var cluster = new CounterCluster(folder, List.of(CounterCluster.THREE))) {
      cluster.skews.put("a", Duration.ofMinutes(5));
      cluster.startAll();
      CounterCluster.await("it has counted", () -> cluster.add(0) > 0);
      LedGroup.End first =
          endAfter(cluster, List.of("a"), it -> it.through() > it.last().time().micros());
      LedGroup.End idle =
          endAfter(cluster, List.of("a"), it -> it.through() > first.through() + 100_000);
      assertThat(idle.last().time()).isEqualTo(first.last().time());

      cluster.kill("a");
      CounterCluster.await("it has counted again", () -> cluster.add(0) > 0);
      LedGroup.End next =
          endAfter(cluster, List.of("b", "c"), it -> it.last().batch() > idle.last().batch());

      assertThat(next.last().time().micros()).isGreaterThan(idle.through());
      assertThat(next.last().time().origin()).isEqualTo(idle.last().time().origin());
    }
  }

  @Test
  void aLeaderWithoutAMajorityVouchesOnlyForItsLastBatch() throws IOException {
    try (var cluster = new CounterCluster(folder, List.of(CounterCluster.THREE)).startAll()) {
      var led = new ArrayList<LedGroup>();
      CounterCluster.await("a leads", () -> led.addAll(cluster.node("a").led()));
      cluster.kill("b");
      cluster.kill("c");
      LedGroup.End end = led.getFirst().end().join();

      assertThat(end.through()).isEqualTo(end.last().time().micros());
    }
  }

  private static LedGroup.End endAfter(
      CounterCluster cluster, List<String> nodes, Predicate<LedGroup.End> wanted) {
    var found = new ArrayList<LedGroup.End>();
    CounterCluster.await(
        "a leader has got that far",
        () ->
            found.addAll(
                nodes.stream()
                    .flatMap(node -> cluster.node(node).led().stream())
                    .map(it -> it.end().join())
                    .filter(wanted)
                    .toList()));
    return found.getFirst();
  }
}
