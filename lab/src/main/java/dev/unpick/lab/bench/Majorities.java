package dev.unpick.lab.bench;

import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.Latencies;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Catalog;
import dev.unpick.model.history.Reads;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the writes that kills had to delay from those that they need not. A write had its
 * majorities if its own group and each that it read had one, from when it was due to its answer.
 */
final class Majorities implements LoadGenerator.Listener {
  private static final long UNSAVED = -1;

  private record Answered(long dueMicros, long endedMicros, int partition, long clock) {}

  /** A node from its kill until it was ready, in seconds since the order. */
  record Restart(String node, double killed, double ready) {}

  private record Absence(String node, Span span) {}

  private final Catalog catalog;
  private final List<List<String>> replicas;
  private final Queue<Answered> writes = new ConcurrentLinkedQueue<>();
  private final Queue<Absence> absences = new ConcurrentLinkedQueue<>();

  /** The replicas are the names of each group's nodes, by its number. */
  Majorities(Catalog catalog, List<List<String>> replicas) {
    this.catalog = catalog;
    this.replicas = replicas;
  }

  /** Notes the time from a node's kill until it was ready again. */
  void wasDown(String node, Span span) {
    absences.add(new Absence(node, span));
  }

  @Override
  public void answered(long dueMicros, long endedMicros, Task task, Gateway.Result result) {
    if (!task.nearDamage()) {
      writes.add(
          result instanceof Gateway.Saved(var action)
              ? new Answered(dueMicros, endedMicros, action.partition(), action.position().clock())
              : new Answered(dueMicros, endedMicros, partitionOf(task), UNSAVED));
    }
  }

  /** Of the writes that were due in a span. The stores are the partitions', from 1 on. */
  void report(Span during, List<? extends Store> stores, Figures figures) {
    var gaps = new HashMap<Integer, List<Span>>();
    for (int group = 1; group < replicas.size(); group++) {
      gaps.put(group, withoutMajority(replicas.get(group)));
    }
    var latencies = new Latencies();
    long count = 0;
    for (Answered write : writes) {
      if (during.contains(write.dueMicros()) && hadMajorities(write, gaps, stores)) {
        latencies.recordLatency(write.dueMicros(), write.endedMicros(), false);
        count++;
      }
    }
    @Nullable Double p99 = count == 0 ? null : latencies.percentileMillis(during, 99);
    figures.put("live_p99_ms_with_majority", p99).put("writes_with_majority", count);
    figures.put("restarts", restartsIn(during));
  }

  private List<Restart> restartsIn(Span during) {
    LongToDoubleFunction seconds = micros -> new Span(during.fromMicros(), micros).seconds();
    return absences.stream()
        .map(
            one ->
                new Restart(
                    one.node(),
                    seconds.applyAsDouble(one.span().fromMicros()),
                    seconds.applyAsDouble(one.span().toMicros())))
        .sorted(Comparator.comparingDouble(Restart::killed))
        .toList();
  }

  private static boolean hadMajorities(
      Answered write, Map<Integer, List<Span>> gaps, List<? extends Store> stores) {
    var life = new Span(write.dueMicros(), write.endedMicros());
    return Stream.concat(Stream.of(write.partition()), partitionsRead(write, stores))
        .flatMap(group -> gaps.getOrDefault(group, List.of()).stream())
        .noneMatch(life::overlaps);
  }

  private static Stream<Integer> partitionsRead(Answered write, List<? extends Store> stores) {
    return write.clock() == UNSAVED
        ? Stream.empty()
        : new Archive(stores.get(write.partition() - 1))
            .actions(write.clock() - 1, 1).stream()
                .flatMap(action -> action.run().reads().remotes().stream())
                .map(Reads.Remote::partition);
  }

  private List<Span> withoutMajority(List<String> nodes) {
    List<Absence> own = absences.stream().filter(one -> nodes.contains(one.node())).toList();
    List<Long> moments =
        own.stream()
            .flatMap(one -> Stream.of(one.span().fromMicros(), one.span().toMicros()))
            .sorted()
            .distinct()
            .toList();
    var gaps = new ArrayList<Span>();
    for (int index = 1; index < moments.size(); index++) {
      var span = new Span(moments.get(index - 1), moments.get(index));
      long down =
          own.stream()
              .filter(one -> one.span().overlaps(span))
              .map(Absence::node)
              .distinct()
              .count();
      if (2 * down >= nodes.size()) {
        gaps.add(span);
      }
    }
    return gaps;
  }

  private int partitionOf(Task task) {
    return catalog.serviceOrThrow(task.write().service()).partitionOf(task.write().key());
  }
}
