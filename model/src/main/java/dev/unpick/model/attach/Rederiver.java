package dev.unpick.model.attach;

import dev.unpick.model.Hashes;
import dev.unpick.sdk.Context;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a transaction's rules once its rows are applied: works its derived cells out from the
 * right values, and makes the calls of its sent rows.
 */
final class Rederiver implements Evaluation.Rows {
  /** One cell of the database. */
  record Cell(RowName row, int slot) {}

  /** What a person is to be asked about, and why. */
  record Trouble(String subject, String detail) {
    static Trouble stands(String target, String key, String why) {
      return new Trouble(
          target, "What it wrote to %s of %s stands, since %s".formatted(target, key, why));
    }
  }

  /** Ends the reason for which a value stands, if its rule has none to give in its place. */
  static final String NO_RESULT = "its rule cannot be worked out there";

  private final CellTable cells;
  private final Context context;
  private final Findings findings;
  private final Set<RowName> written = new HashSet<>();

  /** By row and column's name. */
  private final Map<RowName, Map<String, Evaluation.Result>> changed = new HashMap<>();

  /** The cells that get another value than the transaction gave them. */
  final List<Attached.Derived> values = new ArrayList<>();

  /** The cells for which a rule counts. */
  final Set<Cell> explained = new HashSet<>();

  /** The right values that the transaction has written over, where it found others. */
  final Map<Cell, Evaluation.Result> replaced = new HashMap<>();

  /** The cells that the transaction has added to. */
  final Set<Cell> added = new HashSet<>();

  /** A rule that was tried on the database's values has no result from the right ones. */
  boolean lacksAResult;

  @Nullable Trouble unexplained;
  @Nullable Trouble unsent;

  /** Of what it has read in other rows than the transaction's. No recast changes that. */
  long read;

  /** Whether the derivation at hand has {@linkplain Derivation#gaps gaps}. */
  private boolean mindsGaps;

  Rederiver(CellTable cells, Context context, Findings findings) {
    this.cells = cells;
    this.context = context;
    this.findings = findings;
  }

  /** Call it before the transaction's rows are applied, since it may add to a stray cell. */
  Ruled withoutFormerStrays(Ruled ruled) {
    var derivations = new ArrayList<Derivation>();
    for (Derivation each : ruled.derivations()) {
      boolean areGone = each.strays() != null && each.strays().stream().noneMatch(this::isStill);
      derivations.add(areGone ? each.countingWithout(List.of()) : each);
    }
    return ruled.with(derivations);
  }

  private boolean isStill(Derivation.Stray stray) {
    CellTable.RightRow row = cells.new RightRow(context, stray.row());
    return stray.column() == null
        ? Boolean.toString(row.isPresent()).equals(stray.value())
        : CellChange.areSame(row.slot(stray.column()).get(), stray.value());
  }

  void run(Transaction transaction, Ruled ruled) {
    boolean hasWork = !ruled.derivations().isEmpty() || !ruled.sends().isEmpty();
    for (RowChange row : hasWork ? transaction.rows() : List.<RowChange>of()) {
      if (row.op() != RowChange.Op.REFER) {
        written.add(row.row());
      }
    }
    for (Derivation derivation : ruled.derivations()) {
      derive(ruled.rules().get(derivation.rule()), derivation, transaction.as());
    }
    ruled.sends().forEach(sending -> sending.rows().forEach(row -> send(sending, row)));
  }

