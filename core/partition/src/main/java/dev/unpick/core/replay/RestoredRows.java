package dev.unpick.core.replay;

import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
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
 * Asks about the rows that a replay brings back without a field that their table has gained.
 * Whoever filled that field in could not see them. The replay counts all the same, so the {@link
 * Judge} is shown each revision without this question.
 */
final class RestoredRows {
  private RestoredRows() {}

  static @Nullable Revision plain(@Nullable Revision revision) {
    return revision != null && revision.restoresIncompleteRow()
        ? revision.withDoubt(null)
        : revision;
  }

  /** A revision, with the question if it is due. */
  static Revision questioned(Revision revision, ReplayContext replayContext) {
    Setting setting = replayContext.setting;
    if (setting.schema().addedFields().additions().isEmpty() || revision.doubt() != null) {
      return revision;
    }
    List<RowRef> rows =
        restored(beforeQuestion(replayContext.stored), revision.run(), replayContext);
    rows.removeIf(row -> missed(row, revision.run(), replayContext) == 0);
    if (rows.isEmpty()) {
      return revision;
    }
    RowRef first = rows.getFirst();
    String field =
        setting
            .catalog()
            .ofPartition(setting.partition())
            .cellName(first.table(), Cells.first(missed(first, revision.run(), replayContext)));
    String detail =
        "It brings back the row %s%s, which was away when others may have got %s. Fill in what is missing, then keep it"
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

  /**
   * The fields that may have been filled in while a row was away. One that is older than the delete
   * counts if the row lacks it, and other rows show signs of a backfill. A question that has been
   * asked stays, since those rows change.
   */
  private static long missed(RowRef row, Run run, ReplayContext replayContext) {
    AddedFields added = replayContext.setting.schema().addedFields();
    long later = added.after(replayContext.action.position(), row.table());
    if (later != 0 || run.write(row) != null) {
      return later;
    }
    long lacking = 0;
    for (long rest = added.of(row.table()); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      lacking |=
          replayContext.source.cell(row, cell).equals(Value.Missing.ABSENT) ? Cells.bit(cell) : 0;
    }
    return lacking == 0 || replayContext.stored.standing().restoresIncompleteRow()
        ? lacking
        : lacking
            & replayContext.view.bench.backfills.passing(row, replayContext.action.position());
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
  private static List<RowRef> restored(Run before, Run after, ReplayContext replayContext) {
    AddedFields added = replayContext.setting.schema().addedFields();
    var rows = new ArrayList<RowRef>();
    Set<RowRef> deleted = wholeRows(after, false);
    for (Write write : before.writes()) {
      if (write.isWholeRow()
          && !write.values().exists()
          && !deleted.contains(write.row())
          && added.of(write.row().table()) != 0
          && replayContext.source.cell(write.row(), 0).equals(Value.Flag.TRUE)) {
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
