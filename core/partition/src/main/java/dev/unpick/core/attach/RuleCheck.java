package dev.unpick.core.attach;

import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.Derivation;
import dev.unpick.model.attach.Evaluation;
import dev.unpick.model.attach.Expression;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Sources;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which rules count for a transaction: those that give what it wrote from what the
 * database held at its end, or from what it can have read before an undo.
 */
public final class RuleCheck {
  /** A replay reads each source, and has to keep within the limits of an action. */
  private static final int MOST_CELLS_READ = 12_000;

  /**
   * An entry's rules, once they have been tried.
   *
   * @param suspect a value that only one from before an earlier undo explains
   */
  public record Checked(Ruled ruled, @Nullable Objection suspect) {}

  private final Parts parts;
  private final Traces traces;
  private final Formers formers;
  private final Children children;
  private final StrayRows strays;

  /** The first entry that changed a table which rules name, or 0. */
  private final Register<Long> firstUse;

  public RuleCheck(Parts parts, Traces traces, ExpiringTables expiring) {
    this.parts = parts;
    this.traces = traces;
    firstUse =
        parts
            .staging()
            .register(Spaces.ATTACHED, Tables.Attached.RULES_FIRST_USED, Codec.NUMBER, 0L);
    formers = new Formers(expiring);
    children = new Children(parts.staging());
    strays = new StrayRows(parts.staging(), traces, parts.rows());
    expiring.add((from, _) -> parts.erased().any() ? traces.sweep(from, this::isErased) : null);
    expiring.add((from, _) -> parts.erased().any() ? children.sweep(from, this::isErased) : null);
  }

  /** An erasure has deleted a row, and no transaction shows that. */
  public void forget(RowName row) {
    traces.forget(row);
    strays.forget(row);
  }

  private boolean isErased(RowName row) {
    return parts.erased().any()
        && parts.erased().hides(ErasedKeys.nameOf(row), Position.START)
        && !parts.rows().get(CellTable.Page.of(row, 0).ref()).exists();
  }

  public boolean isInUse() {
    return firstUse.get() != 0;
  }

  public static Sources sourcesOf(Sync.Entry entry) {
    return Objects.requireNonNullElse(entry.sources(), Sources.NONE);
  }

  /** It is safe to repeat until the entry has been followed. */
  public Checked check(Sync.Entry entry, long horizon) {
    Sources sources = sourcesOf(entry);
    Set<RowName> listed = children.add(sources.links());
    for (RowChange row : sources.seen()) {
      // An older snapshot can show a child that has been deleted since.
      if (!listed.contains(row.row()) || traces.held(row.row()) != null) {
        traces.learn(row);
      }
    }
    Ruled ruled = Objects.requireNonNullElse(entry.ruled(), Ruled.NOTHING);
    if (ruled.derivations().isEmpty()) {
      return new Checked(ruled, null);
    }
    ruled.rules().forEach(parts.ruleCells()::add);
    var trial = new Trial(entry, horizon);
    var tried = new ArrayList<Derivation>();
    for (Derivation derivation : ruled.derivations()) {
      trial.run(ruled.rules().get(derivation.rule()), derivation).ifPresent(tried::add);
    }
    return new Checked(ruled.with(tried), trial.suspect);
  }

  /** Whether all that an entry found wrong can be due to a loss that is still open. */
  public boolean metOnlyLostUndos(Sync.Entry entry) {
    return parts.loss().isOpen() && strays.areAllThatDiffer(traces.withParents(entry));
  }

  private final class Trial {
    private final Sync.Entry entry;
    private final long horizon;
    private final HeldRows held;
    private final Set<RowName> changedUnseen;
    private int room = MOST_CELLS_READ;
    @Nullable Objection suspect;

    Trial(Sync.Entry entry, long horizon) {
      this.entry = entry;
      this.horizon = horizon;
      held = new HeldRows(traces, formers, parts.rows(), entry.rows());
      changedUnseen = strays.changedUnseen(entry.rows());
    }

    /** Empty if no repair could change what the rule reads. */
    Optional<Derivation> run(Rule rule, Derivation asked) {
      var own = new RowName(rule.own().id(), asked.key());
      var joined = new ArrayList<Derivation.Joined>();
      var read = new ArrayList<>(List.of(own));
      int cells = 1 + rule.own().columns().size();
      for (int at = 0; at < rule.others().size(); at++) {
        Rule.Table table = rule.others().get(at);
        Derivation.Joined given = asked.joined().get(at);
        List<String> keys =
            table.children()
                ? children.of(own, table.id(), RuleCheck.this::isErased)
                : given.keys();
        joined.add(new Derivation.Joined(keys, given.link()));
        keys.forEach(key -> read.add(new RowName(table.id(), key)));
        cells += keys.size() * (1 + table.columns().size() + table.link().size());
        cells += keys.size() > Rule.MOST_CHILDREN ? MOST_CELLS_READ : 0;
      }
      Derivation unknown = asked.with(List.of(), Derivation.Fit.UNKNOWN, null);
      if (cells > room) {
        return Optional.of(unknown);
      }
      Derivation counting = asked.with(joined, Derivation.Fit.COUNTS, null);
      Evaluation.Result result = Evaluation.of(rule, counting, held.now()).orElse(null);
      if (result == null) {
        return isConstant(rule, read) ? Optional.empty() : Optional.of(unknown);
      }
      if (read.size() == 1 && rule.own().columns().isEmpty()) {
        return Optional.empty();
      }
      room -= cells;
      boolean fits =
          rule.agrees(result.text(), asked.written())
              || (asked.repeated() == null && fitsEarlier(rule, counting, read));
      boolean isPartial = rule.sums() && sourcesOf(entry).partial() != null && !isNew(own);
      // A kept run stands in for one whose receipts have changed, and would bring old values back.
      boolean counts =
          fits
              && (!isPartial || rule.value().isPlainSum())
              && entry.receipts().isEmpty()
              && read.stream().noneMatch(changedUnseen::contains);
      Derivation.Fit fit = isPartial ? Derivation.Fit.PARTIAL : Derivation.Fit.DIFFERS;
      Derivation tried = asked.with(joined, fit, result.text());
      tried = counts ? countingBesideStrays(rule, tried, read) : tried;
      return Optional.of(hasGaps(rule, read) ? tried.withGaps() : tried);
    }

