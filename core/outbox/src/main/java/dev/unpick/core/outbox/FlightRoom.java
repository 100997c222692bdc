package dev.unpick.core.outbox;

import dev.unpick.core.state.Staging;

/**
 * The memory that one leader's attempts in flight may take, in all of its lanes. A busy lane can
 * have all of it. Each of the others then still gets an equal part on top, and one attempt at
 * least.
 */
final class FlightRoom {
  /** What an attempt takes beside its texts, here and in the host. */
  private static final int ATTEMPT_BYTES = 512;

  private static final long LEAST_BYTES = 1 << 20;

  /** Of the leader's memory. */
  private static final int PART = 2;

  private final Staging staging;
  private int lanes;
  private long used;

  FlightRoom(Staging staging) {
    this.staging = staging;
  }

  /** One lane's part. */
  final class Line {
    private long own;

    Line() {
      lanes++;
    }

    /** A quarter is kept for live effects. */
    boolean hasRoom(boolean live) {
      long all = Math.max(staging.memory() / PART, LEAST_BYTES);
      long room = live ? all : all - all / 4;
      return used < room || own <= room / lanes;
    }

    void take(long chars) {
      own += ATTEMPT_BYTES + chars;
      used += ATTEMPT_BYTES + chars;
    }

    void giveBack(long chars) {
      own -= ATTEMPT_BYTES + chars;
      used -= ATTEMPT_BYTES + chars;
    }
  }
}
