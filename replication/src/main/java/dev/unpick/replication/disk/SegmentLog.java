package dev.unpick.replication.disk;

import dev.unpick.replication.LaterFormatException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Numbered, checksummed records in a directory of segments. One thread writes, and any may read.
 *
 * <p>Opening keeps the last unbroken run of records. Its caller says whether what follows that is a
 * torn write, which is cut, or damage. Damage further back makes the log start later, which is
 * harmless if a snapshot covers the gap.
 *
 * <p>After a failed write it takes no more. Only the last segment can therefore hold records that
 * no disk has, and opening writes that one again.
 */
public final class SegmentLog implements Closeable {
  /**
   * Bytes after the last whole record.
   *
   * @param index the entry that they begin with
   * @param writtenThrough the last entry that they show to have been written whole, or zero
   */
  public record Remains(Path file, long offset, long index, long writtenThrough) {}

  /** Throws if the bytes must not be cut. Every file then stays as it is. */
  public interface CutCheck {
    void accept(Remains remains) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
  private static final String BEFORE_CUT = "before-last-cut";

  private final Path directory;
  private final long segmentBytes;
  private final ConcurrentNavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final SpareSegment spare;
  private final FailStop writes = new FailStop();
  private volatile long firstIndex = 1;
  private volatile long nextIndex = 1;

  /** Opens or creates a log whose end may always be cut. */
  public SegmentLog(Path directory, long segmentBytes, Consumer<byte[]> found) throws IOException {
    this(directory, segmentBytes, found, _ -> {});
  }

  /**
   * Opens or creates a log.
   *
   * @param found is given every whole record, oldest first, even those before a gap
   */
  public SegmentLog(Path directory, long segmentBytes, Consumer<byte[]> found, CutCheck check)
      throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    spare = new SpareSegment(directory, segmentBytes);
    Durable.createDirectories(directory);
    try {
      recover(found, check);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public long firstIndex() {
    return firstIndex;
  }

  public long lastIndex() {
    return nextIndex - 1;
  }

  /** Null if the log does not hold that index. */
  public byte @Nullable [] read(long index) throws IOException {
    Map.Entry<Long, Segment> segment = segments.floorEntry(index);
    try {
      return segment == null || !holds(index) ? null : segment.getValue().read(index);
    } catch (IOException e) {
      if (holds(index)) {
        throw e;
      }
      return null;
    }
  }

  /** Returns once the records, none of which may be empty, are on disk. */
  public void append(List<byte[]> payloads) throws IOException {
    writes.run(() -> appendToLast(payloads, true));
  }

  /** The same, but it fills no next file with zeros, which only small appends gain from. */
  void appendInBulk(List<byte[]> payloads) throws IOException {
    writes.run(() -> appendToLast(payloads, false));
  }

  /** Drops whole segments below an index, or everything if the log ends before it. */
  public void dropBefore(long index) throws IOException {
    writes.run(() -> dropSegmentsBefore(index));
  }

  public void dropAfter(long index) throws IOException {
    writes.run(() -> cutAfter(index));
  }

  /** Later records go to a new segment. The copy that a cut has left is deleted. */
  void endSegment() throws IOException {
    writes.run(
        () -> {
          if (!segments.isEmpty() && segments.lastEntry().getValue().bytes() > 0) {
            startSegment();
          }
          Files.deleteIfExists(directory.resolve(BEFORE_CUT));
        });
  }

  /** Drops every record. The next one appended gets the given index. */
  public void restartAt(long index) throws IOException {
    writes.run(() -> dropAll(index));
  }

  @Override
  public void close() throws IOException {
    try (spare) {
      closeSegments();
    }
  }

  private void closeSegments() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }

  private void appendToLast(List<byte[]> payloads, boolean wantsSpare) throws IOException {
    Segment last = segments.isEmpty() ? startSegment() : segments.lastEntry().getValue();
    if (last.bytes() >= segmentBytes
        || (last.bytes() > 0 && spare.isReady() && !last.hasZerosFor(payloads))) {
      last = startSegment();
    }
    last.append(payloads);
    nextIndex = last.nextIndex();
    if (wantsSpare && last.isFillingSlowly(segmentBytes)) {
      spare.prepare();
    }
  }

  private void dropSegmentsBefore(long index) throws IOException {
    if (index > nextIndex) {
      dropAll(index);
      return;
    }
    Long kept = segments.floorKey(index);
    if (kept == null) {
      return;
    }
    firstIndex = kept;
    while (segments.firstKey() < kept) {
      segments.pollFirstEntry().getValue().delete();
    }
    deleteFilesBefore(kept);
  }

  private void cutAfter(long index) throws IOException {
    if (index >= lastIndex()) {
      return;
    }
    nextIndex = index + 1;
    // Newest first, and synced one by one, so that a crash leaves a prefix of the log.
    while (segments.lastKey() > nextIndex) {
      segments.pollLastEntry().getValue().delete();
      Durable.sync(directory);
    }
    segments.lastEntry().getValue().truncate(nextIndex);
  }

  private void dropAll(long index) throws IOException {
    nextIndex = firstIndex;
    while (!segments.isEmpty()) {
      segments.pollLastEntry().getValue().delete();
    }
    deleteFilesBefore(Long.MAX_VALUE);
    firstIndex = index;
    nextIndex = index;
    startSegment();
  }

  private boolean holds(long index) {
    return index >= firstIndex && index < nextIndex;
  }

  private void recover(Consumer<byte[]> found, CutCheck check) throws IOException {
    for (Path file : files()) {
      var segment = new Segment(file, found);
      if (segment.firstIndex() != nextIndex) {
        closeSegments();
        segments.clear();
        firstIndex = segment.firstIndex();
      }
      add(segment);
      nextIndex = segment.nextIndex();
    }
    if (!segments.isEmpty()) {
      Segment last = segments.lastEntry().getValue();
      Remains remains = last.remains();
      if (remains != null) {
        check.accept(remains);
        // Damage can look just like a torn write.
        Path kept = directory.resolve(BEFORE_CUT);
        Files.deleteIfExists(kept);
        Files.createLink(kept, remains.file());
        LOG.warn(
            "Cutting {} at entry {}, which is not whole. {} is a copy",
            remains.file(),
            remains.index(),
            kept);
      }
      segments.put(segments.lastKey(), last.rewritten());
      Durable.sync(directory);
    }
  }

  private Segment startSegment() throws IOException {
    Path path = Segment.pathOf(directory, nextIndex);
    spare.moveTo(path);
    var segment = new Segment(path, _ -> {});
    add(segment);
    Durable.sync(directory);
    return segment;
  }

  private void add(Segment last) throws IOException {
    Map.Entry<Long, Segment> before = segments.lastEntry();
    segments.put(last.firstIndex(), last);
    if (before != null) {
      before.getValue().rest();
    }
  }

  private void deleteFilesBefore(long index) throws IOException {
    for (Path file : files()) {
      if (Segment.firstIndexOf(file) < index) {
        Files.delete(file);
      }
    }
  }

  private List<Path> files() throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> all = Files.list(directory)) {
      for (Path file : all.toList()) {
        String name = file.getFileName().toString();
        if (name.endsWith(Segment.SUFFIX)) {
          files.add(file);
        } else if (name.matches("\\d{20}\\.log\\d+")) {
          throw new LaterFormatException(file.toString(), name.replaceFirst(".*log", ""));
        }
      }
    }
    files.sort(Comparator.comparingLong(Segment::firstIndexOf));
    return files;
  }
}
