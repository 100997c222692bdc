package dev.unpick.node.http;

import dev.unpick.client.wire.Batches;
import dev.unpick.model.api.Reply;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/**
 * A batch that need not end. Each line runs as soon as it has arrived, and counts against the
 * allowance for bodies until it is answered. A stream that is not read for now has its place in
 * another, and is cut off if it finds none. Used on the request's thread.
 */
final class RequestStream implements BatchResponse.Progress {
  /** With this many results still to write, no more is read. */
  private static final int MAX_OPEN = 65_536;

  /** Nor with this many refusals of lines, which cost their sender nothing to bring about. */
  private static final int MAX_REFUSED = 1024;

  /** About what has been received of a stream by the time that its pause takes effect. */
  private static final int PAUSED_BYTES = 1 << 20;

  private final Submission.Door door;
  private final Context home;
  private final HttpServerRequest request;
  private final BatchResponse results;
  private final Allowance allowance;
  private final Allowance.Holding unanswered;
  private final Allowance.Holding whilePaused;
  private @Nullable Submission gathered;
  private @Nullable Partial partial;

  /** The chunk at which reading has stopped, if its end is yet to be read, and where. */
  private byte @Nullable [] rest;

  private int restFrom;
  private boolean restIsDue;
  private boolean ended;
  private boolean heldUp;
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
      Submission.Door door,
      RoutingContext context,
      BatchResponse results,
      Allowance allowance,
      Allowance pausedStreams) {
    this.door = door;
    this.results = results;
    this.allowance = allowance;
    home = context.vertx().getOrCreateContext();
    request = context.request();
    unanswered = allowance.new Holding(() -> home.runOnContext(_ -> results.cutOff()));
    whilePaused = pausedStreams.new Holding(() -> home.runOnContext(_ -> results.cutOff()));
    context.addEndHandler(_ -> close());
  }

  void start() {
    results.stream(this);
    // A broken connection also ends the response, which is where it is dealt with.
    request.exceptionHandler(_ -> {}).handler(this::arrive).endHandler(_ -> end()).resume();
  }

  private void arrive(Buffer chunk) {
    if (rest == null) {
      read(chunk.getBytes(), 0);
    } else {
      rest = Buffer.buffer(rest).appendBuffer(chunk).getBytes();
    }
  }

  private void read(byte[] bytes, int start) {
    int from = start;
    for (int at = from; at < bytes.length && results.refusedAtOnce() < MAX_REFUSED; at++) {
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
    if (from < bytes.length && results.refusedAtOnce() >= MAX_REFUSED) {
      rest = bytes;
      restFrom = from;
    } else if (from < bytes.length) {
      partial = partial == null ? new Partial() : partial;
      partial.append(bytes, from, bytes.length);
    }
    send();
    pauseOrResume();
  }

  private void readRest() {
    restIsDue = false;
    byte[] bytes = rest;
    rest = null;
    if (bytes != null) {
      read(bytes, restFrom);
      if (ended) {
        end();
      }
    }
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
      int held = to - from + Bodies.LINE_BYTES;
      if (unanswered.take(held)) {
        gathering().add(line, held);
      } else {
        gathering().refuse(Bodies.NO_ROOM);
      }
    } catch (CharacterCodingException _) {
      gathering().refuse(Bodies.LINE_NOT_UTF_8);
    }
  }

  private Submission gathering() {
    if (gathered != null && gathered.size() >= Batches.MAX_REQUESTS) {
      send();
    }
    if (gathered == null) {
      gathered = new Submission(door, request, results.new Part());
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
    ended = true;
    if (rest == null) {
      takePartial();
      send();
      results.expectNoMore();
    }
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
    if (rest != null && !stalled && !restIsDue && results.refusedAtOnce() < MAX_REFUSED) {
      restIsDue = true;
      home.runOnContext(_ -> readRest());
    }
    if (heldUp != (stalled || rest != null)) {
      heldUp = !heldUp;
      whilePaused.awaitsClient(heldUp);
      if (!heldUp) {
        whilePaused.giveBack(PAUSED_BYTES);
      } else if (!whilePaused.take(PAUSED_BYTES)) {
        home.runOnContext(_ -> results.cutOff());
      }
    }
    boolean full = heldUp || results.unwritten() >= MAX_OPEN;
    if (full != paused && !request.isEnded()) {
      paused = full;
      var _ = full ? request.pause() : request.resume();
    }
  }

  private void close() {
    unanswered.close();
    whilePaused.close();
    rest = null;
    if (partial != null) {
      partial.drop(Bodies.NO_ROOM);
    }
    results.flush();
  }
}
