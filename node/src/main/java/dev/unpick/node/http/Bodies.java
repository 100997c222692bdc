package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.api.Problem;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/**
 * Reads requests' bodies as text. Each counts against one budget until its response ends, so no
 * number of clients can fill the heap. One that is slow to arrive makes way for others.
 */
final class Bodies {
  private static final long ARRIVAL_MILLIS = 10_000;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private static final String TOO_SLOW = "The body was slow to arrive, and its room was needed";

  private final Allowance allowance = Allowance.ofHeap();

  /** Call it before the handler that received the request returns. */
  Future<CharBuffer> read(RoutingContext context) {
    var reading = new Reading(context);
    reading.start();
    return reading.text.future();
  }

  private final class Reading {
    private final RoutingContext context;
    private final Promise<CharBuffer> text = Promise.promise();
    private Buffer bytes = Buffer.buffer(0);
    private final Allowance.Holding holding;
    private long counted;
    private long timer = -1;

    Reading(RoutingContext context) {
      this.context = context;
      Context home = context.vertx().getOrCreateContext();
      holding =
          allowance.new Holding(() -> home.runOnContext(_ -> refuse(Problem.OVERLOADED, TOO_SLOW)));
    }

    void start() {
      HttpServerRequest request = context.request();
      String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
      if (length != null && Long.parseLong(length) > Batches.MAX_BYTES) {
        refuseAsTooLarge();
        return;
      }
      context.addEndHandler(_ -> release());
      timer =
          context
              .vertx()
              .setTimer(
                  ARRIVAL_MILLIS,
                  _ ->
                      refuse(
                          Problem.OVERLOADED,
                          "The body did not arrive within " + ARRIVAL_MILLIS + " ms"));
      holding.awaitsClient(true);
      request.handler(this::append).endHandler(_ -> finish()).resume();
    }

    private void append(Buffer chunk) {
      if (text.future().isComplete()) {
        return;
      }
      if (counted + chunk.length() > Batches.MAX_BYTES) {
        refuseAsTooLarge();
      } else if (!holding.take(chunk.length())) {
        refuse(Problem.OVERLOADED, "This node holds too many unanswered requests");
      } else {
        counted += chunk.length();
        bytes = bytes.length() == 0 ? chunk : bytes.appendBuffer(chunk);
      }
    }

    private void finish() {
      holding.awaitsClient(false);
      context.vertx().cancelTimer(timer);
      try {
        CharBuffer decoded =
            StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.getBytes()));
        bytes = Buffer.buffer(0);
        text.tryComplete(
            decoded.hasRemaining() && decoded.get(0) == BYTE_ORDER_MARK
                ? decoded.position(1)
                : decoded);
      } catch (CharacterCodingException _) {
        refuse(Problem.BAD_REQUEST, "The body is not UTF-8");
      }
    }

    private void refuseAsTooLarge() {
      refuse(Problem.TOO_LARGE, "A body may have at most " + Batches.MAX_BYTES + " bytes");
    }

    private void refuse(Problem problem, String detail) {
      bytes = Buffer.buffer(0);
      if (text.tryFail(new RefusedException(problem, detail))) {
        holding.close();
      }
    }

    private void release() {
      context.vertx().cancelTimer(timer);
      holding.close();
      if (!text.future().isComplete()) {
        refuse(Problem.UNAVAILABLE, "The connection closed");
      }
    }
  }
}
