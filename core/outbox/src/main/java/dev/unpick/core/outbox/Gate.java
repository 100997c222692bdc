package dev.unpick.core.outbox;

import org.jspecify.annotations.Nullable;

/** Says whether a partition's leader may start any attempt at all. */
public interface Gate {
  /** What all of a partition's outside effects wait for. */
  enum Obstacle {
    COORDINATOR("its leader is new or was paused, and the coordinator has yet to answer it"),
    DEPLOYMENT("its leader's node has yet to hear of the last deployment"),
    /** It holds only what goes to a connector. */
    RESTORE("a restore holds them until `unpick restore release`");

    private final String reason;

    Obstacle(String reason) {
      this.reason = reason;
    }

    public String reason() {
      return reason;
    }
  }

  /** Null if it is open. */
  @Nullable Obstacle obstacle();

  /** For how long it has been shut, under this leader. */
  default long shutMicros() {
    return 0;
  }
}
