package dev.unpick.attach.feed;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.Principals;
import dev.unpick.attach.rules.CommitRules;
import dev.unpick.attach.rules.CommitSources;
import dev.unpick.model.Limits;
import dev.unpick.model.attach.Addition;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Sync;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts commits and layouts into the engine's terms. */
final class Entries {
  /** In a table with no primary key, the one cell of a row counts its copies. */
  private static final Shape.Column COPIES = new Shape.Column(0, "copies", 0);

  private Entries() {}

  static Sync.Entry of(
      Commit commit, List<RowName> parents, Layouts layouts, boolean again, @Nullable Long heard) {
    var rows = new ArrayList<RowChange>();
    for (Edit edit : commit.edits()) {
      Layout table = edit.layout();
      boolean reads = !commit.isUndo() && !edit.onlyAdds();
      if (table.hasKey() || !commit.isUndo()) {
        rows.add(table.hasKey() ? change(edit, reads) : copy(edit));
      }
    }
    List<String> principals = commit.isUndo() ? List.of("") : Principals.behind(commit);
    Function<String, @Nullable Layout> tables = name -> layouts.lastNamed(name, commit.micros());
    Ruled ruled = CommitRules.of(commit, layout -> layout.body().rules(), tables);
    return new Sync.Entry(
        commit.number(),
        commit.xid(),
        commit.part(),
        commit.last(),
        commit.micros(),
        principals.getFirst(),
        principals.subList(1, principals.size()),
        receipts(commit),
        rows,
        parents,
        commit.beganMicros() == 0 ? null : commit.beganMicros(),
        aliases(commit, layouts),
        dropped(commit, parents, layouts),
        ruled.equals(Ruled.NOTHING) ? null : ruled,
        CommitSources.of(commit, tables),
        again ? true : null,
        commit.visibleMicros() == 0 ? null : commit.visibleMicros(),
        heard);
  }

  private static @Nullable Map<Long, List<Integer>> dropped(
      Commit commit, List<RowName> parents, Layouts layouts) {
    var dropped = new TreeMap<Long, List<Integer>>();
    for (RowName parent : parents) {
      dropped.computeIfAbsent(parent.table(), id -> layouts.droppedFrom(id, commit.beganMicros()));
    }
    dropped.values().removeIf(List::isEmpty);
    return dropped.isEmpty() ? null : dropped;
  }

  private static List<Sync.Alias> aliases(Commit commit, Layouts layouts) {
    var aliases = new ArrayList<Sync.Alias>();
    for (Edit edit : commit.edits()) {
      Layout table = edit.layout();
      for (List<Integer> slots : layouts.soughtIn(table)) {
        if (edit.after() != null) {
          List<CellChange> cells =
              table.hasKey() ? List.of() : List.of(copy(edit).cells().getFirst().left());
          aliases.add(
              new Sync.Alias(
                  table.aliasOf(edit.after(), slots), row(edit, RowChange.Op.REFER, cells)));
        }
      }
    }
    return aliases;
  }

  /** Too many become one that is not valid, so that a person is asked. */
  private static List<String> receipts(Commit commit) {
    List<String> all = commit.receipts();
    return all.size() > Limits.RECEIPTS
            || all.stream().mapToLong(String::length).sum() > Limits.INPUT_CHARS
        ? List.of("too-many")
        : all;
  }

  private static RowChange change(Edit edit, boolean reads) {
    Image before = edit.before();
    Image after = edit.after();
    var cells = new ArrayList<CellChange>();
    for (Layout.Column column : edit.layout().columns()) {
      CellChange.How how =
          edit.isUpdate()
              ? edit.how(column)
              : after == null ? CellChange.How.SAW : CellChange.How.SET;
      if (column.generated() || (how == CellChange.How.SAW && !reads)) {
        continue;
      }
      String from = before == null ? null : edit.layout().reported(before, column.slot());
      if (reads && how != CellChange.How.SET) {
        cells.add(cell(edit, column, CellChange.How.SAW, from, null, null));
      }
      if (after != null && how != CellChange.How.SAW) {
        String to = edit.layout().reported(after, column.slot());
        Addition addition = edit.addition(column);
        boolean plain = addition == null || addition.equals(Addition.between(from, to));
        cells.add(cell(edit, column, how, from, to, plain ? null : addition));
      }
    }
    return row(
        edit,
        edit.isUpdate()
            ? RowChange.Op.UPDATE
            : after == null ? RowChange.Op.DELETE : RowChange.Op.INSERT,
        cells);
  }

  private static CellChange cell(
      Edit edit,
      Layout.Column column,
      CellChange.How how,
      @Nullable String from,
      @Nullable String to,
      @Nullable Addition addition) {
    return new CellChange(
        column.name(),
        column.slot(),
        edit.layout().firstScale(column),
        how,
        from,
        to,
        addition,
        edit.intent().perhaps().contains(column.slot()) ? true : null);
  }

  private static RowChange copy(Edit edit) {
    boolean inserts = edit.before() == null;
    var count =
        new CellChange(
            COPIES.name(),
            COPIES.slot(),
            COPIES.scale(),
            CellChange.How.ADD,
            inserts ? "0" : "1",
            inserts ? "1" : "0",
            null);
    return row(edit, inserts ? RowChange.Op.INSERT_COPY : RowChange.Op.REMOVE_COPY, List.of(count));
  }

  private static RowChange row(Edit edit, RowChange.Op op, List<CellChange> cells) {
    return new RowChange(
        edit.layout().name(), edit.layout().generation(), edit.row().key(), op, cells);
  }

  /** With the latest names of its generation. */
  static Shape shapeOf(Layout layout, Layouts layouts) {
    List<Layout> all = layouts.ofGeneration(layout.generation());
    var columns = new TreeMap<Integer, Shape.Column>();
    for (Layout each : all) {
      each.columns()
          .forEach(
              it ->
                  columns.put(
                      it.slot(), new Shape.Column(it.slot(), it.name(), each.firstScale(it))));
    }
    return new Shape(
        layout.generation(),
        all.getLast().name(),
        layout.hasKey() ? List.copyOf(columns.values()) : List.of(COPIES));
  }
}
