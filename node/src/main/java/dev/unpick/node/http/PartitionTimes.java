package dev.unpick.node.http;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Query;
import dev.unpick.node.replica.Groups;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** How far the partitions' own clocks have dated their actions. */
record PartitionTimes(Catalog catalog, Groups groups) {
  /** A partition that is down may delay a block by no more. */
  private static final long PATIENCE_MILLIS = 500;

  /** A time after that of every action that the partitions which answer have acknowledged. */
  long afterAll() {
    List<CompletableFuture<Long>> times =
        IntStream.rangeClosed(1, catalog.partitionCount()).mapToObj(this::ask).toList();
    return times.stream().map(CompletableFuture::join).reduce(0L, Math::max);
  }

  private CompletableFuture<Long> ask(int partition) {
    return groups
        .execute(partition, List.of(new Query.ShowTime()))
        .thenApply(replies -> replies.getFirst() instanceof Query.Time time ? time.micros() : 0L)
        .completeOnTimeout(0L, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
  }
}
