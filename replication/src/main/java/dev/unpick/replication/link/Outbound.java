package dev.unpick.replication.link;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.NetSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The way to one peer on one lane. It dials on demand. Only the event loop touches it. */
final class Outbound {
  private static final Logger LOG = LoggerFactory.getLogger(Outbound.class);

  /** A frame is refused while more than this waits to be written. */
  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  private static final long REDIAL_NANOS = Duration.ofMillis(20).toNanos();

  // Silence is counted in sweeps, not in time, so that a pause of this process blames no peer.
  private static final int PING_AFTER_SWEEPS = 2;
  private static final int CLOSE_AFTER_SWEEPS = 12;

  private record Pending(CompletableFuture<byte[]> response, long deadlineNanos) {}

  private final String peer;
  private final Lane lane;
  private final Handshake handshake;
  private final Supplier<Future<NetSocket>> dialer;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private final List<Buffer> backlog = new ArrayList<>();
  private long backlogBytes;
  private @Nullable Connection connection;
  private boolean dialing;
  private boolean proved;
  private boolean owedAnswer;
  private int silentSweeps;
  private long redialAtNanos = System.nanoTime();
  private String lastFailure = "";

  Outbound(String peer, Lane lane, Handshake handshake, Supplier<Future<NetSocket>> dialer) {
    this.peer = peer;
    this.lane = lane;
    this.handshake = handshake;
    this.dialer = dialer;
  }

  void request(long id, Buffer frame, CompletableFuture<byte[]> response, long deadlineNanos) {
    String refusal = refusal();
    if (refusal == null) {
      pending.put(id, new Pending(response, deadlineNanos));
      write(frame);
    } else {
      response.completeExceptionally(new LinkException(peer + ": " + refusal, false));
    }
  }

  void send(Buffer frame) {
    if (refusal() == null) {
      write(frame);
    }
  }

  void sweep(Consumer<String> heard) {
    expireRequests();
    if (connection == null) {
      return;
    }
    if (connection.takeHeard()) {
      if (proved) {
        heard.accept(peer);
      }
      owedAnswer = false;
      silentSweeps = 0;
    } else if (owedAnswer || !proved || !pending.isEmpty()) {
      silentSweeps++;
      if (silentSweeps == PING_AFTER_SWEEPS && proved) {
        connection.write(new Frame(Frame.PING, new byte[0]).encode());
      } else if (silentSweeps >= CLOSE_AFTER_SWEEPS) {
        connection.close("it has gone silent");
      }
    }
  }

  void close(String reason) {
    if (connection == null) {
      fail(reason);
    } else {
      connection.close(reason);
    }
  }

  private @Nullable String refusal() {
    if (connection == null && !dialing && System.nanoTime() - redialAtNanos < 0) {
      return lastFailure;
    }
    long waiting = backlogBytes + (connection == null ? 0 : connection.unwrittenBytes());
    return waiting > MAX_BACKLOG_BYTES ? "too much is waiting to be sent" : null;
  }

  private void write(Buffer frame) {
    owedAnswer = true;
    if (connection != null && proved) {
      connection.write(frame);
      return;
    }
    backlog.add(frame);
    backlogBytes += frame.length();
    if (connection == null && !dialing) {
      dialing = true;
      dialer.get().onSuccess(this::greet).onFailure(e -> fail(String.valueOf(e.getMessage())));
    }
  }

  private void greet(NetSocket socket) {
    var opened = new Connection(socket, this::fail);
    connection = opened;
    dialing = false;
    handshake.dial(
        opened,
        peer,
        lane,
        () -> {
          proved = true;
          lastFailure = "";
          opened.trust(this::receive);
          List<Buffer> frames = takeBacklog();
          frames.forEach(opened::write);
        });
  }

  private void receive(Frame frame) {
    Pending request = pending.remove(frame.id());
    if (request == null) {
      return;
    }
    // A late response is never passed on: votes rely on having a bounded lifetime.
    if (System.nanoTime() - request.deadlineNanos() > 0) {
      timeOut(request);
    } else {
      request.response().complete(frame.body());
    }
  }

  private void expireRequests() {
    long now = System.nanoTime();
    List<Long> expired = new ArrayList<>();
    pending.forEach(
        (id, request) -> {
          if (now - request.deadlineNanos() > 0) {
            expired.add(id);
          }
        });
    expired.stream().map(pending::remove).toList().forEach(this::timeOut);
  }

  private void timeOut(Pending request) {
    request.response().completeExceptionally(new LinkException(peer + ": no answer in time", true));
  }

  private void fail(String reason) {
    if (!reason.equals(lastFailure) && lane == Lane.RAFT) {
      LOG.info("No link to {}: {}", peer, reason);
    }
    var failure = new LinkException(peer + ": " + reason, proved);
    List<Pending> lost = List.copyOf(pending.values());
    pending.clear();
    takeBacklog();
    connection = null;
    dialing = false;
    proved = false;
    silentSweeps = 0;
    lastFailure = reason;
    redialAtNanos = System.nanoTime() + REDIAL_NANOS;
    lost.forEach(request -> request.response().completeExceptionally(failure));
  }

  private List<Buffer> takeBacklog() {
    List<Buffer> frames = List.copyOf(backlog);
    backlog.clear();
    backlogBytes = 0;
    return frames;
  }
}
