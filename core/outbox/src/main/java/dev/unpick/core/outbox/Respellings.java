package dev.unpick.core.outbox;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What a reference may have become in a file that has been through a spreadsheet. */
final class Respellings {
  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d{1,40}(\\.\\d{1,40})?");

  /** Spreadsheets keep 15 digits. Some cut off the rest, and some round. */
  private static final List<MathContext> PRECISIONS =
      List.of(
          MathContext.UNLIMITED,
          new MathContext(15, RoundingMode.DOWN),
          new MathContext(15, RoundingMode.HALF_UP));

  private Respellings() {}

  static Set<String> of(String reference) {
    var spellings = new HashSet<String>();
    spellings.add("=\"" + reference + "\"");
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
