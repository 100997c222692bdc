package dev.unpick.core.outbox;

import static java.util.concurrent.TimeUnit.DAYS;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a reference may have become in a file that has been through a spreadsheet. */
final class Respellings {
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d{1,40}(\\.\\d{1,40})?");

  /** Spreadsheets keep 15 digits. Some cut off the rest, and some round. */
  private static final List<MathContext> PRECISIONS =
      List.of(
          MathContext.UNLIMITED,
          new MathContext(15, RoundingMode.DOWN),
          new MathContext(15, RoundingMode.HALF_UP));

  /** Two or three parts, such as in SEP-1, 3/4 or 2027-09-01, and perhaps the time of day. */
  private static final Pattern DATE =
      Pattern.compile(
          "(%1$s)%2$s(%1$s)(?:%2$s(%1$s))?\\.?(?:[ T]\\d\\d?:\\d\\d.*)?"
              .formatted(
                  "\\d\\d?(?!\\d)|(?:19|20)\\d\\d|\\p{L}{3,12}(?!\\p{L})", "(?:[-/.:,] ?| ?)"));

  /** A date up to the year 2173, or a time of day, as a spreadsheet stores it. */
  private static final Pattern SERIAL = Pattern.compile("(0|[1-9]\\d{0,4})([.,]\\d{1,20})?");

  /** The days whose serial number is 0, in the two systems that spreadsheets use. */
  private static final List<LocalDate> DAYS_ZERO =
      List.of(LocalDate.of(1899, 12, 30), LocalDate.of(1904, 1, 1));

  private Respellings() {}

  /**
   * The months' names and their short forms in lower case. Each language takes milliseconds to
   * load.
   */
  private static final class Months {
    static final Map<String, Integer> BY_NAME = new HashMap<>();

    static {
      for (String language : List.of("en", "de", "es", "fr", "it", "nl", "pl", "pt", "sv")) {
        for (Month month : Month.values()) {
          for (TextStyle style : List.of(TextStyle.FULL, TextStyle.SHORT)) {
            String name = month.getDisplayName(style, Locale.of(language));
            BY_NAME.putIfAbsent(name.toLowerCase(Locale.ROOT).replace(".", ""), month.getValue());
          }
        }
      }
    }
  }

  /**
   * What a listed reference stands for besides itself, if it looks like a date or its serial
   * number. A spreadsheet orders the parts as its locale does, and may have added the year or the
   * day.
   */
  static Set<String> asDate(String listed) {
    var dates = new HashSet<String>();
    addNames(partsOfDate(listed), dates);
    partsOfSerial(listed).forEach(parts -> addNames(parts, dates));
    return dates;
  }

  private static void addNames(List<Integer> parts, Set<String> dates) {
    if (!parts.isEmpty()) {
      dates.add(nameOf(parts));
    }
    for (int added = 0; parts.size() == 3 && added < 3; added++) {
      var typed = new ArrayList<>(parts);
      typed.remove(/* index */ added);
      dates.add(nameOf(typed));
    }
  }

  /**
   * The parts of each date or time that a number can stand for, as {@link #partsOfDate} has them.
   */
  private static List<List<Integer>> partsOfSerial(String listed) {
    if (!SERIAL.matcher(listed).matches()) {
      return List.of();
    }
    double days = Double.parseDouble(listed.replace(',', '.'));
    if (days < 1) {
      LocalTime time = LocalTime.MIDNIGHT.plusSeconds(Math.round(days * DAYS.toSeconds(1)));
      return List.of(sorted(time.getHour(), time.getMinute(), time.getSecond()));
    }
    return DAYS_ZERO.stream()
        .map(zero -> zero.plusDays((long) days))
        .map(day -> sorted(day.getYear() % 100, day.getMonthValue(), day.getDayOfMonth()))
        .toList();
  }

  private static List<Integer> sorted(Integer... parts) {
    return Stream.of(parts).sorted().toList();
  }

  /** Sorted, with years in two digits. Empty if it is no date. */
  private static List<Integer> partsOfDate(String reference) {
    Matcher date = DATE.matcher(reference);
    if (!date.matches() || reference.matches("\\d+")) {
      return List.of();
    }
    var parts = new ArrayList<Integer>();
    for (int i = 1; i <= 3 && date.group(i) != null; i++) {
      String part = date.group(i).toLowerCase(Locale.ROOT);
      parts.add(
          part.matches("\\d+")
              ? Integer.parseInt(part) % 100
              : Months.BY_NAME.getOrDefault(part, -1));
    }
    return parts.contains(-1) ? List.of() : parts.stream().sorted().toList();
  }

  /** No reference has this form. */
  private static String nameOf(List<Integer> parts) {
    return "\0date " + parts;
  }

  static Set<String> of(String reference) {
    var spellings = new HashSet<String>();
    spellings.add("=\"" + reference + "\"");
    List<Integer> date = partsOfDate(reference);
    if (!date.isEmpty()) {
      spellings.add(nameOf(date));
    }
    if (NUMBER.matcher(reference).matches()) {
      for (MathContext precision : PRECISIONS) {
        String plain = new BigDecimal(reference, precision).stripTrailingZeros().toPlainString();
        spellings.add(plain);
        spellings.add(plain + ".0");
      }
    }
    return spellings;
  }
}
