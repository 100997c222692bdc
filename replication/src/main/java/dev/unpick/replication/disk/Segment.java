package dev.unpick.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.unpick.replication.CorruptionException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: consecutive records, then zeros. Its name has the format's version and the
 * first index. One thread writes, and any thread may read.
 *
 * <pre>
 * int payload length | int CRC32C of index and payload | payload
 * </pre>
 */
final class Segment implements Closeable {
  static final String SUFFIX = ".log1";

  private static final int HEADER_BYTES = 8;
  private static final int SECTOR_BYTES = 512;

  // Syncing an overwrite needs no commit of the file system's journal, which every process on the
  // machine shares. So small appends go into zeros that were written ahead of them.
  private static final int SMALL_APPEND_BYTES = 64 << 10;
  private static final int ZEROS_AHEAD_BYTES = 1 << 20;
  private static final int LEAST_ZEROS_BYTES = 16 << 10;

  /** The JDK keeps a direct buffer as large as a thread's largest write. */
  private static final int SLICE_BYTES = 1 << 20;

  private final Path path;
  private final long firstIndex;
  private @Nullable FileChannel writer;
  // An interrupt of any thread that reads would close a channel for good.
  private @Nullable RandomAccessFile reader;
  private boolean closed;
  private long fileBytes;
  private long[] offsets = new long[256];
  private int count;

  /** Opens or creates a file, and hands over its records up to the first that is not whole. */
  Segment(Path path, Consumer<byte[]> found) throws IOException {
    this.path = path;
    this.firstIndex = firstIndexOf(path);
    writer = FileChannel.open(path, CREATE, WRITE);
    fileBytes = writer.size();
    try (var in =
        new DataInputStream(
            new BufferedInputStream(new FileInputStream(path.toFile()), SMALL_APPEND_BYTES))) {
      for (byte[] payload; (payload = read(in, nextIndex(), fileBytes - bytes())) != null; ) {
        add(payload.length);
        found.accept(payload);
      }
    }
  }

  static Path pathOf(Path directory, long firstIndex) {
    return directory.resolve(String.format(Locale.ROOT, "%020d%s", firstIndex, SUFFIX));
  }

  static long firstIndexOf(Path file) {
    String name = file.getFileName().toString();
    return Long.parseLong(name.substring(0, name.length() - SUFFIX.length()));
  }

