package dev.unpick.model.attach;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * That a transaction wrote a cell which has a rule.
 *
 * @param rule its place in {@link Ruled#rules}
 * @param joined for each of the rule's {@linkplain Rule#others other tables}
 * @param written what the transaction left in the cell
 * @param held with {@link Fit#DIFFERS} or {@link Fit#PARTIAL}, what the rule gave from the
 *     database's own values
 * @param repeated true if it saved a parent's value unchanged. A save of the whole row does that,
 *     whatever the parent holds by now, and so does a job that works the value out again
 * @param gaps true if a row that is not in its sum, but may be after a repair, lacks a summed cell.
 *     Only then does a replay look whether cells are known, so those of release 0.7.0 read as they
 *     did
 * @param strays if the rule fits, and only these keep it from counting
 */
public record Derivation(
    int rule,
    String key,
    List<Joined> joined,
    @Nullable String written,
    Fit fit,
    @Nullable String held,
    @Nullable Boolean repeated,
    @Nullable Boolean gaps,
    @Nullable List<Stray> strays) {
  /** One that is yet to be tried. */
  public static Derivation untried(
      int rule, String key, List<Joined> joined, @Nullable String written, boolean repeated) {
    return new Derivation(
        rule, key, joined, written, Fit.UNKNOWN, null, repeated ? true : null, null, null);
  }

  /** Whether the rule explains what was written. */
  public enum Fit {
    /** It gave that value from what the database held. */
    COUNTS,
    DIFFERS,
    /** It has not been tried, or could not be. */
    UNKNOWN,
    /** A sum that may lack rows which have never changed. Those that it has can still be wrong. */
    PARTIAL;

    /** Whether all that the rule reads was known. */
    boolean hasSources() {
      return this == COUNTS || this == DIFFERS;
    }
  }

  /**
   * The rows of one other table: a parent, or all that have ever been children.
   *
   * @param link the values of the foreign key. Empty if one of them is null
   */
  public record Joined(List<String> keys, List<String> link) {}

  /**
   * What Unpick had in a source when the transaction was recorded, though the undo of a lost repair
   * had taken that out of the database. It goes once that order has been given again.
   *
   * @param column null if it is about the row's presence, which is then the value
   */
  public record Stray(RowName row, Shape.@Nullable Column column, @Nullable String value) {}

  public Derivation with(List<Joined> rows, Fit found, @Nullable String result) {
    return new Derivation(rule, key, rows, written, found, result, repeated, gaps, strays);
  }

  public Derivation withGaps() {
    return new Derivation(rule, key, joined, written, fit, held, repeated, true, strays);
  }

  /** It counts wherever none of some cells has its value any more. */
  public Derivation countingWithout(List<Stray> cells) {
    return cells.isEmpty()
        ? with(joined, Fit.COUNTS, null)
        : new Derivation(rule, key, joined, written, fit, held, repeated, gaps, cells);
  }

  /** Nothing needs to explain a value that was there already. */
  public boolean lacksExplanation() {
    return fit != Fit.COUNTS && repeated == null;
  }
}
