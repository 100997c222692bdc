package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.testkit.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A copy of each partition without drafts, in which nothing expires, for checkers to read. It has
 * each revised action whole.
 */
final class Replicas {
  private final List<MemoryStore> stores = new ArrayList<>();
  private final List<RevisionWatch> watches = new ArrayList<>();

  Replicas(Catalog catalog) {
    for (int partition = 1; partition <= catalog.partitionCount(); partition++) {
      stores.add(new MemoryStore());
      watches.add(new RevisionWatch());
    }
  }

  void wentBack(Group partition) {
    stores.set(partition.number() - 1, new MemoryStore());
    watches.set(partition.number() - 1, new RevisionWatch());
    partition.log().forEach(batch -> committed(partition.number(), batch));
  }

  /** All of a store's live actions after a clock value, and not only a page of them. */
  static List<Action> actions(Store store, long afterClock) {
    return new Archive(store).actions(afterClock, Quota.ofBytes(Long.MAX_VALUE));
  }

  /** Every action of a store with its revisions. */
  static NavigableMap<Position, Revised> history(Store store) {
    var history = new TreeMap<Position, Revised>();
    var archive = new Archive(store);
    actions(store, 0).forEach(action -> history.put(action.position(), Revised.never(action)));
    archive.forEachRevised(revised -> history.put(revised.action().position(), revised));
    return history;
  }

  /** Returns the batch, with a put for each action whose revisions it may have changed. */
  Batch committed(int partition, Batch batch) {
    var all = new ArrayList<>(batch.puts());
    all.addAll(watches.get(partition - 1).apply(batch));
    List<Batch.Put> kept = all.stream().filter(Replicas::isKept).toList();
    stores
        .get(partition - 1)
        .apply(new Batch(batch.id(), batch.follows(), kept, List.of(), batch.records(), 0));
    return batch.withPuts(all);
  }

  private static boolean isKept(Batch.Put put) {
    return put.space() >= Spaces.ofRevisions(0)
        ? put.key()[0] == Tables.Revisions.HOLDINGS
        : put.space() < Spaces.ofEpoch(0) && put.space() != Spaces.REVISION_INDEX;
  }

  /** That of a partition's last live action, or 0. */
  long lastClock(int partition) {
    return history(stores.get(partition - 1)).descendingKeySet().stream()
        .filter(Position::isLive)
        .mapToLong(Position::clock)
        .findFirst()
        .orElse(0);
  }

  /** From partition 1 on. */
  List<MemoryStore> stores() {
    return stores;
  }
}
