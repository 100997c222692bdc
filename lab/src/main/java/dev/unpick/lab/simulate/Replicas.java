package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A copy of each partition without drafts, in which nothing expires, for checkers to read. It has
 * each revised action whole.
 */
final class Replicas {
  private final List<MemoryStore> stores;
  private final List<MemoryStore> exact;

  Replicas(Catalog catalog) {
    stores = Stream.generate(MemoryStore::new).limit(catalog.partitionCount()).toList();
    exact = Stream.generate(MemoryStore::new).limit(catalog.partitionCount()).toList();
  }

  /** Returns the batch, with a put for each action whose revisions it changes. */
  Batch committed(int partition, Batch batch) {
    MemoryStore real = exact.get(partition - 1);
    List<Position> revised = revisedBy(batch, real);
    real.apply(batch);
    var all = new ArrayList<>(batch.puts());
    var archive = new Archive(real);
    for (Position position : revised) {
      byte[] whole = HistoryCodec.REVISED.encode(Objects.requireNonNull(archive.revised(position)));
      all.add(new Batch.Put(Spaces.REVISED, Keys.of(position), whole));
    }
    List<Batch.Put> kept =
        all.stream()
            .filter(put -> put.space() < Spaces.ofEpoch(0) && put.space() != Spaces.REVISION_INDEX)
            .toList();
    stores
        .get(partition - 1)
        .apply(new Batch(batch.id(), batch.follows(), kept, List.of(), batch.records(), 0));
    return new Batch(
        batch.id(), batch.follows(), all, batch.clears(), batch.records(), batch.expireBefore());
  }

  private static List<Position> revisedBy(Batch batch, Store before) {
    var revised = new ArrayList<Position>();
    for (Batch.Put put : batch.puts()) {
      byte[] page = put.space() == Spaces.REVISION_INDEX ? put.value() : null;
      for (var item :
          page == null ? List.<RevisionPage.Item>of() : RevisionPage.CODEC.decode(page).items()) {
        if (!item.refs().equals(RevisionPage.of(before, item.position()).refs(item.position()))) {
          revised.add(item.position());
        }
      }
    }
    return revised;
  }

  /** From partition 1 on. */
  List<MemoryStore> stores() {
    return stores;
  }
}
