package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.stream.Stream;

/** A copy of each partition without drafts, in which nothing expires, for checkers to read. */
final class Replicas {
  private final List<MemoryStore> stores;

  Replicas(Catalog catalog) {
    stores = Stream.generate(MemoryStore::new).limit(catalog.partitionCount()).toList();
  }

  void committed(int partition, Batch batch) {
    List<Batch.Put> puts =
        batch.puts().stream().filter(put -> put.space() < Spaces.ofEpoch(0)).toList();
    stores
        .get(partition - 1)
        .apply(new Batch(batch.id(), batch.follows(), puts, List.of(), batch.records(), 0));
  }

  /** From partition 1 on. */
  List<MemoryStore> stores() {
    return stores;
  }
}
