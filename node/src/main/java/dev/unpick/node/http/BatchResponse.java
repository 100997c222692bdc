package dev.unpick.node.http;

import dev.unpick.client.wire.Batches;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Receipts;
import dev.unpick.replication.link.Cork;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The results of one batch or stream. Usually they go in one write, when the last is there. While
 * some are slow, those that are ready go ahead. Rows and answers wait here for as long as their
 * client does not read, so past the first chunk they count against an allowance.
 */
final class BatchResponse implements Cork.Flushable {
  private static final int CHUNK_BYTES = 256 * 1024;
  private static final int USUAL_CHUNK_BYTES = 512;
  private static final int USUAL_RESULT_CHARS = 64;

  /** What a refusal of a line holds beside its detail, and how much of that needs no allowance. */
  private static final int REFUSAL_CHARS = 128;

  private static final int FREE_REFUSAL_CHARS = 16 * 1024;

  /** Keeps the sender of a stream's requests in step. It is called on the request's thread. */
  interface Progress {
    /** The requests that held these bytes have all been answered. */
    void answered(long bytesHeld);

    void awaitsClient(boolean awaits);
  }

  /** Of its {@code chars}, either all or none are taken from the allowance. */
  private record Result(
      Part part, long index, Reply reply, long chars, boolean taken, boolean atOnce) {}

  private final Context context;
  private final HttpServerResponse response;
  private final Receipts receipts;
  private final Metrics metrics;
  private final Allowance.Holding unsentRows;
  private final AtomicLong rowChars = new AtomicLong();
  private final Queue<Result> ready = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean writeIsDue = new AtomicBoolean();
  private @Nullable Progress stream;
  private Allowance.@Nullable Holding body;
  private long expected;
  private int unwritten;
  private int refusedAtOnce;
  private boolean complete;
  private boolean stalled;

  /** Requests that came together. All must be expected in one turn of the request's thread. */
  final class Part {
    private final long receivedAt = System.nanoTime();
    private int size;
    private int written;
    private long bytesHeld;
    private boolean forwarded;

    /** Returns the next request's index. */
    long expect(int bytes) {
      size++;
      unwritten++;
      bytesHeld += bytes;
      return expected++;
    }

    int size() {
      return size;
    }

    void noteForwarding() {
      forwarded = stream != null;
      if (!forwarded) {
        response.putHeader(Batches.FORWARDED, "true");
      }
    }

    /** Any thread may call it, once for each request. */
    void accept(long index, Reply reply) {
      long chars = Unsent.charsOf(reply);
      if (chars == 0 || rowChars.getAndAdd(chars) < CHUNK_BYTES) {
        ready.add(new Result(this, index, reply, chars, false, false));
        return;
      }
      rowChars.addAndGet(-chars);
      ready.add(
          unsentRows.take(chars)
              ? new Result(this, index, reply, chars, true, false)
              : new Result(this, index, Unsent.refusalFor(reply), 0, false, false));
    }

    /** Answers a request that goes to no group, on the request's thread. */
    void refuse(long index, Reply.Refused refusal) {
      refusedAtOnce++;
      int chars = REFUSAL_CHARS + refusal.detail().length();
      if ((long) refusedAtOnce * chars <= FREE_REFUSAL_CHARS) {
        ready.add(new Result(this, index, refusal, 0, false, true));
      } else if (unsentRows.take(chars)) {
        ready.add(new Result(this, index, refusal, chars, true, true));
      } else {
        ready.add(new Result(this, index, Bodies.NO_ROOM, 0, false, true));
      }
    }

    void flush() {
      BatchResponse.this.flush();
    }
  }

  /** Make it on the request's thread. */
  BatchResponse(
      Context context,
      HttpServerResponse response,
      Receipts receipts,
      Metrics metrics,
      Allowance unsent) {
    unsentRows = unsent.new Holding(() -> context.runOnContext(_ -> cutOff()));
    this.context = context;
    this.response = response;
    this.receipts = receipts;
    this.metrics = metrics;
  }

  /** Makes it a stream's, and greets the client with a blank line. */
  void stream(Progress progress) {
    stream = progress;
    response.setChunked(true).write("\n");
  }

  /** A batch's body makes way for others while its client does not read the results. */
  void whileUnread(Allowance.Holding ofBody) {
    body = ofBody;
  }

  /** How many of the unwritten results are of requests that went to no group. */
  int refusedAtOnce() {
    return refusedAtOnce;
  }

  /** The response ends with the last result that is expected by now. */
  void expectNoMore() {
    complete = true;
    if (unwritten == 0 && !response.closed()) {
      response.end();
    }
  }

  int unwritten() {
    return unwritten;
  }

  /**
   * Sends the results that are ready, or drops them if the client has gone. Any thread may call it.
   */
  @Override
  public void flush() {
    if (!ready.isEmpty() && !Cork.holds(this) && writeIsDue.compareAndSet(false, true)) {
      context.runOnContext(
          _ -> {
            writeIsDue.set(false);
            write();
          });
    }
  }

  /** One chunk a turn, or a client that keeps up would have the I/O thread to itself. */
  private void write() {
    if (response.closed() || response.ended()) {
      while (!ready.isEmpty()) {
        next();
      }
      unsentRows.close();
    } else if (!ready.isEmpty() && response.writeQueueFull()) {
      stall(true);
      response.drainHandler(_ -> flush());
    } else if (!ready.isEmpty()) {
      stall(false);
      writeChunk();
      flush();
    }
  }

  private void stall(boolean awaitsClient) {
    if (stalled != awaitsClient) {
      stalled = awaitsClient;
      unsentRows.awaitsClient(awaitsClient);
      if (body != null) {
        body.awaitsClient(awaitsClient);
      }
      if (stream != null) {
        stream.awaitsClient(awaitsClient);
      }
    }
  }

  void cutOff() {
    response.reset();
    ready.clear();
  }

  private void writeChunk() {
    try {
      Buffer chunk = nextChunk();
      if (unwritten == 0 && complete) {
        response.end(chunk);
      } else {
        (response.headWritten() ? response : response.setChunked(true)).write(chunk);
      }
    } catch (IOException | RuntimeException e) {
      Responses.refuse(
          response,
          Responses.explain(new IllegalStateException("A result could not be written", e)));
    }
  }

  private Result next() {
    Result result = ready.remove();
    if (result.taken()) {
      unsentRows.giveBack(result.chars());
    } else if (result.chars() > 0) {
      rowChars.addAndGet(-result.chars());
    }
    unwritten--;
    refusedAtOnce -= result.atOnce() ? 1 : 0;
    Part part = result.part();
    if (++part.written == part.size && stream != null) {
      stream.answered(part.bytesHeld);
    }
    return result;
  }

  private Buffer nextChunk() throws IOException {
    var bytes = new ByteArrayOutputStream(USUAL_CHUNK_BYTES);
    var text = new StringBuilder(USUAL_RESULT_CHARS);
    long now = System.nanoTime();
    while (bytes.size() < CHUNK_BYTES && !ready.isEmpty()) {
      Result result = next();
      text.append("{\"index\":").append(result.index());
      text.append(result.part().forwarded ? ",\"forwarded\":true," : ",");
      Results.write(bytes, text, result.reply(), receipts);
      bytes.write('\n');
      metrics.answered(result.reply(), now - result.part().receivedAt);
    }
    return Buffer.buffer(bytes.toByteArray());
  }
}
