package dev.unpick.core.reach;

import dev.unpick.core.flow.Callees;
import dev.unpick.core.flow.Fields;
import dev.unpick.core.flow.Flow;
import dev.unpick.core.flow.Flows;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Json;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/** Gathers the fields that each handler has read. A run that reads nothing new costs no memory. */
public final class LearnedReads {
  private final Catalog catalog;
  private Flows flows;
  private boolean grown;

  public LearnedReads(Catalog catalog, Flows known) {
    this.catalog = catalog;
    flows = known;
  }

  /** What one live run has read but for citations, with all that its action may write and call. */
  public static Flow of(Catalog catalog, Action action, Run run, Flow declared) {
    Fields writes = declared.writes();
    if (action.handler().equals(Action.EDIT)) {
      for (Write write : run.writes()) {
        writes = writes.plus(write.row().table(), write.setMask() | write.adds());
      }
    }
    var outputs = new Flow(Fields.NONE, Map.of(), writes, declared.calls());
    var learned = new LearnedReads(catalog, new Flows(Map.of(action.handler(), outputs)));
    learned.add(action.handler(), run.reads(), false);
    return learned.flows.of(action.handler());
  }

  public Flows flows() {
    return flows;
  }

  /** Whether it has learned anything since this was last asked. */
  public boolean takeGrowth() {
    boolean was = grown;
    grown = false;
    return was;
  }

  /**
   * A first run's citations do not count: if one changes, the action keeps that run's results. Only
   * a bundle gets another answer.
   */
  public void ran(Action action) {
    if (!action.handler().equals(Action.EDIT)) {
      add(action.handler(), action.run().reads(), action.handler().equals(Action.CITE));
    }
  }

  /** A replay differs from the record, so a citation may choose between them. */
  public void replayed(Action action, Run replay, Reads reads) {
    if (!action.handler().equals(Action.EDIT)) {
      add(action.handler(), reads, true);
    } else if (!reads.remotes().isEmpty()) {
      // One that writes nothing can wait for an answer too.
      add(Action.EDIT + " of nothing", reads, true);
      // An edit itself reads only whether its row exists, and that field stands for all the others.
      forEachEdited(action, replay, (row, cells) -> addEdit(row.table(), cells, reads));
    }
  }

  /** The cells that a direct edit may write in any of its runs. */
  static void forEachEdited(Action edit, Run replay, ObjLongConsumer<RowRef> visitor) {
    boolean mayCreate =
        edit.run().isDone()
            && !replay.isDone()
            && Json.read(edit.run().input(), EditInput.class).kind() == EditInput.Kind.UPSERT;
    if (mayCreate) {
      edit.run().reads().rows().forEach(read -> visitor.accept(read.row(), Cells.ALL));
    }
    for (Run run : List.of(edit.run(), replay)) {
      for (Write write : run.writes()) {
        visitor.accept(
            write.row(), mayCreate || write.dormant() ? Cells.ALL : write.setMask() | write.adds());
      }
    }
  }

  public void add(Flows more) {
    Flows union = flows.plus(more);
    grown |= !union.equals(flows);
    flows = union;
  }

  private void addEdit(int table, long cells, Reads reads) {
    for (long rest = cells == Cells.ALL ? Cells.EXISTENCE : cells; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      String name = Action.EDIT + " " + table + " " + cell;
      if (!flows.byHandler().containsKey(name)) {
        Fields writes = Fields.NONE.plus(table, cell == 0 ? Cells.ALL : Cells.bit(cell));
        add(name, new Flow(Fields.NONE, Map.of(), writes, Callees.NONE));
      }
      add(name, reads, true);
    }
  }

  private void add(String handler, Reads reads, boolean withCitations) {
    Flow known = flows.of(handler);
    for (Reads.Local read : reads.rows()) {
      known = addOwn(handler, known, read.row().table(), read.mask());
    }
    for (Reads.Guard guard : reads.guards()) {
      known = addOwn(handler, known, guard.row().table(), Cells.bit(guard.cell()));
    }
    for (Reads.Scan scan : reads.scans()) {
      known = addOwn(handler, known, scan.table(), Cells.EXISTENCE);
    }
    for (Reads.Remote read : reads.remotes()) {
      String service = catalog.ofPartition(read.partition()).name();
      int table = read.row().table();
      if ((withCitations || !read.cited()) && !known.remoteReads(service).has(table, read.mask())) {
        var remote = Map.of(service, Fields.NONE.plus(table, read.mask()));
        known = add(handler, new Flow(Fields.NONE, remote, Fields.NONE, Callees.NONE));
      }
    }
  }

  private Flow addOwn(String handler, Flow known, int table, long cells) {
    return known.reads().has(table, cells)
        ? known
        : add(
            handler, new Flow(Fields.NONE.plus(table, cells), Map.of(), Fields.NONE, Callees.NONE));
  }

  private Flow add(String handler, Flow more) {
    add(new Flows(Map.of(handler, more)));
    return flows.of(handler);
  }
}
