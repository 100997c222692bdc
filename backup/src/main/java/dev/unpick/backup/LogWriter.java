package dev.unpick.backup;

import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitTime;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Puts one {@link LogFile} together, on the local disk. */
final class LogWriter implements AutoCloseable {
  private static final long CHUNK_BYTES = 8 << 20;

  /** Past this size each further group gets only a little, so that all of them advance. */
  private static final long FILE_BYTES = 64 << 20;

  private static final long SMALL_CHUNK_BYTES = 256 << 10;

  private final OutputStream file;
  private final List<LogFile.Chunk> chunks = new ArrayList<>();
  private final Encoder scratch = new Encoder();

  /** Times at which a group was said to be idle, and that it has used after all. */
  final List<Window> reused = new ArrayList<>();

  private long offset;
  private boolean hasLeftSome;

  LogWriter(Path path) throws IOException {
    file = new BufferedOutputStream(Files.newOutputStream(path));
  }

  /** Adds a group's next batches. Empty if its log does not lead from the progress to the end. */
  Optional<Progress> add(LedGroup group, Progress from, LedGroup.End end) throws IOException {
    if (from.last().time().equals(end.last().time())) {
      return Optional.of(from.advance(end.last(), end.through(), 0));
    }
    long start = offset;
    var chunk = new ChunkWriter(from.last(), end.last().index());
    try (chunk.frame) {
      group.readAfter(from.last().index(), chunk);
    }
    LedGroup.Point last = chunk.last;
    boolean isWhole = last.time().equals(end.last().time());
    if (!isWhole && chunk.bytes < chunk.limit) {
      return Optional.empty();
    }
    hasLeftSome |= !isWhole;
    if (chunk.firstMicros <= from.through()) {
      reused.add(new Window(chunk.firstMicros, from.through()));
    }
    chunks.add(
        new LogFile.Chunk(
            group.number(),
            from.chain(),
            from.last().time().micros(),
            last.time().micros(),
            start,
            Math.toIntExact(offset - start)));
    return Optional.of(
        from.advance(last, isWhole ? end.through() : last.time().micros(), chunk.bytes));
  }

  boolean hasLeftSome() {
    return hasLeftSome;
  }

  LogFile finish(Heads.Head head, Deployed deployed, List<Progress> groups) throws IOException {
    byte[] index = Documents.encode(new LogFile.Index(deployed, groups, chunks), head);
    file.write(index);
    file.flush();
    return new LogFile(head.time(), offset, index.length, head.node());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private final class ChunkWriter implements LedGroup.Reader {
    final OutputStream frame = Documents.compressing(new Appender());
    final long limit = offset < FILE_BYTES ? CHUNK_BYTES : SMALL_CHUNK_BYTES;
    final long endIndex;
    LedGroup.Point last;
    long firstMicros = Long.MAX_VALUE;
    long bytes;

    ChunkWriter(LedGroup.Point from, long endIndex) throws IOException {
      last = from;
      this.endIndex = endIndex;
    }

    @Override
    public boolean take(long index, Batch batch) {
      CommitTime time = CommitTime.of(batch);
      if (index <= endIndex
          && batch.follows() == last.batch()
          && time.micros() > last.time().micros()) {
        byte[] encoded = BatchCodec.BATCH.encode(batch, scratch);
        try {
          frame.write(encoded);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        bytes += encoded.length;
        firstMicros = Math.min(firstMicros, time.micros());
        last = new LedGroup.Point(index, batch.id(), time);
      }
      return index < endIndex && bytes < limit;
    }
  }

  /** Counts what it passes on to the file, and leaves that open. */
  private final class Appender extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      file.write(value);
      offset++;
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      file.write(bytes, from, length);
      offset += length;
    }
  }
}
