package dev.unpick.core.attach;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.Objection;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the database itself holds, where a later transaction's own rows cannot tell: the rows to
 * which others may refer, and the wrong values that undos have taken away.
 */
public final class Traces {
  /**
   * A row as the database holds it. Under an alias, one with no cells only points to its row.
   *
   * @param setBy by slot, the entry that last set each number
   */
  @JsonIgnoreProperties("op")
  private record Known(
      String table,
      long id,
      String key,
      List<CellChange> cells,
      @Nullable Map<Integer, Long> setBy) {
    RowChange reference() {
      return new RowChange(table, id, key, RowChange.Op.REFER, cells);
    }
  }

  private final String service;
  private final StateTable<RowName, Known> known;
  private final WrongValues wrong;
  private final Register<Long> lastUndoMicros;

  public Traces(String service, Staging staging, ExpiringTables expiring) {
    this.service = service;
    known =
        staging.table(
            Spaces.ATTACHED,
            Tables.Attached.CASCADE_PARENTS,
            row -> Keys.of(CellTable.Page.of(row, 0).ref()),
            Codec.json(Known.class));
    wrong = new WrongValues(expiring);
    lastUndoMicros = staging.register(Spaces.ATTACHED, Tables.Attached.LAST_UNDO, Codec.NUMBER, 0L);
  }

  /** The cells of a row that are known, or null if the row is absent or has never been shown. */
  @Nullable List<CellChange> held(RowName row) {
    Known found = known.get(row);
    return found == null ? null : found.cells;
  }

  void forget(RowName row) {
    known.put(row, null);
  }

  /** Finds the aliases of erased rows, as an {@link ExpiringTables.Sweep}. */
  byte @Nullable [] sweep(byte @Nullable [] from, Predicate<RowName> isErased) {
    return ExpiringTables.visit(
        known,
        Tables.Attached.CASCADE_PARENTS,
        from,
        found -> {
          if (isErased.test(new RowName(found.value().id, found.value().key))) {
            forget(CellTable.Page.parse(Keys.row(Staging.untagged(found.key())).key()).row());
          }
        });
  }

  boolean wasUndone(RowName row, Shape.Column column, @Nullable String value, long horizon) {
    var set =
        new CellChange(
            column.name(), column.slot(), column.scale(), CellChange.How.SET, null, value, null);
    return wrong.isRestoredBy(row, set, horizon);
  }

  /** Adds the cells of a row that have never changed. */
  void learn(RowChange seen) {
    Known earlier = known.get(seen.row());
    List<CellChange> old = earlier == null ? List.of() : earlier.cells;
    var cells = new TreeMap<Integer, CellChange>();
    seen.cells().forEach(cell -> cells.put(cell.slot(), cell));
    old.forEach(cell -> cells.put(cell.slot(), cell));
    if (cells.size() > old.size()) {
      known.put(
          seen.row(),
          new Known(
              seen.table(),
              seen.id(),
              seen.key(),
              List.copyOf(cells.values()),
              earlier == null ? null : earlier.setBy));
    }
  }

  /** An entry's rows, after those that they refer to, as the database then held them. */
  public List<RowChange> withParents(Sync.Entry entry) {
    var rows = new ArrayList<>(parentsOf(entry));
    rows.addAll(entry.rows());
    return rows;
  }

  private List<RowChange> parentsOf(Sync.Entry entry) {
    var own = new HashMap<RowName, RowName>();
    aliasesOf(entry).forEach(alias -> own.put(alias.name(), alias.row().row()));
    return entry.parents().stream()
        .map(name -> find(own.getOrDefault(name, name)))
        .filter(Objects::nonNull)
        .distinct()
        .map(parent -> withoutDropped(parent, entry))
        .toList();
  }

  /** Nobody can read those cells any more, and no undo can put them right. */
  private static RowChange withoutDropped(RowChange row, Sync.Entry entry) {
    List<Integer> dropped = entry.dropped() == null ? null : entry.dropped().get(row.id());
    if (dropped == null) {
      return row;
    }
    List<CellChange> left =
        row.cells().stream().filter(cell -> !dropped.contains(cell.slot())).toList();
    return new RowChange(row.table(), row.id(), row.key(), row.op(), left);
  }

  private static List<Sync.Alias> aliasesOf(Sync.Entry entry) {
    return Objects.requireNonNullElse(entry.aliases(), List.of());
  }

