package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.attach.journal.Unsent;
import dev.unpick.attach.journal.Values;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.Derivation;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.attach.Shape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the cells with rules that one commit wrote, and the rows that it sends. */
public final class CommitRules {
  /** All that it did with a row. */
  private static final class Written {
    final @Nullable Image before;
    final Set<Integer> slots = new HashSet<>();
    Edit last;
    boolean inserted;

    boolean sends;

    Written(Edit first) {
      before = first.before();
      last = first;
    }

    void add(Edit edit) {
      last = edit;
      inserted |= edit.before() == null;
      sends = edit.sends() || (sends && edit.isUpdate());
      for (Layout.Column column : edit.layout().columns()) {
        if (!edit.isUpdate() || edit.how(column) != CellChange.How.SAW) {
          slots.add(column.slot());
        }
      }
    }

    boolean changes(Shape.Column column) {
      return inserted
          || !Objects.equals(
              requireNonNull(before).get(column.slot()),
              requireNonNull(last.after()).get(column.slot()));
    }

    boolean changesAny(List<Shape.Column> columns) {
      return last.after() == null || columns.stream().anyMatch(this::changes);
    }

    @Nullable String value(Shape.Column column) {
      return last.layout().reported(requireNonNull(last.after()), column.slot());
    }
  }

  private record Place(long layout, String column) {}

  private record Ranked(int rank, Derivation derivation) {}

  private final Function<String, @Nullable Layout> tables;
  private final Map<Place, Optional<Integer>> places = new HashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private final List<Ranked> derivations = new ArrayList<>();
  private final Map<Long, Sending> sends = new LinkedHashMap<>();
  private final Map<RowName, Written> rows = new LinkedHashMap<>();
  private Ruled.@Nullable Unwritten unwritten;

  private CommitRules(Function<String, @Nullable Layout> tables) {
    this.tables = tables;
  }

  /**
   * No derivation has been tried yet.
   *
   * @param rulesOf gives the rules of a layout
   * @param tables gives the layout that a name had at the commit's time
   */
  public static Ruled of(
      Commit commit,
      Function<Layout, @Nullable TableRules> rulesOf,
      Function<String, @Nullable Layout> tables) {
    var found = new CommitRules(tables);
    for (Edit edit : commit.isUndo() ? List.<Edit>of() : commit.edits()) {
      if (rulesOf.apply(edit.layout()) != null && edit.layout().hasKey()) {
        found.rows.computeIfAbsent(edit.row(), _ -> new Written(edit)).add(edit);
      }
    }
    for (Written row : found.rows.values()) {
      TableRules own = requireNonNull(rulesOf.apply(row.last.layout()));
      for (TableRules.Join join : own.summedIn()) {
        Layout parent = tables.apply(join.table());
        TableRules sums = parent == null ? null : rulesOf.apply(parent);
        if (parent != null && sums != null) {
          sums.derive().forEach(rule -> found.findUnwrittenSum(rule, parent, row));
        }
      }
      if (row.last.after() != null) {
        own.derive().forEach(rule -> found.derive(rule, row));
        if (own.send() != null && row.sends) {
          found.send(own, row);
        }
      }
    }
    for (Unsent rows : commit.unsent()) {
      TableRules own = rulesOf.apply(rows.table());
      if (own != null && own.send() != null) {
        found.rowsSentBy(rows.table(), own).add(Sending.Row.someOf(commit.xid(), rows.why()));
      }
    }
    found.derivations.sort(Comparator.comparingInt(Ranked::rank));
    return new Ruled(
        found.derivations.isEmpty() ? List.of() : found.rules,
        found.derivations.stream().map(Ranked::derivation).toList(),
        List.copyOf(found.sends.values()),
        found.unwritten,
        found.derivations.isEmpty() ? null : found.copies());
  }

  private List<Ruled.Copy> copies() {
    var copies = new ArrayList<Ruled.Copy>();
    for (int place : derivations.stream().map(it -> it.derivation.rule()).distinct().toList()) {
      Rule rule = rules.get(place);
      List<Integer> link =
          rule.others().stream()
              .filter(table -> !table.children())
              .flatMap(table -> table.link().stream().map(Shape.Column::slot))
              .toList();
      if (!link.isEmpty()) {
        copies.add(new Ruled.Copy(rule.target(), rule.own().id(), rule.column().slot(), link));
      }
    }
    return copies;
  }

  private void findUnwrittenSum(TableRules.Derive written, Layout parent, Written child) {
    Integer place = placeOf(written, parent);
    if (place == null) {
      return;
    }
    Rule rule = rules.get(place);
    for (Rule.Table table : rule.others()) {
      if (!table.children()
          || table.id() != child.last.layout().generation()
          || !(child.changesAny(table.columns()) || child.changesAny(table.link()))) {
        continue;
      }
      List<Integer> slots = table.link().stream().map(Shape.Column::slot).toList();
      for (Image image : new @Nullable Image[] {child.before, child.last.after()}) {
        if (image != null && slots.stream().allMatch(slot -> image.get(slot) != null)) {
          Written sum = rows.get(new RowName(parent.generation(), Values.key(image, slots)));
          if (sum == null || !sum.slots.contains(rule.column().slot())) {
            noteUnwritten(rule, child);
          }
        }
      }
    }
  }

