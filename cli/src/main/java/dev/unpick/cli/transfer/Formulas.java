package dev.unpick.cli.transfer;

import java.util.regex.Pattern;

/**
 * Keeps text in a CSV file from running as a formula in a spreadsheet, by the apostrophe that
 * spreadsheets use themselves. Importing takes off exactly what exporting put on.
 */
final class Formulas {
  private static final Pattern RISKY = Pattern.compile("'*[=+\\-@\\t\\r]");

  private Formulas() {}

  static String guard(String text) {
    return RISKY.matcher(text).lookingAt() ? "'" + text : text;
  }

  static String unguard(String text) {
    return text.startsWith("'") && RISKY.matcher(text).lookingAt() ? text.substring(1) : text;
  }
}
