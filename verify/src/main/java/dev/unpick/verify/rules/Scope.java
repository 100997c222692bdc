package dev.unpick.verify.rules;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.attach.journal.Values;
import dev.unpick.model.attach.RowName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose rules a repair can have changed, and those that these read. So the audit's memory
 * goes by the size of the repairs, and not by that of the database.
 */
final class Scope {
  private final Layouts layouts;
  private final Map<Long, List<TableRules.Join>> summedIn = new HashMap<>();
  private final Map<Long, Boolean> ruled = new HashMap<>();
  private final Set<RowName> differing = new HashSet<>();
  private final Set<RowName> judged = new HashSet<>();
  private final Set<RowName> parents = new HashSet<>();

  Scope(Layouts layouts) {
    this.layouts = layouts;
  }

  /** Takes the commits in order. */
  void add(Commit commit, Claims.Claim claim) {
    boolean differs = commit.isUndo() || claim.changesRows();
    List<Edit> edits = commit.edits().stream().filter(it -> isRuled(it.layout())).toList();
    for (Edit edit : edits) {
      if (differs || differing.contains(edit.row())) {
        differing.add(edit.row());
        judged.add(edit.row());
        edit.images().forEach(row -> judged.addAll(sumsOf(edit.layout(), row, commit.micros())));
      }
    }
    for (Edit edit : edits) {
      List<RowName> read = readBy(edit, commit.micros());
      if (judged.contains(edit.row()) || read.stream().anyMatch(differing::contains)) {
        judged.add(edit.row());
        parents.addAll(read);
      }
    }
  }

  boolean isEmpty() {
    return judged.isEmpty();
  }

  /** False if no repair has changed it, or is to. */
  boolean mayDiffer(RowName row) {
    return differing.contains(row);
  }

  boolean judges(RowName row) {
    return judged.contains(row);
  }

  /** Whether it needs a row that has an image at a time. */
  boolean needs(Layout table, Image row, long micros) {
    RowName name = table.nameOf(row);
    return judged.contains(name)
        || parents.contains(name)
        || sumsOf(table, row, micros).stream().anyMatch(judged::contains);
  }

  /** Also if it gets its rules only later, or has lost them. */
  boolean isRuled(Layout table) {
    return table.hasKey()
        && ruled.computeIfAbsent(table.generation(), _ -> !rulesOf(table).isEmpty());
  }

  private List<TableRules> rulesOf(Layout table) {
    return layouts.ofGeneration(table.generation()).stream()
        .map(it -> it.body().rules())
        .filter(Objects::nonNull)
        .toList();
  }

  /** The rows whose sums have a row in them. */
  List<RowName> sumsOf(Layout table, Image row, long micros) {
    List<TableRules.Join> joins =
        summedIn.computeIfAbsent(
            table.generation(),
            _ -> rulesOf(table).stream().flatMap(it -> it.summedIn().stream()).distinct().toList());
    var sums = new ArrayList<RowName>();
    for (TableRules.Join join : joins) {
      RowName parent = parentOf(table, row, join.link(), layouts.lastNamed(join.table(), micros));
      if (parent != null) {
        sums.add(parent);
      }
    }
    return sums;
  }

  private List<RowName> readBy(Edit edit, long micros) {
    var read = new ArrayList<RowName>();
    TableRules rules = edit.layout().body().rules();
    for (TableRules.Derive rule : rules == null ? List.<TableRules.Derive>of() : rules.derive()) {
      for (TableRules.Join join : rule.joins()) {
        Image row = join.children() ? null : edit.after();
        Layout other = layouts.lastNamed(join.table(), micros);
        RowName parent = row == null ? null : parentOf(edit.layout(), row, join.link(), other);
        if (parent != null) {
          read.add(parent);
        }
      }
    }
    return read;
  }

  /** Null if the foreign key is null, or the row lacks it. */
  static @Nullable RowName parentOf(
      Layout table, Image row, List<String> link, @Nullable Layout parent) {
    var slots = new ArrayList<Integer>();
    for (String name : link) {
      Layout.Column column = Formula.columnOf(table, name);
      if (column == null || !row.knows(column.slot()) || row.get(column.slot()) == null) {
        return null;
      }
      slots.add(column.slot());
    }
    return parent == null ? null : new RowName(parent.generation(), Values.key(row, slots));
  }
}
