package dev.unpick.node.replica;

import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.replication.ReplicatedLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The actions in a running replica's store, and in the rest of its log as it is now. */
final class LoggedActions implements DroppedActions.Source {
  private final Store store;

  /** By clock value. A replica that has stopped applies nothing more. */
  private final NavigableMap<Long, byte[]> unapplied = new TreeMap<>();

  private long lastBatch;

  /** It blocks. */
  LoggedActions(Store store, ReplicatedLog log, long appliedIndex) {
    this.store = store;
    lastBatch = store.lastBatch();
    log.readAfter(appliedIndex, (_, entry) -> take(RunningReplica.decode(entry).batch()));
  }

  private boolean take(Batch batch) {
    if (batch.follows() == lastBatch) {
      lastBatch = batch.id();
      batch.records().forEach(record -> unapplied.put(record.clock(), record.bytes()));
    }
    return true;
  }

  @Override
  public List<Action> actionsAfter(long clock, int limit) {
    List<Action> stored = new Archive(store).actions(clock, limit);
    return !stored.isEmpty()
        ? stored
        : unapplied.tailMap(clock, false).values().stream()
            .limit(limit)
            .map(HistoryCodec.ACTION::decode)
            .toList();
  }
}
