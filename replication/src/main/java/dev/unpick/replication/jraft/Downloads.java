package dev.unpick.replication.jraft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.disk.Durable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the files of the snapshot that a leader has offered, for one thread. */
final class Downloads {
  private static final Pattern URI = Pattern.compile("remote://(.+):\\d+/(-?\\d+)");
  private static final int MAX_CHUNKS_IN_FLIGHT = 4;

  /** One large sync at the end would hold up the logs that share the disk. */
  private static final long SYNC_EVERY_BYTES = 16 << 20;

  /** The leader could not be read for now. Nothing is known to be wrong. */
  static final class Interrupted extends IOException {
    private static final long serialVersionUID = 1;

    Interrupted(String reason) {
      super(reason);
    }
  }

  private final RaftClient client;
  private final String leader;
  private final long readerId;
  private volatile boolean cancelled;
  private long bytes;

  Downloads(RaftClient client, String uri) {
    Matcher parts = URI.matcher(uri);
    if (!parts.matches()) {
      throw new IllegalArgumentException("No snapshot can be at " + uri);
    }
    this.client = client;
    leader = parts.group(1);
    readerId = Long.parseLong(parts.group(2));
  }

  /** Any thread may cancel. */
  void cancel() {
    cancelled = true;
  }

  long bytes() {
    return bytes;
  }

  /** For a description, which is read into memory. */
  byte[] read(String name) throws IOException {
    var all = new ByteArrayOutputStream();
    for (boolean more = true; more; ) {
      GetFileResponse chunk = await(ask(name, all.size()));
      chunk.getData().writeTo(all);
      more = !chunk.getEof();
    }
    return all.toByteArray();
  }

  /** Goes on from the end of what the target holds, and syncs it. */
  void complete(String name, Path target) throws IOException {
    try (FileChannel file = FileChannel.open(target, CREATE, READ, WRITE)) {
      long asked = file.position(file.size()).position();
      if (asked > 0) {
        // The attempt that left this may have ended because its last sync failed.
        long doubtful = Math.min(asked, SYNC_EVERY_BYTES + Tuning.CHUNK_BYTES);
        Durable.writeAgain(file, file, asked - doubtful, asked);
      }
      long synced = asked;
      Deque<CompletableFuture<Object>> inFlight = new ArrayDeque<>();
      // Most files fit into one chunk.
      for (int window = 1; window > 0; ) {
        for (; inFlight.size() < window; asked += Tuning.CHUNK_BYTES) {
          inFlight.add(ask(name, asked));
        }
        GetFileResponse chunk = await(inFlight.remove());
        for (ByteBuffer data = chunk.getData().asReadOnlyByteBuffer(); data.hasRemaining(); ) {
          bytes += file.write(data);
        }
        window = chunk.getEof() ? 0 : MAX_CHUNKS_IN_FLIGHT;
        if (window == 0 || file.position() - synced >= SYNC_EVERY_BYTES) {
          file.force(false);
          synced = file.position();
        }
      }
    }
  }

  private CompletableFuture<Object> ask(String name, long offset) {
    var request =
        GetFileRequest.newBuilder()
            .setReaderId(readerId)
            .setFilename(name)
            .setOffset(offset)
            .setCount(Tuning.CHUNK_BYTES)
            .setReadPartly(true)
            .build();
    var outcome = new CompletableFuture<Object>();
    client.call(
        leader, request, (answer, error) -> outcome.complete(error == null ? answer : error));
    return outcome;
  }

  private GetFileResponse await(CompletableFuture<Object> outcome) throws IOException {
    if (cancelled) {
      throw new Interrupted("The fetch was called off");
    }
    return switch (outcome.join()) {
      case GetFileResponse chunk when chunk.hasErrorResponse() ->
          throw failure(chunk.getErrorResponse());
      case GetFileResponse chunk -> chunk;
      case ErrorResponse refusal -> throw failure(refusal);
      case Object other -> throw new Interrupted(other.toString());
    };
  }

  private IOException failure(ErrorResponse refusal) {
    String reason = leader + " answered: " + refusal.getErrorMsg();
    return refusal.getErrorCode() == RaftError.EIO.getNumber()
        ? new CorruptionException(reason)
        : new Interrupted(reason);
  }
}
