package dev.unpick.cli.access;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times and spans as they are typed. */
public final class Times {
  private static final Pattern SPAN = Pattern.compile("(\\d{1,6})([smhd])");

  private Times() {}

  /** Such as {@code 90s}, {@code 15m}, {@code 6h} or {@code 30d}. */
  public static Duration span(String text) {
    Matcher span = SPAN.matcher(text);
    if (!span.matches()) {
      throw new IllegalArgumentException("\"" + text + "\" must be such as 90s, 15m, 6h or 30d");
    }
    long count = Long.parseLong(span.group(1));
    return switch (span.group(2)) {
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      case "h" -> Duration.ofHours(count);
      default -> Duration.ofDays(count);
    };
  }

  /**
   * A time with its zone, or a span that long ago. Guessing a zone could revoke the wrong hours.
   */
  public static Instant moment(String text) {
    if (SPAN.matcher(text).matches()) {
      return Instant.now().minus(span(text));
    }
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "\"%s\" must be a time with its zone (2027-01-05T02:00Z, 2027-01-05T03:00+01:00) or how long ago (90m, 6h, 2d)"
              .formatted(text),
          e);
    }
  }
}
