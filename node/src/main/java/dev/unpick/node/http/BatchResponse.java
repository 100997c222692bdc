package dev.unpick.node.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.unpick.model.api.Problem;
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

  /** Up to here an answer takes no more room than a refusal would, so it is always kept. */
  private static final int SMALL_ANSWER_CHARS = 256;

  private static final Reply NO_ROOM =
      Reply.refuse(Problem.OVERLOADED, "This node holds too many rows that are not yet sent");

  /** Not {@code overloaded}, which would say that nothing was done. */
  private static final Reply NO_ROOM_FOR_ANSWER =
      Reply.refuse(
          Problem.UNAVAILABLE,
          "The write was saved, but this node holds too many answers that are not yet sent. Repeat"
              + " it under its idempotency key for the answer");

  private record Result(int index, Reply reply, long taken) {}

  private final Context context;
  private final HttpServerResponse response;
  private final Receipts receipts;
  private final Metrics metrics;
  private final Allowance unsentRows;
  private final AtomicLong rowChars = new AtomicLong();
  private final long receivedAt;
  private final Queue<Result> ready = new ConcurrentLinkedQueue<>();
  private final AtomicInteger awaited;
  private final AtomicBoolean writeIsDue = new AtomicBoolean();
  private int unwritten;

  /** Make it on the request's thread. */
  BatchResponse(
      Context context,
      HttpServerResponse response,
      int size,
      Receipts receipts,
      Metrics metrics,
      Allowance unsentRows) {
    this.unsentRows = unsentRows;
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
    long chars =
        switch (reply) {
          case Reply.Read read -> read.chars();
          case Reply.Done done when done.answer().length() > SMALL_ANSWER_CHARS ->
              done.answer().length();
          default -> 0;
        };
    if (chars == 0 || rowChars.getAndAdd(chars) < CHUNK_BYTES) {
      ready.add(new Result(index, reply, 0));
    } else if (unsentRows.take(chars)) {
      ready.add(new Result(index, reply, chars));
    } else {
      ready.add(new Result(index, reply instanceof Reply.Done ? NO_ROOM_FOR_ANSWER : NO_ROOM, 0));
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
    } else if (response.writeQueueFull()) {
      response.drainHandler(_ -> flush());
    } else if (!ready.isEmpty()) {
      writeChunk();
      flush();
    }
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
