package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/**
 * Reads requests' bodies. Each counts against one budget until its response ends, so no number of
 * clients can fill the heap. One that is slow to arrive makes way for others.
 */
final class Bodies {
  private static final long ARRIVAL_MILLIS = 10_000;
  private static final char REPLACEMENT = '\uFFFD';
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  static final Reply.Refused TOO_SLOW =
      Reply.refuse(Problem.OVERLOADED, "The body was slow to arrive, and its room was needed");
  static final Reply.Refused NO_ROOM =
      Reply.refuse(Problem.OVERLOADED, "This node holds too many unanswered requests");
  static final Reply.Refused TOO_LARGE =
      Reply.refuse(
          Problem.TOO_LARGE,
          "A body, or a line of a stream, may have at most " + Batches.MAX_BYTES + " bytes");

  static final Reply.Refused LINE_NOT_UTF_8 =
      Reply.refuse(Problem.BAD_REQUEST, "The line is not UTF-8");

  /** What a line of a batch or a stream holds beside its text. */
  static final int LINE_BYTES = 128;

  /**
   * A whole body. If its holding awaits the client and its room is needed, the response is reset.
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared, and too large to copy.
  record Body(byte[] bytes, Allowance.Holding holding) {
    String text() {
      try {
        return Bodies.text(bytes, 0, bytes.length);
      } catch (CharacterCodingException _) {
        throw new RefusedException(Problem.BAD_REQUEST, "The body is not UTF-8");
      }
    }
  }

  final Allowance allowance = Allowance.ofHeap();

  /** Decodes strict UTF-8, without its byte order mark. */
  static String text(byte[] bytes, int from, int to) throws CharacterCodingException {
    var text = new String(bytes, from, to - from, StandardCharsets.UTF_8);
    if (text.indexOf(REPLACEMENT) >= 0) {
      // Only the slower decoder can tell whether the sender wrote it.
      StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, from, to - from));
    }
    return !text.isEmpty() && text.charAt(0) == BYTE_ORDER_MARK ? text.substring(1) : text;
  }

  /** Call it before the handler that received the request returns. */
  Future<Body> read(RoutingContext context) {
    var reading = new Reading(context);
    reading.start();
    return reading.body.future();
  }

  private final class Reading {
    private final RoutingContext context;
    private final Promise<Body> body = Promise.promise();
    private Buffer bytes = Buffer.buffer(0);
    private final Allowance.Holding holding;
    private long counted;
    private long timer = -1;

    Reading(RoutingContext context) {
      this.context = context;
      Context home = context.vertx().getOrCreateContext();
      holding = allowance.new Holding(() -> home.runOnContext(_ -> makeWay()));
    }

    private void makeWay() {
      if (!body.future().succeeded()) {
        refuse(TOO_SLOW);
      } else if (!context.response().ended()) {
        context.response().reset();
      }
    }

    void start() {
      HttpServerRequest request = context.request();
      String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
      if (length != null && Long.parseLong(length) > Batches.MAX_BYTES) {
        refuse(TOO_LARGE);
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
      if (body.future().isComplete()) {
        return;
      }
      if (counted + chunk.length() > Batches.MAX_BYTES) {
        refuse(TOO_LARGE);
      } else if (!holding.take(chunk.length())) {
        refuse(NO_ROOM);
      } else {
        counted += chunk.length();
        bytes = bytes.length() == 0 ? chunk : bytes.appendBuffer(chunk);
      }
    }

    private void finish() {
      holding.awaitsClient(false);
      context.vertx().cancelTimer(timer);
      byte[] whole = bytes.getBytes();
      bytes = Buffer.buffer(0);
      if (holding.isClosed()) {
        refuse(TOO_SLOW);
      } else {
        body.tryComplete(new Body(whole, holding));
      }
    }

    private void refuse(Problem problem, String detail) {
      refuse(Reply.refuse(problem, detail));
    }

    private void refuse(Reply.Refused refusal) {
      bytes = Buffer.buffer(0);
      if (body.tryFail(new RefusedException(refusal))) {
        holding.close();
      }
    }

    private void release() {
      context.vertx().cancelTimer(timer);
      holding.close();
      if (!body.future().isComplete()) {
        refuse(Problem.UNAVAILABLE, "The connection closed");
      }
    }
  }
}
