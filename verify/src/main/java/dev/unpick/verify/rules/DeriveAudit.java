package dev.unpick.verify.rules;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.RowName;
import dev.unpick.verify.rules.Formula.Row;
import dev.unpick.verify.rules.Formula.Unknown;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the database as it was, and as it should have been. A value that Unpick gives a cell must
 * be its rule's, from all of the right rows. A value that rests on a wrong one must have been
 * replaced, or be asked about.
 */
final class DeriveAudit {
  /** A commit's write of one cell that has a rule. */
  private record Write(RowName row, Layout table, TableRules.Derive rule, Layout.Column column) {}

  private final Layouts layouts;
  private final Claims claims;
  private final Scope scope;
  private final boolean isCaughtUp;
  private final Consumer<String> faults;
  private final World held = new World();
  private final World right = new World();
  private final Set<RowName> followed = new HashSet<>();

  /** Those that an undo has changed whose transaction has expired, so their past is not known. */
  private final Set<RowName> obscure = new HashSet<>();

  /** By a row, all that have ever been in its sums. */
  private final Map<RowName, Set<RowName>> children = new HashMap<>();

  /** The generations whose rows that never changed have been read from their tables. */
  private final Set<Long> complete = new HashSet<>();

  private boolean hasMetAnUndo;

  /**
   * The scope must have had all commits.
   *
   * @param isCaughtUp whether the database had all undos at the copy's moment. Some decisions are
   *     raised only after them
   */
  DeriveAudit(
      Layouts layouts, Claims claims, Scope scope, boolean isCaughtUp, Consumer<String> faults) {
    this.layouts = layouts;
    this.claims = claims;
    this.scope = scope;
    this.isCaughtUp = isCaughtUp;
    this.faults = faults;
  }

  /** Notes how rows began. It takes all commits in order, also those after the copy's moment. */
  void meet(Commit commit) {
    for (Edit edit : commit.edits()) {
      if (commit.isUndo() && commit.reaches() < claims.first()) {
        obscure.add(edit.row());
      }
      if (scope.isRuled(edit.layout())) {
        edit.images().forEach(row -> meet(edit.layout(), row, edit.before(), commit.micros()));
      }
    }
  }

  /** The same for a row of a table as it is now, once all commits have been met. */
  void meet(Layout table, Image row) {
    meet(table, row, row, Long.MAX_VALUE);
  }

  void hasMetAllOf(Layout table) {
    complete.add(table.generation());
  }

  private void meet(Layout table, Image row, @Nullable Image earlier, long micros) {
    RowName name = table.nameOf(row);
    if (scope.needs(table, row, micros) && followed.add(name)) {
      held.put(name, earlier);
      right.put(name, earlier);
    }
    for (RowName sum : scope.sumsOf(table, row, micros)) {
      if (scope.judges(sum)) {
        children.computeIfAbsent(sum, _ -> new HashSet<>()).add(name);
      }
    }
  }

  /** Takes the commits in order again, up to the copy's moment. */
  void replay(Commit commit) {
    Claims.Claim claim = claims.of(commit.number());
    boolean stands = !commit.isUndo() && !claim.cancelled();
    hasMetAnUndo |= commit.isUndo();
    var writes = new LinkedHashMap<List<Object>, Write>();
    for (Edit edit : commit.edits()) {
      if (!followed.contains(edit.row())) {
        continue;
      }
      held.put(edit.row(), edit.after());
      if (!scope.mayDiffer(edit.row())) {
        right.put(edit.row(), edit.after());
      } else if (stands) {
        right.apply(edit, claim.recast());
      }
      TableRules rules = edit.layout().body().rules();
      if (!stands || rules == null || !scope.judges(edit.row())) {
        continue;
      }
      for (TableRules.Derive rule : rules.derive()) {
        Layout.Column column = Formula.columnOf(edit.layout(), rule.column());
        if (column != null && (!edit.isUpdate() || edit.how(column) != CellChange.How.SAW)) {
          var write = new Write(edit.row(), edit.layout(), rule, column);
          writes.put(List.of(edit.row(), column.slot()), write);
        }
      }
    }
    var given = new HashMap<List<Object>, Attached.Derived>();
    for (Attached.Derived cell : claim.values()) {
      right.set(cell);
      given.put(List.of(cell.row(), cell.slot()), cell);
    }
    // A transaction that cites receipts may be kept as it ran.
    if (claims.canJudge(commit.number()) && commit.receipts().isEmpty()) {
      writes.forEach(
          (cell, write) -> {
            try {
              judge(commit, claim, write, given.remove(cell));
            } catch (Unknown _) {
              // The report says that such cells are taken on trust.
            }
          });
      given
          .values()
          .forEach(
              cell ->
                  fault(
                      commit,
                      "wrote no derived cell of "
                          + cell.row().key()
                          + " in which it is given "
                          + cell.value()));
    }
  }

