package dev.unpick.storage.file;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.error.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Reads and checks the {@link Frames} of one file, for one thread. It reads rather than maps,
 * because mapped pages count as resident memory, which would then grow with the history.
 */
public final class FrameReader implements AutoCloseable {
  private static final int SCRATCH_BYTES = 4096;

  private final Path path;
  private final FileChannel channel;
  private final byte[] scratch = new byte[SCRATCH_BYTES];

  public FrameReader(Path path) {
    this.path = path;
    try {
      channel = FileChannel.open(path);
    } catch (NoSuchFileException e) {
      throw new CorruptStoreException(path, "it is missing", e);
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
  }

  /** The footer's payload, valid until the next read. */
  public Decoder footer(Frames.Kind kind) {
    long offset = Folders.size(path) - Frames.TRAILER_PAYLOAD - Frames.CHECKSUM_BYTES;
    if (offset < 0) {
      throw new CorruptStoreException(path, "it is too short to have a trailer");
    }
    Decoder trailer = frame(Frames.pointer(offset, Frames.TRAILER_PAYLOAD));
    long footer = trailer.fixedLong();
    long tagAndVersion = trailer.fixedLong();
    if ((int) tagAndVersion != kind.tag) {
      throw new CorruptStoreException(path, "it is not a file of kind " + kind);
    }
    long version = tagAndVersion >>> Integer.SIZE;
    if (version != Frames.FORMAT_VERSION) {
      throw new StoreException(
          "%s has format version %d, and this release reads only version %d"
              .formatted(path, version, Frames.FORMAT_VERSION),
          null);
    }
    return frame(footer);
  }

  /** A frame's payload, valid until the next read. */
  public Decoder frame(long pointer) {
    int length = Frames.length(pointer);
    int stored = length + Frames.CHECKSUM_BYTES;
    byte[] bytes = stored <= scratch.length ? scratch : new byte[stored];
    readUnchecked(Frames.offset(pointer), bytes, stored);
    check(bytes, 0, length, Frames.offset(pointer));
    return new Decoder(bytes, 0, length);
  }

  /** Reads several frames at once. The caller must {@link #check} each one that it uses. */
  public void readUnchecked(long offset, byte[] target, int length) {
    var buffer = ByteBuffer.wrap(target, 0, length);
    try {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, offset + buffer.position()) < 0) {
          throw new CorruptStoreException(path, "it ends before offset " + (offset + length));
        }
      }
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
  }

  public void check(byte[] bytes, int start, int payloadLength, long fileOffset) {
    int stored = Bytes.getInt(bytes, start + payloadLength);
    if (stored != Frames.checksum(bytes, start, payloadLength, fileOffset)) {
      throw new CorruptStoreException(path, "the checksum fails at offset " + fileOffset);
    }
  }

  @Override
  public void close() {
    Folders.run(path, channel::close);
  }
}
