package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The way to one receiver, for one kind of effect. Lanes share nothing but their kind's pace, so a
 * receiver that hangs holds up only its own.
 */
final class Lane {
  /** After this many failures in a row the receiver seems down, and is tried only now and then. */
  private static final int MAX_FAILURES_IN_A_ROW = 16;

  private static final long REST_MICROS = 250_000;

  final int number;

  /** When to give up on each attempt in flight, oldest first. */
  final SequencedMap<EffectId, Long> flights = new LinkedHashMap<>();

  /** False only if both of its queues are certainly empty. */
  boolean mayHaveWork = true;

  private final int window;
  private final Pace pace;
  private int failuresInARow;
  private long lastFailureMicros;

  Lane(int number, int window, Pace pace) {
    this.number = number;
    this.window = window;
    this.pace = pace;
  }

  /** Repairs leave a quarter of the window free, so that a live effect need not wait for them. */
  boolean hasRoom(boolean live, long now) {
    boolean resting =
        failuresInARow >= MAX_FAILURES_IN_A_ROW && Math.abs(now - lastFailureMicros) < REST_MICROS;
    return flights.size() < (live ? window : window - window / 4) && !resting && pace.allows(now);
  }

  void started(EffectId id, long giveUpMicros, long now) {
    flights.put(id, giveUpMicros);
    pace.spend(now);
  }

  void heard(Outcome outcome, long now) {
    boolean failed =
        outcome.kind() == Outcome.Kind.NOT_SENT || outcome.kind() == Outcome.Kind.UNKNOWN;
    failuresInARow = failed ? failuresInARow + 1 : 0;
    if (failed) {
      lastFailureMicros = now;
      pace.pause(outcome.retryAfterMicros(), now);
    }
  }
}