    /**
     * No rule takes a value from a stray row. But a lost repair may have worked this transaction's
     * cells out, and whatever is worked out here replaces that in the database. So the rule has to
     * count here too, once the lost orders have been given again.
     */
    private Derivation countingBesideStrays(Rule rule, Derivation tried, List<RowName> read) {
      var cells = new ArrayList<Derivation.Stray>();
      for (RowName row : read.stream().filter(strays::has).toList()) {
        if (entry.again() == null || !strays.isUndone(row)) {
          return tried;
        }
        cells.addAll(strays.readBy(rule, row, entry.rows()));
      }
      return tried.countingWithout(cells);
    }

    private boolean hasGaps(Rule rule, List<RowName> read) {
      for (Rule.Table table : rule.others()) {
        for (RowName row : table.children() ? read : List.<RowName>of()) {
          if (row.table() == table.id()
              && Stream.concat(table.columns().stream(), table.link().stream())
                  .anyMatch(column -> !held.isKnown(row, column))) {
            return true;
          }
        }
      }
      return false;
    }

    /** Whether a transaction of one part has made a row, and so has written all rows under it. */
    private boolean isNew(RowName row) {
      return entry.part() == 0
          && entry.last()
          && entry.rows().stream()
              .filter(it -> it.id() == row.table() && it.key().equals(row.key()))
              .findFirst()
              .filter(it -> it.op() == RowChange.Op.INSERT)
              .isPresent();
    }

    /** Whether its one source is a parent's cell that has never changed. */
    private boolean isConstant(Rule rule, List<RowName> read) {
      return read.size() == 2
          && rule.tables().stream().mapToInt(table -> table.columns().size()).sum() == 1
          && !rule.tables().getLast().children()
          && held.now().get(read.getLast(), rule.tables().getLast().columns().getFirst()).isEmpty();
    }

    /** Whether the rule gives the value from before an undo that was under way when it began. */
    private boolean fitsEarlier(Rule rule, Derivation derivation, List<RowName> read) {
      long began = Objects.requireNonNullElse(entry.beganMicros(), entry.micros());
      var undos = new TreeMap<Long, Long>();
      for (RowName row : read) {
        formers.of(row).forEach(former -> undos.put(former.number(), former.micros()));
      }
      for (var undo : undos.reversed().entrySet()) {
        if (Evaluation.of(rule, derivation, held.before(undo.getKey()))
            .filter(result -> rule.agrees(result.text(), derivation.written()))
            .isPresent()) {
          if (began < undo.getValue()) {
            return true;
          }
          suspect(rule, derivation);
          return false;
        }
      }
      // Somebody may have replaced the wrong value before its undo, which then changed nothing.
      if (rule.value().op() == Expression.Op.COLUMN && read.size() == 2) {
        Shape.Column source = rule.tables().getLast().columns().getFirst();
        if (traces.wasUndone(read.getLast(), source, derivation.written(), horizon)) {
          suspect(rule, derivation);
        }
      }
      return false;
    }

    private void suspect(Rule rule, Derivation derivation) {
      suspect =
          new Objection(
              Objection.UNEXPLAINED + parts.service().name() + "." + rule.target(),
              "It wrote %s to %s of %s. Its rule gives that only from values that a repair had undone"
                  .formatted(
                      CellChange.unmarked(derivation.written()), rule.target(), derivation.key()));
    }
  }

  /**
   * Has the traces follow an entry that is recorded.
   *
   * @param followed whether the cells here have all of its changes, or of the repair behind it
   */
  public void follow(Sync.Entry entry, boolean followed, long horizon) {
    var tables = new HashSet<>(sourcesOf(entry).tables());
    if (!tables.isEmpty() && !isInUse()) {
      firstUse.set(entry.number());
    }
    List<RowChange> rows = entry.rows().stream().filter(row -> tables.contains(row.id())).toList();
    var before = new LinkedHashMap<RowName, @Nullable List<CellChange>>();
    rows.forEach(row -> before.put(row.row(), traces.held(row.row())));
    (followed ? strays.changedUnseen(rows).stream() : entry.rows().stream().map(RowChange::row))
        .forEach(row -> strays.mark(row, entry));
    traces.follow(entry, horizon);
    if (entry.principal().isEmpty()) {
      before.forEach((row, cells) -> formers.undone(entry, row, cells, traces.held(row)));
    }
  }
}