  private void noteUnwritten(Rule rule, Written source) {
    if (unwritten == null) {
      unwritten =
          new Ruled.Unwritten(rule.target(), source.last.layout().name(), source.last.row().key());
    }
  }

  private @Nullable Integer placeOf(TableRules.Derive rule, Layout layout) {
    return places
        .computeIfAbsent(new Place(layout.id(), rule.column()), _ -> resolve(rule, layout))
        .orElse(null);
  }

  private void derive(TableRules.Derive written, Written row) {
    Layout layout = row.last.layout();
    Integer place = placeOf(written, layout);
    if (place == null) {
      return;
    }
    Rule rule = rules.get(place);
    if (!row.slots.contains(rule.column().slot())) {
      if (row.changesAny(rule.own().columns())
          || rule.others().stream().anyMatch(it -> !it.children() && row.changesAny(it.link()))) {
        noteUnwritten(rule, row);
      }
      return;
    }
    Image after = requireNonNull(row.last.after());
    var joined = new ArrayList<Derivation.Joined>();
    boolean readsParent = false;
    boolean isNew = row.changes(rule.column());
    for (Rule.Table table : rule.others()) {
      List<Integer> slots =
          table.children()
              ? layout.body().key()
              : table.link().stream().map(Shape.Column::slot).toList();
      boolean refers = slots.stream().allMatch(slot -> after.get(slot) != null);
      joined.add(
          new Derivation.Joined(
              refers && !table.children() ? List.of(Values.key(after, slots)) : List.of(),
              refers
                  ? slots.stream()
                      .map(slot -> requireNonNull(layout.reported(after, slot)))
                      .toList()
                  : List.of()));
      readsParent |= !table.children();
      isNew |= table.children() || table.link().stream().anyMatch(row::changes);
    }
    var derivation =
        Derivation.untried(
            place, row.last.row().key(), joined, row.value(rule.column()), readsParent && !isNew);
    derivations.add(new Ranked(written.rank(), derivation));
  }

  /** Empty if a table or a column is missing, as it can be after a change that no trigger saw. */
  private Optional<Integer> resolve(TableRules.Derive rule, Layout own) {
    var joins = new ArrayList<>(List.of(new TableRules.Join(own.name(), false, List.of())));
    joins.addAll(rule.joins());
    var resolved = new ArrayList<Rule.Table>();
    for (TableRules.Join join : joins) {
      Layout table = resolved.isEmpty() ? own : tables.apply(join.table());
      List<String> names =
          rule.value()
              .columns()
              .filter(it -> join.table().equals(it.table()))
              .map(it -> requireNonNull(it.text()))
              .distinct()
              .toList();
      List<Shape.Column> read = table == null ? null : table.cells(names);
      List<Shape.Column> link =
          table == null ? null : (join.children() ? table : own).cells(join.link());
      if (table == null || read == null || link == null) {
        return Optional.empty();
      }
      resolved.add(new Rule.Table(join.table(), table.generation(), join.children(), read, link));
    }
    List<Shape.Column> target = own.cells(List.of(rule.column()));
    if (target == null) {
      return Optional.empty();
    }
    rules.add(
        new Rule(
            target.getFirst(),
            requireNonNull(own.column(target.getFirst().slot())).scale(),
            rule.value(),
            resolved));
    return Optional.of(rules.size() - 1);
  }

  private void send(TableRules own, Written row) {
    Layout layout = row.last.layout();
    Sending.Target target = requireNonNull(own.send());
    var values = new TreeMap<String, String>();
    int chars = 0;
    boolean whole = true;
    for (Layout.Column column : layout.columns()) {
      String value = requireNonNull(row.last.after()).get(column.slot());
      if (value != null && target.sends(column.name())) {
        values.put(column.name(), value);
        chars += value.length();
        whole &= !Values.isAbridged(value);
      }
    }
    List<String> derived =
        own.derive().stream().map(TableRules.Derive::column).filter(target::sends).toList();
    rowsSentBy(layout, own)
        .add(
            new Sending.Row(
                row.last.row().key(),
                whole && chars <= Sending.MOST_CHARS ? values : null,
                row.inserted || derived.isEmpty() ? null : layout.cells(derived),
                null));
  }

  private List<Sending.Row> rowsSentBy(Layout table, TableRules own) {
    Sending.Target target = requireNonNull(own.send());
    return sends
        .computeIfAbsent(table.id(), _ -> Sending.of(table.name(), table.generation(), target))
        .rows();
  }
}
