package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.attach.journal.Values;
import dev.unpick.attach.journal.Witness;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Sources;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds what one commit shows of the rows that rules read. */
public final class CommitSources {
  private final Function<String, @Nullable Layout> tables;
  private final Set<Long> read = new TreeSet<>();
  private final Set<RowName> met = new HashSet<>();
  private final List<RowChange> seen = new ArrayList<>();
  private final Set<Sources.Link> links = new LinkedHashSet<>();

  private CommitSources(Function<String, @Nullable Layout> tables) {
    this.tables = tables;
  }

  /** Null if it shows nothing. */
  public static @Nullable Sources of(Commit commit, Function<String, @Nullable Layout> tables) {
    var found = new CommitSources(tables);
    for (Edit edit : commit.edits()) {
      // An add reports no other cells of its row.
      found.add(edit, !commit.isUndo() && edit.onlyAdds() ? edit.before() : null);
    }
    commit.seen().forEach(commit.isUndo() ? found::addSumming : row -> found.add(row, row.after()));
    return found.read.isEmpty()
        ? null
        : new Sources(
            List.copyOf(found.read),
            found.seen,
            List.copyOf(found.links),
            Witness.isPartial(commit) ? true : null,
            commit.isUndo() ? commit.reaches() : null);
  }

  /** An undo does not say which of the row's children it was about. */
  private void addSumming(Edit parent) {
    read.add(parent.layout().generation());
    for (String name : requireNonNull(parent.layout().body().rules()).summed()) {
      Layout children = tables.apply(name);
      if (children != null) {
        links.add(new Sources.Link(parent.row(), new RowName(children.generation(), "")));
      }
    }
  }

  private void add(Edit edit, @Nullable Image shown) {
    Layout layout = edit.layout();
    TableRules rules = layout.body().rules();
    if (rules == null || !layout.hasKey()) {
      return;
    }
    read.add(layout.generation());
    RowName row = edit.row();

    if (met.add(row) && shown != null) {
      List<CellChange> cells =
          Objects.requireNonNullElse(layout.cells(rules.read()), List.<Shape.Column>of()).stream()
              .map(it -> CellChange.saw(it, layout.reported(shown, it.slot())))
              .toList();
      if (!cells.isEmpty()) {
        seen.add(new RowChange(layout.name(), row.table(), row.key(), RowChange.Op.REFER, cells));
      }
    }
    for (TableRules.Join join : rules.summedIn()) {
      Layout parent = tables.apply(join.table());
      List<Shape.Column> link = layout.cells(join.link());
      for (Image image : parent == null || link == null ? List.<Image>of() : edit.images()) {
        List<Integer> slots = requireNonNull(link).stream().map(Shape.Column::slot).toList();
        if (slots.stream().allMatch(slot -> image.get(slot) != null)) {
          var name = new RowName(requireNonNull(parent).generation(), Values.key(image, slots));
          links.add(new Sources.Link(name, row));
        }
      }
    }
  }
}
