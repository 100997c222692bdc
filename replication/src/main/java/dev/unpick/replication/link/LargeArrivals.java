package dev.unpick.replication.link;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The large appends that a node holds for all of its peers, from their first byte until they are
 * answered. Each leader sends only one at a time, but there can be many leaders.
 */
final class LargeArrivals {
  /** Its sender has given up by then. A replica that stops answers nothing. */
  private static final int MOST_SWEEPS = 60;

  private final long roomBytes;
  private final Set<Arrival> held = ConcurrentHashMap.newKeySet();

  /** The one that passes this is the last. */
  LargeArrivals(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  final class Arrival {
    private final int bytes;
    private int sweeps;

    private Arrival(int bytes) {
      this.bytes = bytes;
    }

    /** Any thread may say it. */
    void end() {
      held.remove(this);
    }
  }

  boolean isFull() {
    return held.stream().mapToLong(it -> it.bytes).sum() >= roomBytes;
  }

  Arrival begin(int bytes) {
    var arrival = new Arrival(bytes);
    held.add(arrival);
    return arrival;
  }

  void sweep() {
    held.removeIf(it -> ++it.sweeps > MOST_SWEEPS);
  }
}
