package dev.unpick.attach.journal;

import dev.unpick.model.attach.Expression;
import dev.unpick.model.attach.Sending;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the rules say about one table, by name. It is part of the table's layout, so each change is
 * under the rules of its own time.
 *
 * @param read the columns that any rule reads or joins by
 * @param summedIn the parents whose rules sum its rows
 */
public record TableRules(
    List<String> read, List<Derive> derive, Sending.@Nullable Target send, List<Join> summedIn) {
  /** The names of the tables that its own rules sum. */
  public List<String> summed() {
    return derive.stream()
        .flatMap(rule -> rule.joins.stream())
        .filter(Join::children)
        .map(Join::table)
        .distinct()
        .toList();
  }

  /**
   * The rule of a column.
   *
   * @param rank higher than that of each rule whose column it reads
   * @param text as it was written
   */
  public record Derive(int rank, String column, String text, Expression value, List<Join> joins) {}

  /**
   * Another table.
   *
   * @param link the child's columns, in the order of the parent's primary key
   */
  public record Join(String table, boolean children, List<String> link) {}
}
