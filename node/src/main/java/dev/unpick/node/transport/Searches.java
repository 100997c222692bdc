package dev.unpick.node.transport;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Lets a node search for each group's leader once at a time, however many of its machines write to
 * that group, and backs off while none is found. Thread-safe.
 */
final class Searches {
  private static final long MIN_PAUSE_NANOS = 5_000_000;

  /** Short beside an election, so that a new leader is found about as soon as it serves. */
  static final long MAX_PAUSE_NANOS = 80_000_000;

  private record Pause(long sinceNanos, long nanos) {}

  private final LongSupplier nanos;
  private final Set<Integer> open = new HashSet<>();
  private final Map<Integer, Pause> pauses = new HashMap<>();

  Searches(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** If it returns true, the caller searches and then calls {@link #end}. */
  synchronized boolean begin(int group) {
    Pause pause = pauses.get(group);
    return (pause == null || nanos.getAsLong() - pause.sinceNanos >= pause.nanos)
        && open.add(group);
  }

  synchronized void end(int group, boolean found) {
    open.remove(group);
    Pause last = pauses.remove(group);
    if (!found) {
      long next = last == null ? MIN_PAUSE_NANOS : Math.min(2 * last.nanos, MAX_PAUSE_NANOS);
      pauses.put(group, new Pause(nanos.getAsLong(), next));
    }
  }
}
