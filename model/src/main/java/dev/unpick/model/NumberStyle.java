package dev.unpick.model;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Pattern;

/** How numbers are written. A number that could be read in two ways is refused, never guessed. */
public enum NumberStyle {
  /** A decimal point and no grouping, as in a program. */
  POINT('.', "", ""),
  /** Likewise, in a file whose separators suggest a country where 1.234 is over a thousand. */
  DOUBTFUL_POINT('.', "", "[+-]?[1-9]\\d{0,2}\\.\\d{3}"),
  /** Such as 1,234.50. */
  GROUPED_POINT('.', ",' \u00a0\u202f", ""),
  /** Such as 1.234,50. */
  GROUPED_COMMA(',', ".' \u00a0\u202f", "");

  /** The longest decimal in full has 200 digits, and may have marks between them. */
  private static final int MAX_CHARS = 3 * Limits.DECIMAL_DIGITS;

  private final char decimalMark;
  private final Pattern number;
  private final Pattern ambiguous;

  NumberStyle(char decimalMark, String groupMarks, String ambiguous) {
    this.decimalMark = decimalMark;
    String grouped = groupMarks.isEmpty() ? "" : "|[1-9]\\d{0,2}(?:[" + groupMarks + "]\\d{3})+";
    this.number =
        Pattern.compile(
            "[+-]?(?=.*\\d)(?:\\d*%s)(?:[%s]\\d+)?(?:[eE][+-]?\\d{1,2})?"
                .formatted(grouped, decimalMark));
    this.ambiguous = Pattern.compile(ambiguous);
  }

  /** The style of a CSV file with this separator, unless its user names one. */
  public static NumberStyle beside(String delimiter) {
    return delimiter.equals(",") ? POINT : DOUBTFUL_POINT;
  }

  /** Whether it looks like a number, but has two readings or has lost digits. */
  public boolean isDoubtful(String text) {
    return number.matcher(text).matches()
        && (text.contains(".") || text.contains("+"))
        && parse(text).isEmpty();
  }

  /**
   * Keeps the scale, so 1.10 stays 1.10. An exponent may not stand for whole digits: a spreadsheet
   * that writes 1.23457E+11 has already lost them.
   */
  public Optional<BigDecimal> parse(String text) {
    if (text.length() > MAX_CHARS
        || !number.matcher(text).matches()
        || ambiguous.matcher(text).matches()) {
      return Optional.empty();
    }
    return Optional.of(
            new BigDecimal(
                text.replaceAll("[^-0-9eE" + decimalMark + "]", "").replace(decimalMark, '.')))
        .filter(value -> value.scale() >= 0);
  }
}