  private void derive(Rule rule, Derivation derivation, @Nullable Recast as) {
    var row = new RowName(rule.own().id(), derivation.key());
    if (!isPresent(row)) {
      return;
    }
    mindsGaps = derivation.gaps() != null;
    Evaluation.Result right =
        derivation.fit().hasSources() ? Evaluation.of(rule, derivation, this).orElse(null) : null;
    lacksAResult |= right == null && derivation.fit().hasSources();
    var cell = new Cell(row, rule.column().slot());
    boolean counts = derivation.fit() == Derivation.Fit.COUNTS;
    if (derivation.repeated() != null && as != Recast.RULES) {
      // Had it only repeated the value, the cell would keep this one.
      String kept = replaced.getOrDefault(cell, new Evaluation.Result(derivation.written())).text();
      boolean isUntried = derivation.fit() == Derivation.Fit.UNKNOWN && replaced.containsKey(cell);
      if (as != null || !(counts || isUntried)) {
        return;
      }
      if (right == null || !rule.agrees(kept, right.text())) {
        doubt(
            rule,
            derivation,
            right,
            "it saved that unchanged, and may or may not have worked it out again");
        return;
      }
    }
    if (right != null && as != Recast.ROWS && (counts || as == Recast.RULES)) {
      CellTable.Slot slot = cells.new RightRow(context, row).slot(rule.column());
      boolean isRight = rule.agrees(slot.get(), right.text());
      // Unpick has only the digest of a long value, so it cannot copy that.
      if (isRight || !CellChange.isDigest(right.text())) {
        explained.add(cell);
        // An add that a rule explains ends as the rule's result, so it is never a fix by hand.
        if (!isRight || added.contains(cell)) {
          slot.set(right.text());
        }
        if (!isRight) {
          put(rule, derivation, right);
        }
        return;
      }
    }
    String held = counts ? derivation.written() : derivation.held();
    if (right == null || !rule.agrees(held, right.text())) {
      doubt(
          rule,
          derivation,
          right,
          derivation.fit() == Derivation.Fit.DIFFERS
              ? "its rule does not count for it. What the rule reads was wrong"
              : NO_RESULT);
    }
  }

  private void put(Rule rule, Derivation derivation, Evaluation.Result right) {
    var row = new RowName(rule.own().id(), derivation.key());
    String text = CellChange.unmarked(right.text());
    values.add(new Attached.Derived(row, rule.column().slot(), text));
    changed
        .computeIfAbsent(row, _ -> new HashMap<>())
        .put(rule.column().name(), new Evaluation.Result(text));
    findings.value(named(rule, derivation), rule.column(), derivation.written(), right.text());
  }

  /** A rule that could not be tried is no finding by itself, but names those that there are. */
  private void doubt(
      Rule rule, Derivation derivation, Evaluation.@Nullable Result right, String why) {
    if (derivation.fit().hasSources() || hasWrongPart(rule, derivation)) {
      String shown = right == null ? derivation.written() : right.text();
      findings.value(named(rule, derivation), rule.column(), derivation.written(), shown);
    }
    if (unexplained == null) {
      unexplained = Trouble.stands(rule.target(), derivation.key(), why);
    }
  }

  private boolean hasWrongPart(Rule rule, Derivation derivation) {
    return derivation.fit() == Derivation.Fit.PARTIAL
        && Evaluation.of(rule, derivation, this)
            .filter(part -> rule.agrees(derivation.held(), part.text()))
            .isEmpty();
  }

  private static RowChange named(Rule rule, Derivation derivation) {
    return new RowChange(
        rule.own().name(), rule.own().id(), derivation.key(), RowChange.Op.UPDATE, List.of());
  }

  private void send(Sending sending, Sending.Row row) {
    String obstacle = row.lack();
    if (row.values() != null) {
      var right = new HashMap<>(row.values());
      var name = new RowName(sending.id(), row.key());
      if (row.derivedEarlier() != null && written.contains(name) && isPresent(name)) {
        for (Shape.Column column : row.derivedEarlier()) {
          String held = cells.new RightRow(context, name).slot(column).get();
          if (!CellChange.isDigest(held)) {
            right.compute(column.name(), (_, _) -> CellChange.unmarked(held));
          }
        }
      }
      changed
          .getOrDefault(name, Map.of())
          .forEach((column, value) -> right.compute(column, (_, _) -> value.text()));
      obstacle = sending.send((Sending.Calls) context, row.key(), right);
    }
    if (obstacle != null) {
      String detail = "%s %s was not sent: %s".formatted(sending.table(), row.key(), obstacle);
      unsent =
          unsent == null
              ? new Trouble(sending.table(), detail)
              : new Trouble(unsent.subject, "%.2000s".formatted(unsent.detail + ". " + detail));
    }
  }

  @Override
  public boolean isPresent(RowName row) {
    boolean present = cells.new RightRow(context, row).isPresent();
    note(row, Boolean.toString(present));
    return present;
  }

  @Override
  public Optional<Evaluation.Result> get(RowName row, Shape.Column column) {
    CellTable.Slot slot = cells.new RightRow(context, row).slot(column);
    String text = slot.get();
    note(row, String.valueOf(text));
    return mindsGaps && !slot.isKnown()
        ? Optional.empty()
        : Optional.of(new Evaluation.Result(text));
  }

  private void note(RowName row, String value) {
    read = written.contains(row) ? read : Hashes.of(read, value);
  }
}
