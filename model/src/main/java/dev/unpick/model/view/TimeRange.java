package dev.unpick.model.view;

/** The times with {@code since <= time < until}. */
public record TimeRange(long sinceMicros, long untilMicros) {
  public static final TimeRange ALL = new TimeRange(0, Long.MAX_VALUE);

  public TimeRange {
    if (sinceMicros < 0 || untilMicros <= sinceMicros) {
      throw new IllegalArgumentException("since must be before until, and not before 1970");
    }
  }

  public boolean contains(long micros) {
    return sinceMicros <= micros && micros < untilMicros;
  }
}
