package dev.unpick.model.attach;

import dev.unpick.sdk.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a summed row that a transaction changed while it was under the wrong parent. The
 * transaction then wrote that parent's sum, and the right parent's lacks the change.
 */
record StrayChildren(CellTable cells, Context context, Set<Rederiver.Cell> foundWrong) {
  /** The transaction's rows have been applied. */
  Ruled.@Nullable Unwritten first(Transaction transaction, Ruled ruled) {
    for (int number = 0; number < ruled.rules().size(); number++) {
      Rule rule = ruled.rules().get(number);
      for (int at = 0; at < rule.others().size(); at++) {
        Rule.Table table = rule.others().get(at);
        List<List<String>> summed = table.children() ? parents(ruled, number, at) : List.of();
        for (RowChange row : summed.isEmpty() ? List.<RowChange>of() : transaction.rows()) {
          if (row.id() == table.id() && changes(row, table) && isStray(row, table, summed)) {
            return new Ruled.Unwritten(rule.target(), row.table(), row.key());
          }
        }
      }
    }
    return null;
  }

  /** The keys of the rows whose sums it wrote, each as the values of a foreign key. */
  private static List<List<String>> parents(Ruled ruled, int rule, int table) {
    return ruled.derivations().stream()
        .filter(it -> it.rule() == rule && it.fit() != Derivation.Fit.UNKNOWN)
        .map(it -> it.joined().get(table).link())
        .toList();
  }

  private static boolean changes(RowChange row, Rule.Table table) {
    return row.op() == RowChange.Op.DELETE
        || (row.op() == RowChange.Op.UPDATE
            && Stream.concat(table.columns().stream(), table.link().stream())
                .anyMatch(it -> wrote(row, it)));
  }

  private static boolean wrote(RowChange row, Shape.Column column) {
    return row.cells().stream()
        .anyMatch(it -> it.slot() == column.slot() && it.how() != CellChange.How.SAW);
  }

  private boolean isStray(RowChange row, Rule.Table table, List<List<String>> summed) {
    if (row.op() == RowChange.Op.DELETE || table.link().stream().anyMatch(it -> wrote(row, it))) {
      return table.link().stream()
          .anyMatch(it -> foundWrong.contains(new Rederiver.Cell(row.row(), it.slot())));
    }
    CellTable.RightRow right = cells.new RightRow(context, row.row());
    var link = new ArrayList<@Nullable String>();
    table.link().forEach(it -> link.add(right.slot(it).get()));
    return right.isPresent()
        && !link.contains(null)
        && summed.stream()
            .noneMatch(
                parent ->
                    IntStream.range(0, parent.size())
                        .allMatch(at -> CellChange.areSame(link.get(at), parent.get(at))));
  }
}
