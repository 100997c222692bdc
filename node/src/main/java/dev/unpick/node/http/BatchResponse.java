package dev.unpick.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.unpick.model.api.Reply;
import dev.unpick.node.auth.Receipts;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The results of one batch. Usually they go in one write, when the last is there. While some are
 * slow, those that are ready go ahead. Rows and answers wait here for as long as their client does
 * not read, so past the first chunk they count against an allowance.
 */
final class BatchResponse {
  private static final int CHUNK_BYTES = 256 * 1024;

  private record Result(int index, Reply reply, long taken) {}

  private final Context context;
  private final HttpServerResponse response;
  private final Receipts receipts;
  private final Metrics metrics;
  private final Allowance.Holding unsentRows;
  private final AtomicLong rowChars = new AtomicLong();
  private final long receivedAt;
  private final Queue<Result> ready = new ConcurrentLinkedQueue<>();
  private final AtomicInteger awaited;
  private final AtomicBoolean writeIsDue = new AtomicBoolean();
  private int unwritten;
  private boolean stalled;

  /** Make it on the request's thread. */
  BatchResponse(
      Context context,
      HttpServerResponse response,
      int size,
      Receipts receipts,
      Metrics metrics,
      Allowance unsent) {
    unsentRows = unsent.new Holding(() -> context.runOnContext(_ -> cutOff()));
    this.context = context;
    this.response = response;
    this.receipts = receipts;
    this.metrics = metrics;
    receivedAt = System.nanoTime();
    awaited = new AtomicInteger(size);
    unwritten = size;
  }

  /** Any thread may call it, once for each request. */
  void accept(int index, Reply reply) {
    long chars = Unsent.charsOf(reply);
    if (chars == 0 || rowChars.getAndAdd(chars) < CHUNK_BYTES) {
      ready.add(new Result(index, reply, 0));
    } else if (unsentRows.take(chars)) {
      ready.add(new Result(index, reply, chars));
    } else {
      ready.add(new Result(index, Unsent.refusalFor(reply), 0));
    }
    if (awaited.decrementAndGet() == 0) {
      flush();
    }
  }

  /**
   * Sends the results that are ready, or drops them if the client has gone. Any thread may call it.
   */
  void flush() {
    if (!ready.isEmpty() && writeIsDue.compareAndSet(false, true)) {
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
    } else if (response.writeQueueFull()) {
      unsentRows.awaitsClient(true);
      stalled = true;
      response.drainHandler(_ -> flush());
    } else if (!ready.isEmpty()) {
      if (stalled) {
        stalled = false;
        unsentRows.awaitsClient(false);
      }
      writeChunk();
      flush();
    }
  }

  private void cutOff() {
    response.reset();
    ready.clear();
  }

  private void writeChunk() {
    try {
      Buffer chunk = nextChunk();
      if (unwritten == 0) {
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
    if (result.taken() > 0) {
      unsentRows.giveBack(result.taken());
    }
    return result;
  }

  private Buffer nextChunk() throws IOException {
    var bytes = new ByteArrayOutputStream(0);
    long elapsed = System.nanoTime() - receivedAt;
    try (JsonGenerator out = Results.open(bytes)) {
      while (bytes.size() < CHUNK_BYTES && !ready.isEmpty()) {
        Result result = next();
        out.writeStartObject();
        out.writeNumberField("index", result.index());
        Results.write(out, result.reply(), receipts);
        out.writeEndObject();
        out.writeRaw('\n');
        metrics.answered(result.reply(), elapsed);
        unwritten--;
      }
    }
    return Buffer.buffer(bytes.toByteArray());
  }
}