  long firstIndex() {
    return firstIndex;
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  synchronized long bytes() {
    return offsets[count];
  }

  synchronized byte[] read(long index) throws IOException {
    int slot = Math.toIntExact(index - firstIndex);
    byte[] payload;
    try {
      payload = slot < count ? readAt(index, offsets[slot], offsets[slot + 1]) : null;
    } finally {
      if (writer == null) {
        rest();
      }
    }
    if (payload == null) {
      throw new CorruptionException("Entry " + index + " in " + path + " fails its checksum");
    }
    return payload;
  }

  /**
   * Null if only zeros follow the whole records. A crash leaves whole sectors unwritten. So a bad
   * record that lacks none, and that whole ones follow, was once whole too.
   */
  synchronized SegmentLog.@Nullable Remains remains() throws IOException {
    long start = bytes();
    if (isZero(start, fileBytes)) {
      return null;
    }
    long through = 0;
    if (start + HEADER_BYTES < fileBytes) {
      long end = start + HEADER_BYTES + Integer.toUnsignedLong(readerAt(start).readInt());
      if (end < fileBytes && !lacksSector(start, end)) {
        long index = nextIndex();
        for (byte[] payload; (payload = readAt(++index, end, fileBytes)) != null; ) {
          end += HEADER_BYTES + payload.length;
          through = index;
        }
      }
    }
    return new SegmentLog.Remains(path, start, nextIndex(), through);
  }

  private boolean lacksSector(long start, long end) throws IOException {
    for (long from = start; from < end; ) {
      long to = (from / SECTOR_BYTES + 1) * SECTOR_BYTES;
      if (isZero(from, Math.min(to, fileBytes))) {
        return true;
      }
      from = to;
    }
    return false;
  }

  private boolean isZero(long start, long end) throws IOException {
    byte[] zeros = new byte[(int) Math.min(end - start, SMALL_APPEND_BYTES)];
    byte[] found = new byte[zeros.length];
    RandomAccessFile in = readerAt(start);
    for (long at = start; at < end; at += zeros.length) {
      int length = (int) Math.min(end - at, zeros.length);
      in.readFully(found, 0, length);
      if (!Arrays.equals(found, 0, length, zeros, 0, length)) {
        return false;
      }
    }
    return true;
  }

  boolean hasZerosFor(List<byte[]> payloads) {
    return bytes() + sizeOf(payloads) <= fileBytes;
  }

  /** Whether it is a quarter full, of records that are small enough to gain from zeros ahead. */
  synchronized boolean isFillingSlowly(long fullBytes) {
    return bytes() > Math.max(fullBytes, ZEROS_AHEAD_BYTES) / 4
        && bytes() / count < SMALL_APPEND_BYTES / 2;
  }

  /** Returns once the records are on disk. */
  void append(List<byte[]> payloads) throws IOException {
    int size = sizeOf(payloads);
    long start = bytes();
    int zeros = start + size > fileBytes && size < SMALL_APPEND_BYTES ? zerosAhead() : 0;
    // A large entry is written from its own array. Small ones are gathered.
    var gathered = ByteBuffer.allocate(size + zeros - bytesOfLarge(payloads));
    long index = nextIndex();
    long end = start;
    for (byte[] payload : payloads) {
      gathered.putInt(payload.length).putInt(checksum(index++, payload));
      if (payload.length > SLICE_BYTES) {
        end = write(ByteBuffer.wrap(payload), write(gathered.slice(0, gathered.position()), end));
        gathered = gathered.slice();
      } else {
        gathered.put(payload);
      }
    }
    end = write(gathered.clear(), end);
    writer().force(false);
    fileBytes = Math.max(fileBytes, end);
    for (byte[] payload : payloads) {
      add(payload.length);
    }
  }

  private static int bytesOfLarge(List<byte[]> payloads) {
    int bytes = 0;
    for (byte[] payload : payloads) {
      bytes += payload.length > SLICE_BYTES ? payload.length : 0;
    }
    return bytes;
  }

  /** Writes a whole buffer, and returns where it ends. */
  private long write(ByteBuffer buffer, long start) throws IOException {
    for (int done = 0; done < buffer.capacity(); ) {
      int slice = Math.min(buffer.capacity() - done, SLICE_BYTES);
      done += writer().write(buffer.slice(done, slice), start + done);
    }
    return start + buffer.capacity();
  }

  /**
   * Writing them makes one append slow. A majority hides that, unless every replica does it for the
   * same entry. A log gets more as it grows, since a node may have thousands that hardly do.
   */
  private int zerosAhead() {
    int most = Math.clamp(4 * bytes(), LEAST_ZEROS_BYTES, ZEROS_AHEAD_BYTES);
    return ThreadLocalRandom.current().nextInt(most / 2, most);
  }

  /** Cuts the file, so that no part of a dropped or torn record can ever be read again. */
  void truncate(long nextIndex) throws IOException {
    synchronized (this) {
      count = Math.toIntExact(nextIndex - firstIndex);
    }
    fileBytes = bytes();
    writer().truncate(fileBytes).force(true);
  }

  /**
   * Closes this segment, and replaces its file with a synced copy of the whole records. Writing in
   * place would put acknowledged records at risk. The caller syncs the directory.
   */
  Segment rewritten() throws IOException {
    close();
    Path copy = path.resolveSibling("copy.tmp");
    try (FileChannel from = FileChannel.open(path);
        FileChannel to = FileChannel.open(copy, CREATE, WRITE, TRUNCATE_EXISTING)) {
      Durable.writeAgain(from, to, 0, bytes());
      Files.move(copy, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(copy);
    }
    var fresh = new Segment(path, _ -> {});
    if (fresh.nextIndex() != nextIndex()) {
      fresh.close();
      throw new IOException("Records of " + path + " vanished while it was being opened");
    }
    return fresh;
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    rest();
  }

  /** Holds no file open until it is next written, since a node may have thousands of segments. */
  synchronized void rest() throws IOException {
    try (var _ = writer;
        var _ = reader) {
      writer = null;
      reader = null;
    }
  }

  private synchronized FileChannel writer() throws IOException {
    requireOpen();
    if (writer == null) {
      writer = FileChannel.open(path, WRITE);
    }
    return writer;
  }

  private synchronized RandomAccessFile readerAt(long offset) throws IOException {
    requireOpen();
    if (reader == null) {
      reader = new RandomAccessFile(path.toFile(), "r");
    }
    reader.seek(offset);
    return reader;
  }

  /** Another segment may have the name by now. */
  private void requireOpen() throws ClosedChannelException {
    if (closed) {
      throw new ClosedChannelException();
    }
  }

  private synchronized void add(int payloadBytes) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    offsets[count + 1] = offsets[count] + HEADER_BYTES + payloadBytes;
    count++;
  }

  private synchronized byte @Nullable [] readAt(long index, long offset, long limit)
      throws IOException {
    RandomAccessFile in = readerAt(offset);
    return read(in, index, Math.min(limit, in.length()) - offset);
  }

  /** Null unless a whole record with that index lies in the next so many bytes. */
  private static byte @Nullable [] read(DataInput in, long index, long bytes) throws IOException {
    long room = bytes - HEADER_BYTES;
    if (room <= 0) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    in.readFully(header.array());
    int length = header.getInt();
    if (length <= 0 || length > room) {
      return null;
    }
    byte[] payload = new byte[length];
    in.readFully(payload);
    return header.getInt() == checksum(index, payload) ? payload : null;
  }

  private static int sizeOf(List<byte[]> payloads) {
    int size = 0;
    for (byte[] payload : payloads) {
      size += HEADER_BYTES + payload.length;
    }
    return size;
  }

  private static int checksum(long index, byte[] payload) {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, index));
    crc.update(payload);
    return (int) crc.getValue();
  }
}
