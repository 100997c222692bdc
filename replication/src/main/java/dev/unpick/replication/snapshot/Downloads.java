package dev.unpick.replication.snapshot;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.disk.Durable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads the files of the snapshot that a peer has offered, for one thread. */
public final class Downloads {
  public static final int CHUNK_BYTES = 1 << 20;

  private static final int MAX_CHUNKS_IN_FLIGHT = 4;

  /** One large sync at the end would hold up the logs that share the disk. */
  private static final long SYNC_EVERY_BYTES = 16 << 20;

  /** The peer's end. */
  public interface Source {
    /**
     * A chunk is short only at the end of its file. Damage fails it with a {@link
     * CorruptionException}.
     */
    CompletableFuture<byte[]> read(String name, long offset);
  }

  /** The peer could not be read for now. Nothing is known to be wrong. */
  public static final class Interrupted extends IOException {
    private static final long serialVersionUID = 1;

    Interrupted(@Nullable String reason) {
      super(reason);
    }
  }

  private final Source source;
  private volatile boolean cancelled;
  private volatile CompletableFuture<byte[]> awaited = new CompletableFuture<>();
  private long bytes;

  public Downloads(Source source) {
    this.source = source;
  }

  /** Any thread may cancel. */
  public void cancel() {
    cancelled = true;
    awaited.cancel(false);
  }

  public long bytes() {
    return bytes;
  }

  /** For a description, which is read into memory. */
  byte[] read(String name) throws IOException {
    var all = new ByteArrayOutputStream();
    for (boolean more = true; more; ) {
      byte[] chunk = await(source.read(name, all.size()));
      all.writeBytes(chunk);
      more = chunk.length == CHUNK_BYTES;
    }
    return all.toByteArray();
  }

  /** Goes on from the end of what the target holds, and syncs it. */
  void complete(String name, Path target) throws IOException {
    try (FileChannel file = FileChannel.open(target, CREATE, READ, WRITE)) {
      long asked = file.position(file.size()).position();
      if (asked > 0) {
        // The attempt that left this may have ended because its last sync failed.
        long doubtful = Math.min(asked, SYNC_EVERY_BYTES + CHUNK_BYTES);
        Durable.writeAgain(file, file, asked - doubtful, asked);
      }
      long synced = asked;
      Deque<CompletableFuture<byte[]>> inFlight = new ArrayDeque<>();
      // Most files fit into one chunk.
      for (int window = 1; window > 0; ) {
        for (; inFlight.size() < window; asked += CHUNK_BYTES) {
          inFlight.add(source.read(name, asked));
        }
        byte[] chunk = await(inFlight.remove());
        for (ByteBuffer data = ByteBuffer.wrap(chunk); data.hasRemaining(); ) {
          bytes += file.write(data);
        }
        window = chunk.length < CHUNK_BYTES ? 0 : MAX_CHUNKS_IN_FLIGHT;
        if (window == 0 || file.position() - synced >= SYNC_EVERY_BYTES) {
          file.force(false);
          synced = file.position();
        }
      }
    }
  }

  private byte[] await(CompletableFuture<byte[]> chunk) throws IOException {
    awaited = chunk;
    if (cancelled) {
      throw new Interrupted("The fetch was called off");
    }
    try {
      return chunk.join();
    } catch (CompletionException | CancellationException e) {
      throw e.getCause() instanceof CorruptionException damage
          ? damage
          : new Interrupted(e.getMessage());
    }
  }
}
