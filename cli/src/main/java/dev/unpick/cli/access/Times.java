package dev.unpick.cli.access;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Times and spans as they are typed. */
public final class Times {
  private static final Pattern SPAN = Pattern.compile("(\\d{1,6})([smhd])");

  /** A date and time of day, and then a zone. {@code date} puts the year after that. */
  private static final Pattern ZONED =
      Pattern.compile(
          """
          \\[? (?<local> .+? (?: :\\d\\d | T\\d{6} ) (?: [.,]\\d+ )? (?: \\s[AP]M )? (?: \\s\\d{4} )? ) \\s?
          (?: (?: UTC | GMT )? (?<offset> [+-]\\d\\d (?: :?\\d\\d ){0,2} )
              (?: \\s[A-Z]{3,5} | \\s\\(.+\\) | \\[.+\\] )?  # Its name may follow.
            | (?<name> Z | [A-Z]{3,5} ) )
          (?<year> \\s\\d{4} )? \\]?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  /** As ISO 8601, {@code date}, git, PostgreSQL, mail, systemd, web servers and JavaScript do. */
  private static final List<DateTimeFormatter> LAYOUTS =
      List.of(
          layout("[EEE ]uuuu-MM-dd['T'][ ]HH:mm[:ss]", ""),
          layout("uuuuMMdd'T'HHmmss", ""),
          layout("[EEE ]MMM d HH:mm:ss", " uuuu"),
          layout("EEE MMM d hh:mm:ss", " a uuuu"),
          layout("[EEE[,] ]d MMM uuuu HH:mm[:ss]", ""),
          layout("EEE d MMM uuuu hh:mm:ss", " a"),
          layout("EEE d MMM HH:mm:ss", " uuuu"),
          layout("dd/MMM/uuuu:HH:mm:ss", ""),
          layout("EEE MMM d uuuu HH:mm:ss", ""));

  /** By their offsets in hours, names that have one meaning. IST, CST and PST have several. */
  private static final Map<Integer, List<String>> ZONE_NAMES =
      Map.ofEntries(
          Map.entry(-7, List.of("MST", "PDT")),
          Map.entry(-6, List.of("MDT")),
          Map.entry(-5, List.of("EST")),
          Map.entry(-4, List.of("EDT")),
          Map.entry(0, List.of("Z", "UTC", "GMT", "WET")),
          Map.entry(1, List.of("CET", "WEST")),
          Map.entry(2, List.of("CEST", "EET", "SAST")),
          Map.entry(3, List.of("EEST", "MSK")),
          Map.entry(8, List.of("HKT", "AWST")),
          Map.entry(9, List.of("JST", "KST")),
          Map.entry(10, List.of("AEST")),
          Map.entry(11, List.of("AEDT")),
          Map.entry(12, List.of("NZST")),
          Map.entry(13, List.of("NZDT")));

  private Times() {}

  private static DateTimeFormatter layout(String beforeFraction, String after) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(beforeFraction)
        .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
        .appendPattern(after)
        .toFormatter(Locale.US)
        .withResolverStyle(ResolverStyle.STRICT);
  }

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
    return SPAN.matcher(text).matches()
        ? Instant.now().minus(span(text))
        : zoned(text, ZoneId.systemDefault());
  }

  /**
   * A name with several meanings is taken only if it is that of this machine's zone, {@code own}.
   */
  static Instant zoned(String text, ZoneId own) {
    Matcher parts = ZONED.matcher(text.strip().replaceAll("\\h+", " "));
    if (parts.matches()) {
      String local =
          parts.group("local").replaceFirst(",(?=\\d)", ".")
              + Objects.requireNonNullElse(parts.group("year"), "");
      for (DateTimeFormatter layout : LAYOUTS) {
        try {
          var time = LocalDateTime.parse(local, layout);
          String offset = parts.group("offset");
          return time.toInstant(
              offset != null
                  ? ZoneOffset.of(offset)
                  : named(parts.group("name").toUpperCase(Locale.ROOT), time, own));
        } catch (DateTimeException _) {
          // It may have the next layout.
        }
      }
    }
    throw new IllegalArgumentException(
        "\"%s\" must be a time with its zone (2027-01-05T02:00Z, 2027-01-05T03:00+01:00) or how long ago (90m, 6h, 2d)"
            .formatted(text));
  }

  private static ZoneOffset named(String name, LocalDateTime time, ZoneId own) {
    for (var zone : ZONE_NAMES.entrySet()) {
      if (zone.getValue().contains(name)) {
        return ZoneOffset.ofHours(zone.getKey());
      }
    }
    var naming = DateTimeFormatter.ofPattern("z", Locale.US);
    return own.getRules().getValidOffsets(time).stream()
        .filter(offset -> naming.format(ZonedDateTime.ofStrict(time, offset, own)).equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s may name several zones, or none. Put its offset, such as +05:30, in its place"
                        .formatted(name)));
  }
}
