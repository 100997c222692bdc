package dev.unpick.core.outbox;

import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Releases.Activation;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The way to one receiver, for one kind of effect. Lanes share only their kind's pace and a {@link
 * FlightRoom}, so a receiver that hangs holds up only its own.
 */
final class Lane {
  /** After this many failures in a row what keeps failing is tried only now and then. */
  private static final int MAX_FAILURES_IN_A_ROW = 16;

  private static final long REST_MICROS = 250_000;

  final int number;

  /** The attempts in flight, oldest first. */
  private final SequencedMap<EffectId, Flight> flights = new LinkedHashMap<>();

  /** False only if all of its queues are certainly empty. */
  boolean mayHaveWork = true;

  /** The last pump has left fresh effects for lack of room, here or in its batch. */
  boolean hasBacklog;

  /** The failing effect that was tried last. They take turns, so the oldest starve no others. */
  @Nullable EffectId lastFailing;

  /** The release whose declaration its window and its pace are from. */
  @Nullable Activation tunedFor;

  int window;
  final RateLimiter pace;
  private final FlightRoom.Line room;
  private long excessChars;
  private int retries;
  private int failuresInARow;
  private long lastFailureMicros;

  private record Flight(long giveUpMicros, long chars, boolean isRetry) {}

  Lane(int number, RateLimiter pace, FlightRoom shared) {
    room = shared.new Line();
    this.number = number;
    this.pace = pace;
  }

  /** A quarter of the window is kept for live effects, and retries never take more than another. */
  boolean hasRoom(Stage stage, long now) {
    boolean live = stage == Stage.READY;
    boolean resting =
        stage == Stage.FAILING
            && failuresInARow >= MAX_FAILURES_IN_A_ROW
            && Math.abs(now - lastFailureMicros) < REST_MICROS;
    return flights.size() < (live ? window : window - window / 4)
        && excessChars < (live ? QuotaMeter.LIMIT : QuotaMeter.LIMIT - QuotaMeter.LIMIT / 4)
        && (!stage.isRetry() || retries < window / (stage == Stage.FAILING ? 8 : 4))
        && room.hasRoom(live)
        && !resting
        && pace.allows(now);
  }

  /** Whether the window is why a repair's step has no room. */
  boolean isFull() {
    return flights.size() >= window - window / 4;
  }

  /** Whether enough has landed to be worth a batch. */
  boolean isHalfEmpty() {
    return flights.size() <= (window - window / 4) / 2;
  }

  void started(EffectId id, Stage stage, long chars, long giveUpMicros, long now) {
    add(id, new Flight(giveUpMicros, chars, stage.isRetry()));
    pace.spend(now);
  }

  private void add(EffectId id, Flight flight) {
    retries += flight.isRetry ? 1 : 0;
    flights.put(id, flight);
    excessChars += QuotaMeter.excess(flight.chars);
    room.take(flight.chars);
  }

  /** An earlier leader's attempt may or may not have left. Its time is up at once. */
  void inherit(EffectId id) {
    add(id, new Flight(Long.MIN_VALUE, 0, false));
  }

  void landed(EffectId id) {
    Flight flight = flights.remove(id);
    if (flight != null) {
      excessChars -= QuotaMeter.excess(flight.chars);
      room.giveBack(flight.chars);
      retries -= flight.isRetry ? 1 : 0;
    }
  }

  /** The oldest attempt in flight, if it is time to give up on it. */
  @Nullable EffectId overdue(long now) {
    var oldest = flights.firstEntry();
    return oldest != null && oldest.getValue().giveUpMicros < now ? oldest.getKey() : null;
  }

  void heard(Outcome outcome, long now) {
    if (outcome.kind() == Outcome.Kind.NOT_STARTED) {
      return;
    }
    boolean failed =
        outcome.kind() == Outcome.Kind.NOT_SENT || outcome.kind() == Outcome.Kind.UNKNOWN;
    failuresInARow = failed ? failuresInARow + 1 : 0;
    if (failed) {
      lastFailureMicros = now;
      pace.pause(outcome.retryAfterMicros(), now);
    }
  }
}
