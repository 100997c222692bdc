package dev.unpick.node.replica;

import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.disk.SegmentLog;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The actions in a folder that {@link ReplicaFolder#keep} has put aside. */
public final class KeptReplica implements AutoCloseable {
  private static final Pattern NAME = Pattern.compile("group-(\\d{1,9})\\.kept-\\d+");
  private static final long SEGMENT_BYTES = 8 << 20;

  private final int group;
  private final DiskStore store;

  /** By clock value, those that only the log has. The last may never have committed. */
  private final NavigableMap<Long, byte[]> logged = new TreeMap<>();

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

  private void read(SegmentLog log) throws IOException {
    long lastBatch = store.lastBatch();
    for (long index = store.checkpointIndex() + 1; index <= log.lastIndex(); index++) {
      byte[] entry = log.read(index);
      if (entry == null) {
        throw new IOException("Its log lacks entry " + index);
      }
      if (LogRecord.decode(entry) instanceof LogRecord.Data data) {
        Batch batch = RunningReplica.decode(data.bytes()).batch();
        if (batch.follows() == lastBatch) {
          lastBatch = batch.id();
          batch.records().forEach(it -> logged.put(it.clock(), it.bytes()));
        }
      }
    }
  }

  public int group() {
    return group;
  }

  /** Oldest first. Only the last page is empty. */
  public List<Action> actionsAfter(long clock, int limit) {
    List<Action> stored = new Archive(store).actions(clock, limit);
    return !stored.isEmpty()
        ? stored
        : logged.tailMap(clock, false).values().stream()
            .limit(limit)
            .map(HistoryCodec.ACTION::decode)
            .toList();
  }

  @Override
  public void close() {
    store.close();
  }
}
