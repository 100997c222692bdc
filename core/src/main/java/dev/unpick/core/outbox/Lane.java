package dev.unpick.core.outbox;

import dev.unpick.core.state.Growth;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The way to one receiver, for one kind of effect. Lanes share nothing but their kind's pace, so a
 * receiver that hangs holds up only its own.
 */
final class Lane {
  /** After this many failures in a row the receiver seems down, and is tried only now and then. */
  private static final int MAX_FAILURES_IN_A_ROW = 16;

  private static final long REST_MICROS = 250_000;

  final int number;

  /** The attempts in flight, oldest first. */
  private final SequencedMap<EffectId, Flight> flights = new LinkedHashMap<>();

  /** False only if both of its queues are certainly empty. */
  boolean mayHaveWork = true;

  private final int window;
  private final Pace pace;
  private long excessChars;
  private int failuresInARow;
  private long lastFailureMicros;

  private record Flight(long giveUpMicros, long excessChars) {}

  Lane(int number, int window, Pace pace) {
    this.number = number;
    this.window = window;
    this.pace = pace;
  }

  /** Repairs leave a quarter of the window free, so that a live effect need not wait for them. */
  boolean hasRoom(boolean live, long now) {
    boolean resting =
        failuresInARow >= MAX_FAILURES_IN_A_ROW && Math.abs(now - lastFailureMicros) < REST_MICROS;
    return flights.size() < (live ? window : window - window / 4)
        && excessChars < (live ? Growth.LIMIT : Growth.LIMIT - Growth.LIMIT / 4)
        && !resting
        && pace.allows(now);
  }

  void started(EffectId id, long chars, long giveUpMicros, long now) {
    var flight = new Flight(giveUpMicros, Growth.excess(chars));
    flights.put(id, flight);
    excessChars += flight.excessChars;
    pace.spend(now);
  }

  /** An earlier leader's attempt may or may not have left. Its time is up at once. */
  void inherit(EffectId id) {
    flights.put(id, new Flight(Long.MIN_VALUE, 0));
  }

  void landed(EffectId id) {
    Flight flight = flights.remove(id);
    excessChars -= flight == null ? 0 : flight.excessChars;
  }

  /** The oldest attempt in flight, if it is time to give up on it. */
  @Nullable EffectId overdue(long now) {
    var oldest = flights.firstEntry();
    return oldest != null && oldest.getValue().giveUpMicros < now ? oldest.getKey() : null;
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
