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

/**
 * The results of one batch. Usually they go in one write, when the last is there. While some are
 * slow, those that are ready go ahead.
 */
final class BatchResponse {
  private static final int CHUNK_BYTES = 256 * 1024;

  private record Result(int index, Reply reply) {}

  private final Context context;
  private final HttpServerResponse response;
  private final Receipts receipts;
  private final Metrics metrics;
  private final long receivedAt;
  private final Queue<Result> ready = new ConcurrentLinkedQueue<>();
  private final AtomicInteger awaited;
  private final AtomicBoolean writeIsDue = new AtomicBoolean();
  private int unwritten;

  /** Make it on the request's thread. */
  BatchResponse(
      Context context, HttpServerResponse response, int size, Receipts receipts, Metrics metrics) {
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
    ready.add(new Result(index, reply));
    if (awaited.decrementAndGet() == 0) {
      flush();
    }
  }

  /** Sends the results that are ready. Any thread may call it. */
  void flush() {
    if (!ready.isEmpty() && writeIsDue.compareAndSet(false, true)) {
      context.runOnContext(
          _ -> {
            writeIsDue.set(false);
            write();
          });
    }
  }

  private void write() {
    try {
      while (!ready.isEmpty() && !response.closed() && !response.ended()) {
        if (response.writeQueueFull()) {
          response.drainHandler(_ -> write());
          return;
        }
        Buffer chunk = nextChunk();
        if (unwritten == 0) {
          response.end(chunk);
        } else {
          (response.headWritten() ? response : response.setChunked(true)).write(chunk);
        }
      }
    } catch (IOException | RuntimeException e) {
      Responses.refuse(
          response,
          Responses.explain(new IllegalStateException("A result could not be written", e)));
    }
  }

  private Buffer nextChunk() throws IOException {
    var bytes = new ByteArrayOutputStream(0);
    long elapsed = System.nanoTime() - receivedAt;
    try (JsonGenerator out = Results.open(bytes)) {
      while (bytes.size() < CHUNK_BYTES && !ready.isEmpty()) {
        Result result = ready.remove();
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
