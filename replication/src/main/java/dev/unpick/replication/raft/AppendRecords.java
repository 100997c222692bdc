package dev.unpick.replication.raft;

import dev.unpick.replication.LogRecord;
import dev.unpick.replication.disk.ReplicaDisk;
import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the encoded records for one append, in memory or on disk. */
final class AppendRecords {
  private static final int MAX_APPEND_BYTES = 1 << 20;

  private AppendRecords() {}

  static List<byte[]> cached(List<LogEntry> entries) {
    return gather(entries, Model::record);
  }

  /** It may wait for the disk, so call it outside the group's lock. */
  static List<byte[]> read(List<LogEntry> entries, ReplicaDisk disk) {
    return gather(entries, entry -> readOne(entry, disk));
  }

  static int knownBytes(LogEntry entry) {
    return entry.getOperation() instanceof Payload payload ? payload.bytes : 0;
  }

  /** As many records from the start as can be had, and as fit into one request. */
  private static List<byte[]> gather(
      List<LogEntry> entries, Function<LogEntry, byte @Nullable []> source) {
    List<byte[]> records = new ArrayList<>(entries.size());
    long bytes = 0;
    for (LogEntry entry : entries) {
      byte[] record = source.apply(entry);
      if (record == null || (bytes > 0 && bytes + record.length > MAX_APPEND_BYTES)) {
        break;
      }
      records.add(record);
      bytes += record.length;
    }
    return records;
  }

  /** Null if the log has been cut or replaced meanwhile. */
  private static byte @Nullable [] readOne(LogEntry entry, ReplicaDisk disk) {
    byte[] cached = Model.record(entry);
    try {
      return cached != null
          ? cached
          : disk.read(entry.getIndex()) instanceof LogRecord.Data data
                  && data.term() == entry.getTerm()
              ? data.encode()
              : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
