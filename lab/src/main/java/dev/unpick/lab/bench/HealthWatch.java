package dev.unpick.lab.bench;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.NodeList;
import dev.unpick.lab.load.Latencies;
import dev.unpick.lab.load.Span;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Divides a run into stretches by which nodes were missing, as the cluster itself saw them. So the
 * run need not know who caused the faults, or when. The cluster notices one a few seconds late.
 */
final class HealthWatch implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /**
   * Live traffic while the same nodes were missing.
   *
   * @param fromS from the start of the watch
   * @param missing the nodes that did not answer, and whose replicas had not all been rebuilt
   */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Stretch(
      double fromS,
      double seconds,
      List<String> missing,
      long liveRate,
      double p50Ms,
      double p99Ms,
      double maxMs,
      double leastSecondShare) {}

  private final NavigableMap<Long, List<String>> missingSince = new ConcurrentSkipListMap<>();
  private volatile boolean stopping;

  HealthWatch(long startMicros) {
    missingSince.put(startMicros, List.of());
  }

  HealthWatch polling(Operator operator) {
    Thread.ofPlatform().name("health watch").daemon().start(() -> poll(operator));
    return this;
  }

  void observe(NodeList list, long nowMicros) {
    // A coordinator that has just been elected has not polled anybody yet.
    if (list.nodes().stream().anyMatch(node -> node.health().equals("unknown"))) {
      return;
    }
    List<String> missing =
        list.nodes().stream()
            .filter(node -> !node.health().equals("up") && node.replicas() > 0)
            .map(NodeList.Node::name)
            .toList();
    if (!missing.equals(missingSince.lastEntry().getValue())) {
      missingSince.put(nowMicros, missing);
    }
  }

  boolean isWhole() {
    return missingSince.lastEntry().getValue().isEmpty();
  }

  List<Stretch> stretches(Latencies latencies, long endMicros) {
    NavigableMap<Long, List<String>> seen = missingSince.headMap(endMicros, false);
    return seen.entrySet().stream()
        .map(
            change -> {
              long from = change.getKey();
              var span =
                  new Span(from, Objects.requireNonNullElse(seen.higherKey(from), endMicros));
              return new Stretch(
                  new Span(seen.firstKey(), from).seconds(),
                  span.seconds(),
                  change.getValue(),
                  latencies.writesPerSecond(span),
                  latencies.percentileMillis(span, 50),
                  latencies.percentileMillis(span, 99),
                  latencies.percentileMillis(span, 100),
                  latencies.leastSecondShare(span));
            })
        .toList();
  }

  @Override
  public void close() {
    stopping = true;
  }

  private void poll(Operator operator) {
    while (!stopping) {
      try {
        observe(UnpickClient.await(operator.nodes()), Span.nowMicros());
      } catch (RefusedException unavailable) {
        // The coordinator's leader is being replaced.
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }
}
