package dev.unpick.node.http;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Query;
import dev.unpick.node.replica.Groups;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Asks the partitions where in their histories an order falls. */
record PartitionTimes(Catalog catalog, Groups groups) {
  /** The clock values of those that answer in time. */
  Map<Integer, Long> ask(Duration patience) {
    var answers = new ConcurrentHashMap<Integer, Long>();
    CompletableFuture.allOf(
            IntStream.rangeClosed(1, catalog.partitionCount())
                .mapToObj(partition -> ask(partition, answers))
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, patience.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    return new TreeMap<>(answers);
  }

  private CompletableFuture<?> ask(int partition, Map<Integer, Long> answers) {
    return groups
        .execute(partition, List.of(new Query.ShowTime()))
        .thenAccept(
            replies -> {
              if (replies.getFirst() instanceof Query.Time time) {
                answers.put(partition, time.micros());
              }
            });
  }
}
