package dev.unpick.cli.transfer;

import java.util.regex.Pattern;

/**
 * Keeps text in a CSV file from running as a formula in a spreadsheet, or from being taken for a
 * header, by the apostrophe that spreadsheets use themselves. Importing takes off exactly what
 * exporting put on.
 */
final class Formulas {
  private static final Pattern RISKY = Pattern.compile("[=+\\-@\\t\\r]");

  private Formulas() {}

  static String guard(String text) {
    return isRisky(text) ? "'" + text : text;
  }

  static String unguard(String text) {
    return text.startsWith("'") && isRisky(text) ? text.substring(1) : text;
  }

  private static boolean isRisky(String text) {
    String bare = text.replaceFirst("^'+", "");
    return RISKY.matcher(bare).lookingAt() || Columns.namesAnExportsKey(bare);
  }
}
