package dev.unpick.replication.link;

import dev.unpick.model.HeapShare;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer on one lane. It dials on demand. Any thread may send, and all else is the
 * event loop's. Nobody is called back under its lock, and a {@link Cork} keeps the socket's writes
 * out of it.
 */
final class Outbound {
  private static final Logger LOG = LoggerFactory.getLogger(Outbound.class);

  /** A frame is refused while more than this waits to be written. */
  private static final long MAX_BACKLOG_BYTES = 32 << 20;

  /** Machines send again what is dropped, and mostly have by the time that this much waits. */
  private static final long MAX_MESSAGES_BYTES =
      Math.min(MAX_BACKLOG_BYTES, HeapShare.UNSENT_MESSAGES.of(Runtime.getRuntime().maxMemory()));

  /** A request is refused while this many await their answers. Each group has only a few open. */
  static final int MAX_PENDING = 1 << 16;

  private static final long REDIAL_NANOS = Duration.ofMillis(20).toNanos();

  // Silence is counted in sweeps, not in time, so that a pause of this process blames no peer.
  private static final int PING_AFTER_SWEEPS = 2;
  private static final int CLOSE_AFTER_SWEEPS = 12;

  /**
   * A peer that accepts a connection and says nothing is busy, and dialing again gives it more to
   * do. So each handshake that is given up doubles the wait for the next, up to this.
   */
  static final int MOST_HANDSHAKE_SWEEPS = 8 * CLOSE_AFTER_SWEEPS;

  static final String SILENT = "it has gone silent";

  private record Pending(Links.Reply reply, long deadlineNanos) {}

  private final String peer;
  private final Lane lane;
  private final Handshake handshake;
  private final Sockets sockets;
  private final Pulse pulse;
  private final Map<Long, Pending> pending = new HashMap<>();
  private final List<List<ByteBuffer>> backlog = new ArrayList<>();
  private long backlogBytes;
  private @Nullable Connection connection;
  private boolean dialing;
  private boolean proved;
  private boolean owedAnswer;
  private int silentSweeps;
  private int handshakeSweeps = CLOSE_AFTER_SWEEPS;
  private long redialAtNanos = System.nanoTime();
  private String lastFailure = "";

  Outbound(String peer, Lane lane, Handshake handshake, Sockets sockets, Pulse pulse) {
    this.pulse = pulse;
    this.peer = peer;
    this.lane = lane;
    this.handshake = handshake;
    this.sockets = sockets;
  }

  void request(long id, List<ByteBuffer> frame, Links.Reply reply, long deadlineNanos) {
    Cork.around(() -> queueRequest(id, frame, reply, deadlineNanos));
  }

  private void queueRequest(
      long id, List<ByteBuffer> frame, Links.Reply reply, long deadlineNanos) {
    String refusal;
    synchronized (this) {
      refusal = pending.size() < MAX_PENDING ? refusal() : "too many requests await an answer";
      if (refusal == null) {
        pending.put(id, new Pending(reply, deadlineNanos));
        write(frame);
        return;
      }
    }
    reply.failed(new LinkException(peer + ": " + refusal, false));
  }

  void send(List<ByteBuffer> frame) {
    Cork.around(() -> queue(frame));
  }

  void ping() {
    send(List.of(pingFrame()));
  }

  private static ByteBuffer pingFrame() {
    return new Frame(Frame.PING, new byte[0]).encode();
  }

  private synchronized void queue(List<ByteBuffer> frame) {
    if (refusal() == null) {
      write(frame);
    }
  }

  void sweep(Consumer<String> heard) {
    takeExpired().forEach(this::timeOut);
    if (!hasGoneSilent(heard)) {
      return;
    }
    if (awaitsHandshake()) {
      takeAll().forEach(it -> it.reply().failed(new LinkException(peer + ": " + SILENT, false)));
    } else {
      close(SILENT);
    }
  }

  private synchronized boolean awaitsHandshake() {
    if (!proved && silentSweeps >= handshakeSweeps) {
      handshakeSweeps = Math.min(2 * handshakeSweeps, MOST_HANDSHAKE_SWEEPS);
      return false;
    }
    return !proved;
  }