  private void judge(
      Commit commit, Claims.Claim claim, Write write, Attached.@Nullable Derived given)
      throws Unknown {
    Layout.Column column = write.column;
    String written = rowIn(held, write.table, write.row).get(column.name());
    String stands = rowIn(right, write.table, write.row).get(column.name());
    String should = result(right, write, commit);
    boolean isRight = Formula.areEqual(column, stands, should);
    String cell = "%s.%s of %s".formatted(write.table.name(), column.name(), write.row.key());
    if (given != null && !isRight) {
      fault(commit, "is given %s in %s, and its rule gives %s".formatted(stands, cell, should));
      return;
    }
    boolean counts = Formula.areEqual(column, written, result(held, write, commit));
    // After an undo, a rule may also count by what that took away.
    if (given != null && !counts && !hasMetAnUndo && claim.recast() != Recast.RULES) {
      fault(
          commit,
          "is given %s in %s, though its rule does not explain the %s that it wrote"
              .formatted(stands, cell, written));
    }
    boolean isAsked =
        !claim.question().isEmpty() || claim.recast() != null || claims.isNoticed(write.row);
    if (counts && !isRight && !isAsked && isCaughtUp) {
      fault(
          commit, "keeps %s in %s unasked, and its rule gives %s".formatted(stands, cell, should));
    }
  }

  private @Nullable String result(World world, Write write, Commit commit) throws Unknown {
    Row own = rowIn(world, write.table, write.row);
    return new Formula(write.rule, own, (_, join) -> joined(world, own, join, commit.micros()))
        .result(write.column);
  }

  private List<Row> joined(World world, Row own, TableRules.Join join, long micros) throws Unknown {
    Layout other = layouts.lastNamed(join.table(), micros);
    if (other == null || (join.children() && !complete.contains(other.generation()))) {
      throw new Unknown();
    }
    if (!join.children()) {
      RowName parent = parentOf(own, join, other);
      return parent == null ? List.of() : List.of(rowIn(world, other, parent));
    }
    RowName name = own.table().nameOf(own.image());
    var rows = new ArrayList<Row>();
    for (RowName child : children.getOrDefault(name, Set.of())) {
      if (child.table() == other.generation()
          && (world.get(child) != null || obscure.contains(child))) {
        Row row = rowIn(world, other, child);
        if (name.equals(parentOf(row, join, own.table()))) {
          rows.add(row);
        }
      }
    }
    return rows;
  }

  private static @Nullable RowName parentOf(Row row, TableRules.Join join, Layout parent)
      throws Unknown {
    for (String column : join.link()) {
      var _ = row.get(column);
    }
    return Scope.parentOf(row.table(), row.image(), join.link(), parent);
  }

  private Row rowIn(World world, Layout table, RowName name) throws Unknown {
    if (world.get(name) == null || obscure.contains(name)) {
      throw new Unknown();
    }
    return new Row(table, requireNonNull(world.get(name)));
  }

  private void fault(Commit commit, String what) {
    faults.accept("xid " + commit.xid() + " " + what);
  }
}
