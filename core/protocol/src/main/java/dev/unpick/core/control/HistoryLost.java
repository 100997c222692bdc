package dev.unpick.core.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A partition may have lost what it did between two values of its clock.
 *
 * @param afterClock it has all of its actions up to this
 * @param untilClock all that it has done since it found out is later than this
 * @param startedEmpty it has gone on with none of its data
 * @param predatesCopies it has gone back to before release 0.4.0, when no sender kept its postings
 * @param margin for this long after the beginning no write is lost. A replaced leader may have run
 *     alone then, and what it did is kept
 */
public record HistoryLost(
    long afterClock,
    long untilClock,
    boolean startedEmpty,
    boolean predatesCopies,
    @Nullable Integer margin) {
  public static final HistoryLost NONE = new HistoryLost(0, 0, false, false);

  public static final Codec<HistoryLost> CODEC =
      new Codec<>(
          (out, it) ->
              out.number(it.afterClock)
                  .number(it.untilClock)
                  .flag(it.startedEmpty)
                  .count(it.marginAndFlag()),
          HistoryLost::read);

  public HistoryLost {
    margin = Objects.requireNonNullElse(margin, 0); // Up to release 0.6.0 none was stored.
  }

  public HistoryLost(
      long afterClock, long untilClock, boolean startedEmpty, boolean predatesCopies) {
    this(afterClock, untilClock, startedEmpty, predatesCopies, 0);
  }

  /** Format 3 stored only the beginning, and 0 for a partition that had started empty. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static HistoryLost after(long clock) {
    return new HistoryLost(clock, clock, clock == 0, false);
  }

  private static HistoryLost read(Decoder in) {
    long afterClock = in.number();
    return in.hasMore()
        ? unpack(afterClock, in.number(), in.flag(), in.count())
        : after(afterClock);
  }

  static HistoryLost unpack(
      long afterClock, long untilClock, boolean startedEmpty, int marginAndFlag) {
    return new HistoryLost(
        afterClock, untilClock, startedEmpty, (marginAndFlag & 1) != 0, marginAndFlag >> 1);
  }

  /** Up to release 0.6.0 the flag stood here alone. */
  int marginAndFlag() {
    return (Objects.requireNonNull(margin) << 1) | (predatesCopies ? 1 : 0);
  }

  /** The same lost writes, in a time that begins at an earlier clock value. */
  public HistoryLost since(long clock) {
    return new HistoryLost(
        clock, untilClock, startedEmpty, predatesCopies, Math.toIntExact(writesAfter() - clock));
  }

  private long writesAfter() {
    return afterClock + Objects.requireNonNull(margin);
  }

  /** Whether a read at a clock value may have seen a write that is lost. */
  public boolean mayHaveShown(long clock) {
    return spans(clock) && clock > writesAfter();
  }

  public HistoryLost until(long clock) {
    return new HistoryLost(afterClock, clock, startedEmpty, predatesCopies, margin);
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
            Math.min(writesAfter(), other.writesAfter()),
            Math.max(untilClock, other.untilClock),
            startedEmpty || other.startedEmpty,
            predatesCopies || other.predatesCopies)
        .since(Math.min(afterClock, other.afterClock));
  }
}
