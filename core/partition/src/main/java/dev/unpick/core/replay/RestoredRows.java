package dev.unpick.core.replay;

import dev.unpick.core.exec.Source;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.AddedFields;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks about the rows that a replay brings back from before their table gained a field. Whoever
 * filled that field in could not see them. The replay counts all the same, so the {@link Judge} is
 * shown each revision without this question.
 */
final class RestoredRows {
  private RestoredRows() {}

  static @Nullable Revision plain(@Nullable Revision revision) {
    return revision != null && revision.restoresIncompleteRow()
        ? revision.withDoubt(null)
        : revision;
  }

  /** A revision, with the question if it is due. */
  static Revision questioned(Revision revision, Revised stored, Setting setting, Source source) {
    AddedFields added = setting.schema().addedFields();
    Position position = stored.action().position();
    if (!added.anyAfter(position) || revision.doubt() != null) {
      return revision;
    }
    List<RowRef> rows = restored(beforeQuestion(stored), revision.run(), source);
    rows.removeIf(row -> added.after(position, row.table()) == 0);
    if (rows.isEmpty()) {
      return revision;
    }
    RowRef first = rows.getFirst();
    String field =
        setting
            .catalog()
            .ofPartition(setting.partition())
            .cellName(first.table(), Cells.first(added.after(position, first.table())));
    String detail =
        "It brings back the row %s%s from before %s was added. Fill in what is missing, then keep it"
            .formatted(
                first.key(), rows.size() == 1 ? "" : " and " + (rows.size() - 1) + " more", field);
    long seen =
        Hashes.of(
            0,
            rows.stream()
                .map(row -> row.table() + " " + row.key())
                .collect(Collectors.joining("\n")));
    boolean kept = revision.verdicts().sum().keeps(seen);
    return revision.withDoubt(new Doubt(Doubt.Cause.ROW_INCOMPLETE, field, detail, seen, kept));
  }

  /** The last run under which the rows were away. */
  private static Run beforeQuestion(Revised stored) {
    for (Revision revision : stored.revisions().reversed()) {
      if (!revision.restoresIncompleteRow()) {
        return revision.run();
      }
    }
    return stored.action().run();
  }

  /** The rows that an action no longer deletes, and those that it newly creates. */
  private static List<RowRef> restored(Run before, Run after, Source source) {
    var rows = new ArrayList<RowRef>();
    Set<RowRef> deleted = wholeRows(after, false);
    for (Write write : before.writes()) {
      if (write.isWholeRow()
          && !write.values().exists()
          && !deleted.contains(write.row())
          && source.cell(write.row(), 0).equals(Value.Flag.TRUE)) {
        rows.add(write.row());
      }
    }
    Set<RowRef> known = wholeRows(before, true);
    known.addAll(rows);
    before.reads().rows().stream()
        .filter(read -> read.values().exists())
        .forEach(read -> known.add(read.row()));
    for (Write write : after.writes()) {
      if (write.values().exists() && !known.contains(write.row())) {
        rows.add(write.row());
      }
    }
    return rows;
  }

  private static Set<RowRef> wholeRows(Run run, boolean inserted) {
    return run.writes().stream()
        .filter(write -> write.isWholeRow() && write.values().exists() == inserted)
        .map(Write::row)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
