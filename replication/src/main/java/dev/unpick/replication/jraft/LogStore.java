package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.Mark;
import dev.unpick.replication.disk.SegmentLog;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** JRaft's log on a {@link SegmentLog}. It moves the mark before JRaft acknowledges an entry. */
final class LogStore implements LogStorage, Closeable {
  static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private static final long SEGMENT_BYTES = 8 << 20;

  // JRaft loads the whole previous entry to learn its term, for every append and heartbeat.
  private static final int MAX_RECENT_ENTRIES = 32;
  private static final int MAX_RECENT_BYTES = 2 << 20;

  private interface Write {
    void run() throws IOException;
  }

  private final SegmentLog log;
  private final Mark mark;
  private final Consumer<IOException> onFailure;
  private final List<LogEntry> configurations = new ArrayList<>();
  private final Deque<LogEntry> recent = new ArrayDeque<>();
  private long recentBytes;
  private volatile Position last = Position.START;

  LogStore(Path directory, Mark mark, Consumer<IOException> onFailure) throws IOException {
    this.mark = mark;
    this.onFailure = onFailure;
    // Replicas append the same bytes, and should not all start a new file for the same entry.
    long segmentBytes = ThreadLocalRandom.current().nextLong(SEGMENT_BYTES * 7 / 8, SEGMENT_BYTES);
    this.log = new SegmentLog(directory, segmentBytes, this::recover);
    moveLast(log.lastIndex());
  }

  /** The last entry on disk. Its term is 0 if only a snapshot holds it. */
  Position last() {
    return last;
  }

  /** Whether that entry is here, or was dropped for a snapshot. */
  boolean holds(Position position) {
    return position.index() < log.firstIndex()
        || (position.index() <= log.lastIndex() && position.term() == termAt(position.index()));
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (LogEntry entry : configurations) {
      if (entry.getId().getIndex() >= log.firstIndex()) {
        var members = new Configuration(entry.getPeers(), entry.getLearners());
        var former =
            entry.getOldPeers() == null
                ? new Configuration()
                : new Configuration(entry.getOldPeers(), entry.getOldLearners());
        options
            .getConfigurationManager()
            .add(new ConfigurationEntry(entry.getId(), members, former));
      }
    }
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return log.firstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.lastIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    synchronized (recent) {
      for (LogEntry entry : recent) {
        if (entry.getId().getIndex() == index) {
          return entry;
        }
      }
    }
    try {
      byte[] bytes = log.read(index);
      return bytes == null ? null : CODEC.decoder().decode(bytes);
    } catch (IOException e) {
      onFailure.accept(e);
      return null;
    }
  }

  @Deprecated
  @Override
  @SuppressWarnings("InlineMeSuggester")
  public long getTerm(long index) {
    return termAt(index);
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return entries.isEmpty() || !attempt(() -> append(entries)) ? 0 : entries.size();
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return firstIndexKept > log.lastIndex() + 1
        ? reset(firstIndexKept)
        : attempt(() -> log.dropBefore(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return attempt(
        () -> {
          forgetRecent();
          // The mark goes back first, or a crash in between would look like a lost entry.
          moveLast(Math.min(lastIndexKept, log.lastIndex()));
          log.dropAfter(lastIndexKept);
        });
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return attempt(
        () -> {
          forgetRecent();
          log.restartAt(nextLogIndex);
          moveLast(log.lastIndex());
        });
  }

  // The group closes the files itself, after the last of JRaft's threads has ended.
  @Override
  public void shutdown() {}

  @Override
  public void close() throws IOException {
    log.close();
  }

  private void recover(byte[] bytes) {
    LogEntry entry = CODEC.decoder().decode(bytes);
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      configurations.add(entry);
    }
  }

  private void append(List<LogEntry> entries) throws IOException {
    long first = entries.getFirst().getId().getIndex();
    if (first != log.lastIndex() + 1) {
      throw new IOException("Entry " + first + " does not follow entry " + log.lastIndex());
    }
    log.append(entries.stream().map(CODEC.encoder()::encode).toList());
    entries.forEach(this::remember);
    moveLast(log.lastIndex());
  }

  private void moveLast(long index) throws IOException {
    var position = new Position(termAt(index), index);
    mark.noteLast(position);
    last = position;
  }

  private long termAt(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  private void remember(LogEntry entry) {
    synchronized (recent) {
      recent.addFirst(entry);
      recentBytes += sizeOf(entry);
      while (recent.size() > MAX_RECENT_ENTRIES
          || (recent.size() > 2 && recentBytes > MAX_RECENT_BYTES)) {
        recentBytes -= sizeOf(recent.removeLast());
      }
    }
  }

  private void forgetRecent() {
    synchronized (recent) {
      recent.clear();
      recentBytes = 0;
    }
  }

  private static int sizeOf(LogEntry entry) {
    return entry.getData() == null ? 0 : entry.getData().capacity();
  }

  private boolean attempt(Write write) {
    try {
      write.run();
      return true;
    } catch (IOException e) {
      onFailure.accept(e);
      return false;
    }
  }
}