  /** Gives up all that waits to be sent or answered. */
  private synchronized List<Pending> takeAll() {
    List<Pending> lost = List.copyOf(pending.values());
    pending.clear();
    clearBacklog();
    return lost;
  }

  void close(String reason) {
    Connection open = connection;
    if (open == null) {
      fail(reason);
    } else {
      open.close(reason);
    }
  }

  private synchronized boolean hasGoneSilent(Consumer<String> heard) {
    if (connection == null) {
      return false;
    }
    if (connection.takeHeard()) {
      if (proved) {
        heard.accept(peer);
      }
      owedAnswer = false;
      silentSweeps = 0;
    } else if ((owedAnswer || !proved || !pending.isEmpty())
        && ++silentSweeps == PING_AFTER_SWEEPS
        && proved) {
      connection.write(pingFrame());
    }
    return silentSweeps >= CLOSE_AFTER_SWEEPS;
  }

  private @Nullable String refusal() {
    if (sockets.isClosed()) {
      return Links.STOPPING;
    }
    if (connection == null && !dialing && System.nanoTime() - redialAtNanos < 0) {
      return lastFailure;
    }
    long waiting = backlogBytes + (connection == null ? 0 : connection.unwrittenBytes());
    long most = lane == Lane.MESSAGES ? MAX_MESSAGES_BYTES : MAX_BACKLOG_BYTES;
    return waiting > most ? "too much is waiting to be sent" : null;
  }

  private void write(List<ByteBuffer> frame) {
    owedAnswer = true;
    if (connection != null && proved) {
      connection.write(frame);
      return;
    }
    backlog.add(frame);
    backlogBytes += Frame.bytesOf(frame);
    if (connection == null && !dialing) {
      dialing = true;
      sockets.dial(peer, this::greet, this::fail);
    }
  }

  private synchronized void greet(Connection opened) {
    connection = opened;
    dialing = false;
    handshake.dial(opened, peer, lane, () -> trust(opened));
  }

  private synchronized void trust(Connection opened) {
    proved = true;
    handshakeSweeps = CLOSE_AFTER_SWEEPS;
    lastFailure = "";
    opened.whenHeard(() -> pulse.heard(peer));
    opened.trust(this::receive);
    backlog.forEach(opened::write);
    clearBacklog();
  }

  private void receive(Frame frame) {
    boolean wasSkipped = frame.id() == Frame.NO_ROOM;
    Pending request;
    synchronized (this) {
      request = pending.remove(wasSkipped ? frame.number() : frame.id());
    }
    if (request == null) {
      return;
    }
    // A late response is never passed on: votes rely on having a bounded lifetime.
    if (System.nanoTime() - request.deadlineNanos() > 0) {
      timeOut(request);
    } else if (wasSkipped) {
      request.reply().failed(new LinkException(peer + ": it has no room for that now", false));
    } else {
      request.reply().received(frame.body());
    }
  }

  private synchronized List<Pending> takeExpired() {
    if (pending.isEmpty()) {
      return List.of();
    }
    long now = System.nanoTime();
    List<Pending> expired = new ArrayList<>();
    pending.values().removeIf(it -> now - it.deadlineNanos() > 0 && expired.add(it));
    return expired;
  }

  private void timeOut(Pending request) {
    request.reply().failed(new LinkException(peer + ": no answer in time", true));
  }

  private void fail(String reason) {
    LinkException failure;
    List<Pending> lost;
    synchronized (this) {
      if (!reason.equals(lastFailure) && lane == Lane.RAFT) {
        LOG.info("No link to {}: {}", peer, reason);
      }
      failure = new LinkException(peer + ": " + reason, proved);
      lost = takeAll();
      connection = null;
      dialing = false;
      proved = false;
      silentSweeps = 0;
      lastFailure = reason;
      redialAtNanos = System.nanoTime() + REDIAL_NANOS;
    }
    lost.forEach(request -> request.reply().failed(failure));
  }

  private void clearBacklog() {
    backlog.clear();
    backlogBytes = 0;
  }
}
