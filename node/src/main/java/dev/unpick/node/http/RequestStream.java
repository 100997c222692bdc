package dev.unpick.node.http;

import dev.unpick.client.wire.Batches;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/**
 * A batch that need not end. Each line runs as soon as it has arrived, and counts against the
 * allowance for bodies until it is answered. Used on the request's thread.
 */
final class RequestStream implements BatchResponse.Progress {
  /** With this many results still to write, no more is read. */
  private static final int MAX_OPEN = 65_536;

  /** What a request holds beside its text. */
  private static final int LINE_BYTES = 128;

  private final Submission.Door door;
  private final Context home;
  private final HttpServerRequest request;
  private final @Nullable String sharedToken;
  private final BatchResponse results;
  private final Allowance allowance;
  private final Allowance.Holding unanswered;
  private @Nullable Submission gathered;
  private @Nullable Partial partial;
  private boolean stalled;
  private boolean paused;

  /** A line of which only the start has arrived. */
  private final class Partial {
    final Allowance.Holding holding =
        allowance.new Holding(() -> home.runOnContext(_ -> drop(Bodies.TOO_SLOW)));
    Buffer bytes = Buffer.buffer(0);
    Reply.@Nullable Refused refusal;

    void append(byte[] chunk, int from, int to) {
      if (refusal != null) {
        return;
      }
      if (bytes.length() + to - from > Batches.MAX_BYTES) {
        drop(Bodies.TOO_LARGE);
      } else if (!holding.take(to - from)) {
        drop(Bodies.NO_ROOM);
      } else {
        holding.awaitsClient(true);
        bytes.appendBytes(chunk, from, to - from);
      }
    }

    void drop(Reply.Refused why) {
      refusal = refusal == null ? why : refusal;
      bytes = Buffer.buffer(0);
      holding.close();
    }
  }

  RequestStream(
      Submission.Door door, RoutingContext context, BatchResponse results, Allowance allowance) {
    this.door = door;
    this.results = results;
    this.allowance = allowance;
    home = context.vertx().getOrCreateContext();
    request = context.request();
    sharedToken = Routes.token(request);
    unanswered = allowance.new Holding(() -> home.runOnContext(_ -> results.cutOff()));
    context.addEndHandler(_ -> close());
  }

  void start() {
    results.stream(this);
    // A broken connection also ends the response, which is where it is dealt with.
    request.exceptionHandler(_ -> {}).handler(this::read).endHandler(_ -> end()).resume();
  }

  private void read(Buffer chunk) {
    byte[] bytes = chunk.getBytes();
    int from = 0;
    for (int at = 0; at < bytes.length; at++) {
      if (bytes[at] == '\n') {
        if (partial == null) {
          take(bytes, from, at);
        } else {
          partial.append(bytes, from, at);
          takePartial();
        }
        from = at + 1;
      }
    }
    if (from < bytes.length) {
      partial = partial == null ? new Partial() : partial;
      partial.append(bytes, from, bytes.length);
    }
    send();
    pauseOrResume();
  }

  private void takePartial() {
    Partial whole = partial;
    partial = null;
    if (whole != null) {
      whole.holding.close();
      if (whole.refusal != null) {
        gathering().refuse(whole.refusal);
      } else {
        take(whole.bytes.getBytes(), 0, whole.bytes.length());
      }
    }
  }

  private void take(byte[] bytes, int from, int to) {
    try {
      String line = Bodies.text(bytes, from, to);
      if (Envelope.isBlank(line)) {
        return;
      }
      int held = to - from + LINE_BYTES;
      if (unanswered.take(held)) {
        gathering().add(line, held);
      } else {
        gathering().refuse(Bodies.NO_ROOM);
      }
    } catch (CharacterCodingException _) {
      gathering().refuse(Reply.refuse(Problem.BAD_REQUEST, "The line is not UTF-8"));
    }
  }

  private Submission gathering() {
    if (gathered != null && gathered.size() >= Batches.MAX_REQUESTS) {
      send();
    }
    if (gathered == null) {
      gathered = new Submission(door, sharedToken, results.new Part());
    }
    return gathered;
  }

  private void send() {
    if (gathered != null) {
      gathered.send();
      gathered = null;
    }
  }

  private void end() {
    takePartial();
    send();
    results.expectNoMore();
  }

  @Override
  public void answered(long bytesHeld) {
    unanswered.giveBack(bytesHeld);
    pauseOrResume();
  }

  @Override
  public void awaitsClient(boolean awaits) {
    stalled = awaits;
    unanswered.awaitsClient(awaits);
    pauseOrResume();
  }

  private void pauseOrResume() {
    boolean full = stalled || results.unwritten() >= MAX_OPEN;
    if (full != paused && !request.isEnded()) {
      paused = full;
      var _ = full ? request.pause() : request.resume();
    }
  }

  private void close() {
    unanswered.close();
    if (partial != null) {
      partial.drop(Bodies.NO_ROOM);
    }
    results.flush();
  }
}
