package dev.unpick.model.attach;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a database's rules make of one transaction.
 *
 * @param derivations each after those that it depends on
 * @param unwritten the first such, if any
 * @param copies null if it wrote no derived cell, or if release 0.7.0 recorded it
 */
public record Ruled(
    List<Rule> rules,
    List<Derivation> derivations,
    List<Sending> sends,
    @Nullable Unwritten unwritten,
    @Nullable List<Copy> copies) {
  public static final Ruled NOTHING = new Ruled(List.of(), List.of(), List.of(), null, null);

  /**
   * That it changed what a rule reads in a row, and did not write the cell that follows from that.
   * The application may do so later. Or it saw no difference there, only because a value was wrong.
   *
   * @param target of the rule
   */
  public record Unwritten(String target, String table, String key) {}

  /**
   * A column that it wrote, and whose rule reads a parent. Its derivations are left out where that
   * parent has never changed.
   *
   * @param link the slots of the foreign keys
   */
  public record Copy(String target, long table, int slot, List<Integer> link) {}

  public Stream<String> sentValues() {
    return sends.stream()
        .flatMap(sending -> sending.rows().stream())
        .flatMap(row -> row.values() == null ? Stream.empty() : row.values().values().stream());
  }

  public Ruled with(List<Derivation> others) {
    return new Ruled(others.isEmpty() ? List.of() : rules, others, sends, unwritten, copies);
  }
}
