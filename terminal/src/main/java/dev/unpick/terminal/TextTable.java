package dev.unpick.terminal;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Aligned columns. Numbers get separators and stand to the right. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final boolean[] numeric;

  public TextTable(String... headings) {
    rows.add(List.of(headings));
    numeric = new boolean[headings.length];
  }

  public TextTable add(Object... cells) {
    var row = new ArrayList<String>();
    for (Object cell : cells) {
      numeric[row.size()] |= cell instanceof Number;
      row.add(
          cell instanceof BigDecimal amount
              ? String.format(Locale.ROOT, "%,." + Math.max(0, amount.scale()) + "f", amount)
              : cell instanceof Number number
                  ? Words.number(number.longValue())
                  : cell.toString().replace('\n', ' '));
    }
    rows.add(row);
    return this;
  }

  public boolean isEmpty() {
    return rows.size() == 1;
  }

  @Override
  public String toString() {
    int[] widths = new int[numeric.length];
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        widths[column] = Math.max(widths[column], row.get(column).length());
      }
    }
    var text = new StringJoiner("\n");
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        String padding = " ".repeat(widths[column] - cell.length());
        line.append("  ").append(numeric[column] ? padding + cell : cell + padding);
      }
      text.add(line.toString().stripTrailing());
    }
    return text.toString();
  }
}
