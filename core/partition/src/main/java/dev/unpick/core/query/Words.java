package dev.unpick.core.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.attach.DatabaseNames;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.JsonValues;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.Labels;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.ActionLabel;
import dev.unpick.model.view.Change;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts the record's numbers into names, and its cells into JSON. */
final class Words {
  private final Catalog catalog;
  private final int partition;
  private final Parts parts;

  Words(Parts parts) {
    this.parts = parts;
    catalog = parts.catalog();
    partition = parts.id();
  }

  ActionLabel label(Action action) {
    return new ActionLabel(
        new ActionId(partition, action.position()),
        catalog.ofPartition(partition).name(),
        action.handler(),
        action.key(),
        action.wallMicros(),
        action.origin() instanceof Origin.Request request ? request.principal() : null,
        action.origin() instanceof Origin.Request request
            ? Labels.among(request.via())
            : List.of());
  }

  String service(int owner) {
    requireKnown(owner <= catalog.partitionCount());
    return catalog.ofPartition(owner).name();
  }

  /** As a release that has these cells declares it, which may have been rolled back since. */
  Table table(int owner, RowRef row, long cells) {
    String service = service(owner);
    return parts
        .code()
        .known()
        .map(release -> release.serviceOrThrow(service).service().tables())
        .filter(tables -> row.table() < tables.size())
        .map(tables -> tables.get(row.table()))
        .filter(table -> (cells & ~Cells.below(table.fields().size() + 1)) == 0)
        .findFirst()
        .orElseThrow(Words::unknown);
  }

  /** During a rolling deployment, a record can cite what only newer nodes know. */
  private static void requireKnown(boolean known) {
    if (!known) {
      throw unknown();
    }
  }

  private static IllegalArgumentException unknown() {
    return new IllegalArgumentException(
        "The record names a service, table or field that this partition's leader has not loaded."
            + " Finish the deployment, and ask again");
  }

  /** A cell of this partition. Null stands for a value that would take too long to find. */
  Change change(RowRef row, int cell, @Nullable Value before, @Nullable Value after) {
    return change(partition, row, cell, before, after, false);
  }

  Change delta(RowRef row, int cell, Value before, Value after) {
    return change(partition, row, cell, before, after, true);
  }

  Change change(
      int owner,
      RowRef row,
      int cell,
      @Nullable Value before,
      @Nullable Value after,
      boolean delta) {
    Table table = table(owner, row, Cells.bit(cell));
    Field<?> field = cell == 0 ? null : table.fields().get(cell - 1);
    if (isAttached(owner, row)) {
      return database().change(row, cell, json(field, before), json(field, after), delta);
    }
    return new Change(
        table.toString(),
        row.key(),
        field == null ? Change.EXISTS : field.name(),
        json(field, before),
        json(field, after),
        delta);
  }

  private static @Nullable JsonNode json(@Nullable Field<?> field, @Nullable Value value) {
    if (value == null) {
      return Change.unknown();
    }
    if (!value.equals(Value.Missing.ABSENT)) {
      return JsonValues.toJson(value);
    }
    if (field == null) {
      return JsonValues.toJson(new Value.Flag(false));
    }
    return field.type() == Field.Type.COUNTER ? JsonValues.toJson(new Value.Whole(0)) : null;
  }

  /** Whether a row stands for one of an attached database, and goes by that one's names. */
  boolean isAttached(int owner, RowRef row) {
    return owner == partition
        && row.table() == Attached.CELLS
        && Attached.is(parts.service().service());
  }

  DatabaseNames database() {
    return new DatabaseNames(parts.service().name(), parts.rows());
  }

  /** Every cell that a row of this partition has. */
  long cells(RowRef row) {
    return parts.schema().cells(row.table())
        & (isAttached(partition, row) ? ~CellTable.OWN : Cells.ALL);
  }

  /** What a run does to some cells. Only an attached row's first page says whether it exists. */
  List<Change> written(Run run, RowRef row, long mask) {
    List<Change> changes = written(run.write(row), mask);
    if (!isAttached(partition, row) || Cells.has(mask, CellTable.PRESENT)) {
      return changes;
    }
    RowRef first = CellTable.Page.of(CellTable.Page.parse(row.key()).row(), 0).ref();
    var all = new ArrayList<>(written(run.write(first), Cells.bit(CellTable.PRESENT)));
    int existence = all.size();
    all.addAll(changes);
    return DatabaseNames.joined(all).stream().skip(existence).toList();
  }

  /** What a write does to some cells, each beside the value that it replaces. */
  List<Change> written(@Nullable Write write, long mask) {
    if (write == null || write.dormant()) {
      return List.of();
    }
    long touched =
        write.isWholeRow()
            ? write.values().differences(write.before())
            : write.setMask() | write.addMask();
    var changes = new ArrayList<Change>();
    for (long rest = touched & mask & cells(write.row()); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      Value value = write.values().get(cell);
      changes.add(
          write.sets(cell)
              ? change(write.row(), cell, write.before().get(cell), value)
              : delta(write.row(), cell, Value.Missing.ABSENT, value));
    }
    return joined(write.row(), changes);
  }

  /** The changes of one row's cells, with one for each field. */
  List<Change> joined(RowRef row, List<Change> changes) {
    return isAttached(partition, row) ? DatabaseNames.joined(changes) : changes;
  }

  static JsonNode parse(String json) {
    return Json.read(json, JsonNode.class);
  }
}
