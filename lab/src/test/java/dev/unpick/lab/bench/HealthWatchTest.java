package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.unpick.client.wire.NodeList;
import dev.unpick.lab.bench.HealthWatch.Stretch;
import dev.unpick.lab.load.Latencies;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthWatchTest {
  private static final long SECOND = 1_000_000;

  private final HealthWatch watch = new HealthWatch(100 * SECOND);

  @Test
  void aNodeIsMissingUntilItsLastReplicaIsRebuilt() {
    var latencies = new Latencies();
    latencies.recordLatency(104 * SECOND, 105 * SECOND, false);

    watch.observe(only("up", 2), 101 * SECOND);
    watch.observe(only("silent", 2), 102 * SECOND);
    watch.observe(only("dead", 1), 105 * SECOND);
    assertThat(watch.isWhole()).isFalse();
    watch.observe(only("dead", 0), 107 * SECOND);

    assertThat(watch.isWhole()).isTrue();
    assertThat(watch.stretches(latencies, 110 * SECOND))
        .extracting(Stretch::fromS, Stretch::seconds, Stretch::missing, it -> it.maxMs() > 0)
        .containsExactly(
            tuple(0.0, 2.0, List.of(), false),
            tuple(2.0, 5.0, List.of("n1"), true),
            tuple(7.0, 3.0, List.of(), false));
  }

  @Test
  void aNewCoordinatorsIgnoranceIsNoFault() {
    watch.observe(only("unknown", 2), 101 * SECOND);

    assertThat(watch.isWhole()).isTrue();
  }

  private static NodeList only(String health, int replicas) {
    var node = new NodeList.Node("n1", "h1:7100", "a", health, "active", replicas, null, null);
    return new NodeList(1, List.of(node), List.of(), List.of(), null, null);
  }
}
