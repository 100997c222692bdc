package dev.unpick.cli.transfer;

import dev.unpick.terminal.Words;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

  private static final Pattern NUMBERS = Pattern.compile("[-\\d.,\\h]*");

  /** The joiners are left out, since scripts and emoji need them. */
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cc}\\p{Cf}&&[^\\u200C\\u200D]]");

  private KeyCells() {}

  static String write(String key) {
    return looksUnmeant(key) ? "'" + key : Formulas.guard(key);
  }

  /** A row of totals has nothing but numbers beside its label. */
  static String read(String cell, boolean besideOnlyNumbers) {
    if (cell.startsWith("'") && looksUnmeant(cell)) {
      return cell.substring(1);
    }
    String mend = ", or put ' before it if it is right";
    refuseSpoilt(cell, mend);
    if (besideOnlyNumbers && TOTAL.matcher(cell).matches()) {
      throw new IllegalArgumentException(
          "\"" + cell + "\" looks like a row of totals. Remove it" + mend);
    }
    return Formulas.unguard(cell);
  }

  /** For a key that is to be found. A spoilt one would match nothing, and seem to have worked. */
  static String readWanted(List<String> cells, int place) {
    String cell = cells.get(place);
    refuseInvisible(cell);
    boolean onlyNumbers =
        IntStream.range(0, cells.size())
            .allMatch(it -> it == place || NUMBERS.matcher(cells.get(it)).matches());
    return cell.isBlank() ? "" : read(cell, onlyNumbers);
  }

  /** The same for a key in JSON, which may have been made from a spreadsheet. */
  static void requireMeant(String key) {
    refuseInvisible(key);
    refuseSpoilt(key, ", or give it in CSV with ' before it if it is right");
  }

  private static void refuseSpoilt(String key, String mend) {
    String shown = Words.shorten(key);
    if (ROUNDED.matcher(key).matches()) {
      throw new IllegalArgumentException(
          "the key " + shown + " has been rounded. Format its column as text" + mend);
    }
    if (EDGE_SPACE.matcher(key).matches()) {
      throw new IllegalArgumentException(
          "the key \"" + shown + "\" starts or ends with a space. Trim it" + mend);
    }
  }

  private static void refuseInvisible(String key) {
    if (INVISIBLE.matcher(key).find()) {
      throw new IllegalArgumentException(
          "the key has a tab or an invisible character. See --delimiter and --encoding");
    }
  }

  private static boolean looksUnmeant(String key) {
    String bare = key.replaceFirst("^'+", "");
    return Stream.of(ROUNDED, TOTAL, EDGE_SPACE, HEADER)
        .anyMatch(habit -> habit.matcher(bare).matches());
  }
}
