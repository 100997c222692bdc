package dev.unpick.storage.file;

import dev.unpick.storage.error.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes a new file of {@link Frames}. A file that is closed unfinished is deleted. */
public final class FrameWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 128 << 10;

  /**
   * A sync of the Raft log waits behind all that is being written out, which takes about a
   * millisecond for each MiB. So no file leaves much to a checkpoint, or to the system.
   */
  private static final long MAX_UNSYNCED_BYTES = 2 << 20;

  private final Path path;
  private final FileChannel channel;
  private long unsyncedBytes;
  private boolean finished;

  public FrameWriter(Path path) {
    this.path = path;
    try {
      channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
  }

  /** Starts a sequence of frames at an offset. The caller keeps regions from overlapping. */
  public Region regionAt(long offset) {
    return new Region(offset);
  }

  /** Ends the file after its last region, and returns its size. Other regions must be flushed. */
  public long finish(Region last, Encoder footer, Frames.Kind kind) {
    var trailer = new Encoder();
    trailer.fixed(last.append(footer), Long.BYTES);
    trailer.fixed(kind.tag, Integer.BYTES);
    trailer.fixed(kind.version, Integer.BYTES);
    last.append(trailer);
    last.flush();
    syncPast(MAX_UNSYNCED_BYTES / 2);
    finished = true;
    return last.offset;
  }

  @Override
  public void close() {
    Folders.run(path, channel::close);
    if (!finished) {
      Folders.delete(path);
    }
  }

  private void syncPast(long bytes) {
    if (unsyncedBytes >= bytes) {
      Folders.run(path, () -> channel.force(false));
      unsyncedBytes = 0;
    }
  }

  /** Consecutive frames. */
  public final class Region {
    private final Encoder pending = new Encoder();
    private long offset;

    private Region(long offset) {
      this.offset = offset;
    }

    public long append(Encoder payload) {
      return append(payload.array(), 0, payload.size());
    }

    /** Adds a frame, and returns the pointer to it. */
    public long append(byte[] payload, int start, int length) {
      long frameOffset = offset + pending.size();
      pending.raw(payload, start, length);
      pending.fixed(Frames.checksum(payload, start, length, frameOffset), Frames.CHECKSUM_BYTES);
      if (pending.size() >= BUFFER_BYTES) {
        flush();
      }
      return Frames.pointer(frameOffset, length);
    }

    public void flush() {
      try {
        var buffer = ByteBuffer.wrap(pending.array(), 0, pending.size());
        while (buffer.hasRemaining()) {
          offset += channel.write(buffer, offset);
        }
        unsyncedBytes += pending.size();
        pending.clear();
        syncPast(MAX_UNSYNCED_BYTES);
      } catch (IOException e) {
        throw StoreException.of(path, e);
      }
    }
  }
}
