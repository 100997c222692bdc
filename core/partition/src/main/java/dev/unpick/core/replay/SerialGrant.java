package dev.unpick.core.replay;

import dev.unpick.model.history.Run;

/** A number for a replay whose first run did not take one. Only the partition's thread has them. */
public record SerialGrant(Run.Serial serial, Kind kind) {
  /** What the number is good for. */
  public enum Kind {
    /** A run that is thrown away. */
    PEEKED,
    /** A plan, which changes nothing and so issues none. */
    PREVIEWED,
    ISSUED
  }
}
