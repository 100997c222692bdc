package dev.unpick.oracle;

import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Store;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The partitions' stores, from partition 1 on, and where a replay of them starts.
 *
 * @param fromClock no store has dropped an action from this clock value on. 0 if none has at all
 */
record Histories(List<Store> stores, long fromClock) {
  int partitions() {
    return stores.size();
  }

  /** How many were recorded, the expired ones included. */
  long actionsEver() {
    return stores.stream().mapToLong(Store::recordCount).sum();
  }

  Feed feed(int partition, Executor reader) {
    return new Feed(partition, stores.get(partition - 1), fromClock, partitions(), reader);
  }

  List<Feed> feeds(Executor readers) {
    return IntStream.rangeClosed(1, partitions()).mapToObj(each -> feed(each, readers)).toList();
  }

  /** Visits a partition's actions in position order, on the calling thread. */
  void forEach(int partition, Consumer<Revised> visitor) {
    Feed feed = feed(partition, Runnable::run);
    for (Revised entry = feed.next(); entry != null; entry = feed.next()) {
      visitor.accept(entry);
    }
  }
}
