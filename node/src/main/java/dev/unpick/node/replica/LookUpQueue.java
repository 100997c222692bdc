package dev.unpick.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The messages in which other partitions ask a leader for rows. A request waits only two seconds
 * for those, so a long queue that is served in order answers nobody in time, and retries keep it
 * long. Here late ones wait until no fresh one does, and then the newest goes first. Its {@link
 * Inbox} guards it.
 */
final class LookUpQueue {
  static final long LATE_NANOS = Duration.ofMillis(500).toNanos();

  /** By now its request has given up, or its call has asked again. */
  static final long DEAD_NANOS = Duration.ofSeconds(2).toNanos();

  @SuppressWarnings("ArrayRecordComponent")
  private record Waiting(byte[] message, long since) {}

  private final Deque<Waiting> fresh = new ArrayDeque<>();
  private final Deque<Waiting> late = new ArrayDeque<>();
  private final Consumer<byte[]> dropped;

  LookUpQueue(Consumer<byte[]> dropped) {
    this.dropped = dropped;
  }

  void add(byte[] message, long now) {
    age(now); // A thread that is stuck must find fresh ones, and not a room full of dead ones.
    fresh.add(new Waiting(message, now));
  }

  byte @Nullable [] poll(long now) {
    age(now);
    Waiting next = fresh.isEmpty() ? late.pollLast() : fresh.removeFirst();
    return next == null ? null : next.message;
  }

  boolean isEmpty() {
    return fresh.isEmpty() && late.isEmpty();
  }

  private void age(long now) {
    while (!fresh.isEmpty() && now - fresh.getFirst().since > LATE_NANOS) {
      late.add(fresh.removeFirst());
    }
    while (!late.isEmpty() && now - late.getFirst().since > DEAD_NANOS) {
      dropped.accept(late.removeFirst().message);
    }
  }
}
