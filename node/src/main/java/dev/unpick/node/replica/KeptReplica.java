package dev.unpick.node.replica;

import dev.unpick.core.coordinator.StoredOrders;
import dev.unpick.core.outbox.StoredEffects;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.disk.SegmentLog;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The history in a folder that {@link ReplicaFolder#keep} has put aside. */
public final class KeptReplica implements DroppedActions.Source, AutoCloseable {
  private static final Pattern NAME = Pattern.compile("group-(\\d{1,9})\\.kept-\\d+");
  private static final long SEGMENT_BYTES = 8 << 20;

  private final int group;
  private final DiskStore store;

  public KeptReplica(Path folder) throws IOException {
    Matcher name = NAME.matcher(Folders.name(folder.toRealPath()));
    if (!name.matches()) {
      throw new IllegalArgumentException(folder + " is not named like group-N.kept-1");
    }
    group = Integer.parseInt(name.group(1));
    store = DiskStore.open(folder.resolve("store"), StoreOptions.DEFAULT);
    try (var log =
        new SegmentLog(
            folder.resolve("raft/log"), SEGMENT_BYTES, _ -> {}, KeptReplica::requireOnlyTorn)) {
      read(log);
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  private static void requireOnlyTorn(SegmentLog.Remains remains) throws IOException {
    if (remains.writtenThrough() != 0) {
      throw new IOException(remains.file() + " is damaged");
    }
  }

  /** The last batches may never have committed. Closing drops them all from the store again. */
  private void read(SegmentLog log) throws IOException {
    for (long index = store.checkpointIndex() + 1; index <= log.lastIndex(); index++) {
      byte[] entry = log.read(index);
      if (entry == null) {
        throw new IOException("Its log lacks entry " + index);
      }
      if (LogRecord.decode(entry) instanceof LogRecord.Data data) {
        var _ = store.apply(RunningReplica.decode(data.bytes()).batch());
      }
    }
  }

  public int group() {
    return group;
  }

  @Override
  public List<Action> actionsAfter(long clock, int limit) {
    return new Archive(store).actions(clock, limit);
  }

  /** Once for each repair that lists it, with the clock value of its last attempt. */
  public void forEachRepairedEffect(ObjLongConsumer<OutsideEffect> visitor) {
    if (group != Catalog.COORDINATOR) {
      StoredEffects.forEach(store, visitor);
    }
  }

  public void forEachOrder(ObjLongConsumer<RepairView.Order> inRepair, Consumer<AuditEntry> other) {
    if (group == Catalog.COORDINATOR) {
      var orders = new StoredOrders(store);
      orders.forEachInRepair(inRepair);
      orders.forEachOutsideRepairs(other);
    }
  }

  public List<Ruling> rulingsOf(long repair) {
    return new StoredOrders(store).rulingsOf(repair);
  }

  @Override
  public void close() {
    store.close();
  }
}
