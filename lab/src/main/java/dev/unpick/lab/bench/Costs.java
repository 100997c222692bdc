package dev.unpick.lab.bench;

import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.node.config.NodeSpec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a repair costs beyond live traffic, from the nodes' metrics. Call its steps in order, with
 * the traffic running throughout. A node that restarts loses its counts.
 */
final class Costs implements AutoCloseable {
  private static final Duration STEP = Duration.ofSeconds(2);

  /** The nodes are back at rest when a step takes at most this many times the earlier CPU. */
  private static final double AT_REST = 1.1;

  private static final Duration LONGEST_TAIL = Duration.ofSeconds(30);

  /** The counts of all nodes, at the mean time of their answers. */
  record Sample(double seconds, double cpuSeconds, double logBytes, double throttledSeconds) {}

  private final Testbed bed;
  private final NodeMetrics metrics;
  private @Nullable Sample quiet;
  private @Nullable Sample start;
  private @Nullable Sample done;
  private @Nullable Sample rested;

  Costs(Testbed bed) {
    this.bed = bed;
    metrics = new NodeMetrics(bed);
    // A node's first answer loads classes, which would count as live traffic.
    var _ = sample();
  }

  void baselineStarts() {
    quiet = sample();
  }

  void repairStarts() {
    start = sample();
  }

  void repairIsDone() {
    done = sample();
  }

  /** Waits for what the repair has left behind, such as compactions and garbage. */
  void awaitRest() {
    long deadline = Span.starting(Span.nowMicros(), LONGEST_TAIL).toMicros();
    double limit = AT_REST * liveRate(Sample::cpuSeconds);
    Sample now = sample();
    Sample last;
    do {
      last = now;
      LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), STEP).toMicros());
      now = sample();
    } while (rate(last, now, Sample::cpuSeconds) > limit && Span.nowMicros() < deadline);
    rested = now;
  }

  void report(long actions, Figures figures) {
    report(
        Objects.requireNonNull(quiet),
        Objects.requireNonNull(start),
        Objects.requireNonNull(done),
        Objects.requireNonNull(rested),
        actions,
        figures);
  }

  /** A lull after the repair earns it nothing. */
  static void report(
      Sample quiet, Sample start, Sample done, Sample rested, long actions, Figures figures) {
    double cores = rate(quiet, start, Sample::cpuSeconds);
    double bytesPerSecond = rate(quiet, start, Sample::logBytes);
    double cpu = excess(start, done, Sample::cpuSeconds, cores);
    double laterCpu = Math.max(0, excess(done, rested, Sample::cpuSeconds, cores));
    double bytes =
        excess(start, done, Sample::logBytes, bytesPerSecond)
            + Math.max(0, excess(done, rested, Sample::logBytes, bytesPerSecond));
    long each = Math.max(1, actions);
    figures
        .put("live_cores", Math.round(100 * cores) / 100.0)
        .put("extra_cpu_us", Math.round(1e6 * (cpu + laterCpu) / each))
        .put("deferred_cpu_us", Math.round(1e6 * laterCpu / each))
        .put("deferred_s", Math.round(10 * (rested.seconds() - done.seconds())) / 10.0)
        .put(
            "throttled_share",
            Math.round(100 * rate(start, done, Sample::throttledSeconds)) / 100.0)
        .put("log_bytes_per_action", Math.round(bytes / each));
  }

  @Override
  public void close() {
    metrics.close();
  }

  private double liveRate(ToDoubleFunction<Sample> count) {
    return rate(Objects.requireNonNull(quiet), Objects.requireNonNull(start), count);
  }

  private static double rate(Sample from, Sample to, ToDoubleFunction<Sample> count) {
    return excess(from, to, count, 0) / (to.seconds() - from.seconds());
  }

  private static double excess(
      Sample from, Sample to, ToDoubleFunction<Sample> count, double perSecond) {
    return count.applyAsDouble(to)
        - count.applyAsDouble(from)
        - perSecond * (to.seconds() - from.seconds());
  }

  private Sample sample() {
    List<Sample> nodes =
        bed.cluster().nodes().stream()
            .map(node -> CompletableFuture.supplyAsync(() -> ask(node), Thread::startVirtualThread))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    return new Sample(
        nodes.stream().mapToDouble(Sample::seconds).average().orElseThrow(),
        nodes.stream().mapToDouble(Sample::cpuSeconds).sum(),
        nodes.stream().mapToDouble(Sample::logBytes).sum(),
        nodes.stream().mapToDouble(Sample::throttledSeconds).average().orElseThrow());
  }

  private Sample ask(NodeSpec node) {
    NodeMetrics.Page page = metrics.of(node);
    return new Sample(
        Span.nowMicros() / 1e6,
        page.get("process_cpu_seconds_total"),
        page.get("unpick_proposed_bytes_total"),
        page.get("unpick_repair_throttled_seconds_total"));
  }
}
