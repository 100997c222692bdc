package dev.unpick.node.http;

import dev.unpick.client.wire.Batches;
import dev.unpick.model.HeapShare;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * A part of the heap for what all clients together may have the node hold. As with a {@link
 * dev.unpick.model.Quota}, the bytes that pass the limit are the last. Nobody can keep it full by
 * being slow: when room is needed, those that have kept the node waiting longest are cut off.
 * Thread-safe.
 */
final class Allowance {
  /** A holding up to this size, as of an operator's order, finds room that larger ones do not. */
  static final int SMALL_BYTES = 16 * 1024;

  /** For how long a slow client is safe from a large holding. */
  static final long GRACE_NANOS = 500_000_000;

  private static final long RESERVE_FOR_SMALL_BYTES = 1 << 20;
  private static final long MOST_BYTES = 256 << 20;

  private final LongSupplier nanoTime;

  /** Those that wait for their clients, the longest first. */
  private final Set<Holding> stalled = new LinkedHashSet<>();

  private long left;

  Allowance(long bytes, LongSupplier nanoTime) {
    left = bytes;
    this.nanoTime = nanoTime;
  }

  static Allowance ofHeap() {
    return new Allowance(
        Math.clamp(
            HeapShare.REQUESTS.of(Runtime.getRuntime().maxMemory()),
            2L * Batches.MAX_BYTES,
            MOST_BYTES),
        System::nanoTime);
  }

  /** What one request holds. */
  final class Holding {
    private final Runnable cutOff;
    private long bytes;
    private long stalledSince;
    private boolean closed;

    /** The task, which any thread may run, has the request drop what it holds. */
    Holding(Runnable cutOff) {
      this.cutOff = cutOff;
    }

    /** Takes nothing if there is no room, or if the holding is closed. */
    boolean take(long more) {
      var victims = new ArrayList<Holding>(0);
      boolean taken;
      synchronized (Allowance.this) {
        taken = !closed && makeRoom(this, bytes + more <= SMALL_BYTES, victims);
        if (taken) {
          bytes += more;
          left -= more;
        }
      }
      victims.forEach(victim -> victim.cutOff.run());
      return taken;
    }

    void giveBack(long some) {
      synchronized (Allowance.this) {
        long given = Math.min(some, bytes);
        bytes -= given;
        left += given;
      }
    }

    /** Says whether it now waits for its client to send or to read, and not for the node. */
    void awaitsClient(boolean awaits) {
      synchronized (Allowance.this) {
        if (!awaits) {
          stalled.remove(this);
        } else if (!closed && stalled.add(this)) {
          stalledSince = nanoTime.getAsLong();
        }
      }
    }

    boolean isClosed() {
      synchronized (Allowance.this) {
        return closed;
      }
    }

    void close() {
      synchronized (Allowance.this) {
        closed = true;
        stalled.remove(this);
        giveBack(bytes);
      }
    }
  }

  private boolean makeRoom(Holding taker, boolean small, List<Holding> victims) {
    long room = left + (small ? RESERVE_FOR_SMALL_BYTES : 0);
    if (room > 0) {
      return true;
    }
    long now = nanoTime.getAsLong();
    for (Holding slow : stalled) {
      if (room > 0 || (!small && now - slow.stalledSince < GRACE_NANOS)) {
        break;
      }
      if (!slow.equals(taker) && slow.bytes > 0) {
        victims.add(slow);
        room += slow.bytes;
      }
    }
    victims.forEach(Holding::close);
    return room > 0;
  }
}