  private @Nullable RowChange find(RowName name) {
    Known row = known.get(name);
    if (row != null && row.cells.isEmpty()) {
      row = known.get(new RowName(row.id, row.key));
    } else if (row != null && !row.key.equals(name.key())) {
      // It has no key, so all that counts is whether such a row should be there.
      return new RowChange(row.table, row.id, row.key, RowChange.Op.REFER, List.of());
    }
    return row == null ? null : row.reference();
  }

  /**
   * A question if an entry brings back a value that an undo has taken away after the horizon, or
   * may have seen one.
   */
  public @Nullable Objection relapse(Sync.Entry entry, long horizon) {
    if (lastUndoMicros.get() <= horizon) {
      return null;
    }
    for (RowChange row : entry.rows()) {
      WrongValues.Row undone = row.op() == RowChange.Op.INSERT ? wrong.of(row.row()) : null;
      List<CellChange> back =
          row.cells().stream()
              .filter(cell -> wrong.isRestoredBy(row.row(), cell, horizon))
              .toList();
      boolean inserts = undone != null && undone.deleted() && undone.micros() > horizon;
      if (inserts || !back.isEmpty()) {
        String what =
            inserts
                ? "the row"
                : back.getFirst().column() + " = " + CellChange.unmarked(back.getFirst().after());
        return new Objection(
            service + "." + row.table() + (inserts ? "" : "." + back.getFirst().column()),
            "In %s %s it brought back %s, which a repair had undone. It may have read that before"
                .formatted(row.table(), row.key(), what));
      }
    }
    return straddle(entry);
  }

  /** The journal has it after the undo of a row that it refers to, but it was open before. */
  private @Nullable Objection straddle(Sync.Entry entry) {
    long began = Objects.requireNonNullElse(entry.beganMicros(), entry.micros());
    for (RowChange parent : parentsOf(entry)) {
      WrongValues.Row undone = wrong.of(parent.row());
      if (undone != null && began < undone.micros()) {
        return new Objection(
            service + "." + parent.table(),
            "It wrote a row that refers to %s %s, which was still wrong when it began"
                .formatted(parent.table(), parent.key()));
      }
    }
    return null;
  }

  /** The adapter has come for a transaction's undo. */
  public void undoing(Transaction transaction, long lastEntry, long horizon, long now) {
    lastUndoMicros.set(Math.max(now, lastUndoMicros.get()));
    wrong.undoing(transaction, lastEntry, horizon, now);
  }

  /** Call it for each entry, once that is recorded. */
  void follow(Sync.Entry entry, long horizon) {
    boolean undoes = entry.principal().isEmpty();
    for (RowChange row : undoes ? entry.rows() : List.<RowChange>of()) {
      Known before = known.get(row.row());
      wrong.follow(entry, row, before == null ? List.of() : before.cells, horizon);
      lastUndoMicros.set(entry.micros());
    }
    for (RowChange row : entry.rows()) {
      if (row.op() == RowChange.Op.DELETE) {
        known.put(row.row(), null);
      } else if (row.op() == RowChange.Op.INSERT || row.op() == RowChange.Op.UPDATE) {
        Known after = after(entry, row);
        known.put(row.row(), after);
        if (undoes) {
          wrong.acquit(after.reference());
        }
      }
    }
    for (Sync.Alias alias : aliasesOf(entry)) {
      RowChange row = alias.row();
      known.put(alias.name(), new Known(row.table(), row.id(), row.key(), row.cells(), null));
      if (undoes && !row.cells().isEmpty()) {
        wrong.replaced(row.row(), false, List.of(), entry.micros());
      }
    }
  }

  private Known after(Sync.Entry entry, RowChange row) {
    var cells = new TreeMap<Integer, CellChange>();
    var setBy = new TreeMap<Integer, Long>();
    Known earlier = known.get(row.row());
    if (earlier != null) {
      earlier.cells.forEach(cell -> cells.put(cell.slot(), cell));
      setBy.putAll(Objects.requireNonNullElse(earlier.setBy, Map.of()));
    }
    for (CellChange cell : row.cells()) {
      cells.put(cell.slot(), cell.left());
      if (cell.how() == CellChange.How.ADD) {
        wrong.noteAdd(entry, row.row(), cell, setBy.getOrDefault(cell.slot(), 0L));
      } else if (cell.how() == CellChange.How.SET
          && cell.scale() != null
          && !entry.principal().isEmpty()) {
        setBy.put(cell.slot(), entry.number());
      }
    }
    return new Known(row.table(), row.id(), row.key(), List.copyOf(cells.values()), setBy);
  }
}
