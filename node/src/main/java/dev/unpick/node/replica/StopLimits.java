package dev.unpick.node.replica;

import java.time.Duration;

/** How long each step of a planned stop may take, and so how long others must wait for one. */
public final class StopLimits {
  static final Duration HANDOVERS = PlannedStop.GENTLE_SPAN.plusSeconds(5);
  static final Duration ATTEMPTS = Duration.ofSeconds(3);
  static final Duration SNAPSHOTS = Duration.ofSeconds(30);
  static final Duration REPLICAS = Duration.ofSeconds(22);

  /** For closing connectors, sockets and the like. */
  private static final Duration THE_REST = Duration.ofSeconds(12);

  /** After this a node exits, whatever is left to do. */
  public static final Duration EXIT =
      HANDOVERS.plus(ATTEMPTS).plus(SNAPSHOTS).plus(REPLICAS).plus(THE_REST);

  /** After this, whoever asked a node to stop may kill it. */
  public static final Duration KILL = EXIT.plusSeconds(10);

  private StopLimits() {}
}
