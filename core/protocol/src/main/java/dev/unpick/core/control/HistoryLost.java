package dev.unpick.core.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A partition may have lost what it did between two values of its clock.
 *
 * @param afterClock it has all of its actions up to this
 * @param untilClock all that it has done since it found out is later than this
 * @param startedEmpty it has gone on with none of its data
 * @param predatesCopies it has gone back to before release 0.4.0, when no sender kept its postings
 */
public record HistoryLost(
    long afterClock, long untilClock, boolean startedEmpty, boolean predatesCopies) {
  public static final HistoryLost NONE = new HistoryLost(0, 0, false, false);

  public static final Codec<HistoryLost> CODEC =
      new Codec<>(
          (out, it) ->
              out.number(it.afterClock)
                  .number(it.untilClock)
                  .flag(it.startedEmpty)
                  .flag(it.predatesCopies),
          HistoryLost::read);

  /** Format 3 stored only the beginning, and 0 for a partition that had started empty. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static HistoryLost after(long clock) {
    return new HistoryLost(clock, clock, clock == 0, false);
  }

  private static HistoryLost read(Decoder in) {
    long afterClock = in.number();
    return in.hasMore()
        ? new HistoryLost(afterClock, in.number(), in.flag(), in.flag())
        : after(afterClock);
  }

  public HistoryLost until(long clock) {
    return new HistoryLost(afterClock, clock, startedEmpty, predatesCopies);
  }

  /** As "from TIME to TIME". */
  public String describe() {
    return "from %s to %s".formatted(time(afterClock), time(untilClock));
  }

  /** A clock value as people are shown it. */
  public static Instant time(long clock) {
    return Instant.EPOCH.plus(clock, ChronoUnit.MICROS).truncatedTo(ChronoUnit.MILLIS);
  }

  public boolean hasEnd() {
    return untilClock > afterClock;
  }

  public boolean spans(long clock) {
    return afterClock < clock && (clock <= untilClock || !hasEnd());
  }

  public boolean covers(HistoryLost other) {
    return equals(plus(other));
  }

  public HistoryLost plus(HistoryLost other) {
    return new HistoryLost(
        Math.min(afterClock, other.afterClock),
        Math.max(untilClock, other.untilClock),
        startedEmpty || other.startedEmpty,
        predatesCopies || other.predatesCopies);
  }
}
