package dev.unpick.cli.transfer;

import dev.unpick.terminal.Words;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keys in a CSV file. Those that come of a spreadsheet's habits, and not of its data, are refused.
 * An apostrophe before such a key says that it is meant, and an export puts it there.
 */
final class KeyCells {
  /** A spreadsheet rounds only numbers of twelve digits or more. */
  private static final Pattern ROUNDED =
      Pattern.compile("\\d([.,]\\d+)?[Ee]\\+[1-9]\\d+|\\d[.,]\\d+[Ee][1-9]\\d+");

  private static final Pattern TOTAL = Pattern.compile("(?i)((grand|sub) ?)?totals?:?");
  private static final Pattern EDGE_SPACE = Pattern.compile("(?s)[\\h\\v].*|.*[\\h\\v]");

  /** Its row could be taken for the header of a second file. */
  private static final Pattern HEADER = Pattern.compile("(?s)\uFEFF.*");

  private KeyCells() {}

  static String write(String key) {
    return looksUnmeant(key) ? "'" + key : Formulas.guard(key);
  }

  /** A row of totals has nothing but numbers beside its label. */
  static String read(String cell, boolean besideOnlyNumbers) {
    if (cell.startsWith("'") && looksUnmeant(cell)) {
      return cell.substring(1);
    }
    String shown = Words.shorten(cell);
    String mend = ", or put ' before it if it is right";
    if (ROUNDED.matcher(cell).matches()) {
      throw new IllegalArgumentException(
          "the key " + shown + " has been rounded. Format its column as text" + mend);
    }
    if (besideOnlyNumbers && TOTAL.matcher(cell).matches()) {
      throw new IllegalArgumentException(
          "\"" + cell + "\" looks like a row of totals. Remove it" + mend);
    }
    if (EDGE_SPACE.matcher(cell).matches()) {
      throw new IllegalArgumentException(
          "the key \"" + shown + "\" starts or ends with a space. Trim it" + mend);
    }
    return Formulas.unguard(cell);
  }

  private static boolean looksUnmeant(String key) {
    String bare = key.replaceFirst("^'+", "");
    return Stream.of(ROUNDED, TOTAL, EDGE_SPACE, HEADER)
        .anyMatch(habit -> habit.matcher(bare).matches());
  }
}
