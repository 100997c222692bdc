package dev.unpick.model.webhook;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The events that a webhook's receiver has yet to take. Each is retried by itself, so one that is
 * always refused holds up no other.
 *
 * @param failure of the last attempt that failed, until nothing is left to retry. Otherwise empty
 * @param pausedUntilMicros nothing is sent before this
 */
public record DeliveryQueue(
    List<Event> waiting, long delivered, long dropped, String failure, long pausedUntilMicros) {
  public static final DeliveryQueue EMPTY = new DeliveryQueue(List.of(), 0, 0, "", 0);

  private static final long FIRST_PAUSE_MICROS = TimeUnit.SECONDS.toMicros(1);
  private static final int MAX_DOUBLINGS = 9;
  private static final long PATIENCE_MICROS = TimeUnit.DAYS.toMicros(3);

  /** Its id and its body are saved before the first attempt, and so are the same in all. */
  public record Event(String id, String body, long madeMicros, int failures, long dueMicros) {}

  public DeliveryQueue plus(List<Event> more) {
    return new DeliveryQueue(
        Stream.concat(waiting.stream(), more.stream()).toList(),
        delivered,
        dropped,
        failure,
        pausedUntilMicros);
  }

  public Optional<Event> due(long now) {
    return waiting.stream()
        .filter(event -> Math.max(event.dueMicros, pausedUntilMicros) <= now)
        .findFirst();
  }

  public DeliveryQueue delivered(Event event) {
    List<Event> rest = without(event);
    boolean failing = rest.stream().anyMatch(other -> other.failures > 0);
    return new DeliveryQueue(rest, delivered + 1, dropped, failing ? failure : "", 0);
  }

  /** The receiver may have asked for a pause of its own. */
  public DeliveryQueue failed(Event event, String why, long askedMicros, long now) {
    boolean givenUp = now - event.madeMicros > PATIENCE_MICROS;
    var rest =
        new DeliveryQueue(
            without(event),
            delivered,
            dropped + (givenUp ? 1 : 0),
            why,
            now + Math.max(askedMicros, FIRST_PAUSE_MICROS));
    long pause = FIRST_PAUSE_MICROS << Math.min(event.failures, MAX_DOUBLINGS);
    return givenUp
        ? rest
        : rest.plus(
            List.of(
                new Event(
                    event.id, event.body, event.madeMicros, event.failures + 1, now + pause)));
  }

  /** For a receiver that wants no more. */
  public DeliveryQueue stopped(String why) {
    return new DeliveryQueue(waiting, delivered, dropped, why, Long.MAX_VALUE);
  }

  /** The longest wait among the events. */
  public long waitedSeconds(long now) {
    return TimeUnit.MICROSECONDS.toSeconds(
        now - waiting.stream().mapToLong(Event::madeMicros).reduce(now, Math::min));
  }

  private List<Event> without(Event event) {
    return waiting.stream().filter(other -> !other.id.equals(event.id)).toList();
  }
}
