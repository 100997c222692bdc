package dev.unpick.core.repair;

import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells other partitions of changes to cells that they may have read, and hears the same from them.
 */
final class Notices {
  private final Desk desk;
  private final Parts parts;

  /**
   * Counters changed in this slice, and from where. One notice covers all of a counter's changes.
   */
  private final Map<Cell, Position> counters = new LinkedHashMap<>();

  Notices(Desk desk) {
    this.desk = desk;
    parts = desk.parts();
  }

  void cellsChanged(RowRef row, long cells, Position position) {
    if (parts.readers().of(row.table()).isEmpty()) {
      return;
    }
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      if (parts.schema().isCounter(row.table(), cell)) {
        counters.merge(new Cell(row, cell), position, Position::min);
      } else {
        Write write = desk.drafts().write(position, row);
        Value value =
            write != null && write.sets(cell)
                ? write.values().get(cell)
                : desk.values().before(row, cell, position);
        tell(
            new Message.Notice(
                position,
                row,
                cell,
                Position.min(desk.drafts().nextSet(row, cell, position), present()),
                value));
      }
    }
  }

  void answerChanged(Action action, Run before, Run after) {
    boolean citable =
        action.origin() instanceof Origin.Request
            && action.run().isDone()
            && !action.run().answer().isEmpty();
    if (citable
        && !parts.readers().of(RowRef.ANSWERS).isEmpty()
        && !before.answerCells().equals(after.answerCells())) {
      Position position = action.position();
      tell(
          new Message.Notice(
              position,
              RowRef.answerOf(position),
              1,
              Position.after(position.clock()),
              after.answerCells().get(1)));
    }
  }

  void flush() {
    counters.forEach(
        (cell, from) -> tell(new Message.Notice(from, cell.row(), cell.number(), present(), null)));
    counters.clear();
  }

  /** A later read is told at the time that its cell is under repair, and its reader asks. */
  private Position present() {
    return Position.after(parts.clock().read());
  }

  private void tell(Message.Notice notice) {
    for (int reader : parts.readers().of(notice.row().table())) {
      desk.messenger().send(reader, notice);
      desk.tallies().countMessage(reader);
    }
  }

  /**
   * A notice goes to every reader of its table, and most have no use for it. Storing it is the
   * larger part of its cost, so it is kept only if a read here depends on it, or yet might. A
   * redraft that comes to need a forgotten one has no recorded value either, and asks.
   */
  void receive(int from, Message.Notice notice) {
    var cell = new Cell(notice.row(), notice.cell());
    Position first = notice.position().successor();
    boolean lookedUp =
        queueReaders(from, notice, false, notice.until().clock() + Limits.LOOKUP_AGE_MICROS);
    boolean cited = queueReaders(from, notice, true, parts.clock().read());
    if (lookedUp
        || cited
        || desk.remote().mentions(from, cell, first, notice.until())
        || !parts.coverage().giveUp(from, notice.row(), notice.until())) {
      desk.remote().assign(from, cell, first, notice.until(), notice.value());
    }
  }

  /** Returns whether there are any. */
  private boolean queueReaders(int from, Message.Notice notice, boolean cited, long lastClock) {
    long term = Terms.remote(from, notice.row(), cited);
    return desk.queue()
        .follow(
            new Visit.Cursor(term, null, Cells.bit(notice.cell()), lastClock), notice.position());
  }

  /** Answers with every cell that is cheap to find, to save the asker a round trip for each. */
  void receive(int from, Message.Ask ask) {
    RowRef row = ask.row();
    parts.readers().add(row.table(), from);
    long cells = ask.cells();
    Cells values;
    if (row.table() == RowRef.ANSWERS) {
      values = desk.draftedRun(Position.parse(row.key())).answerCells();
    } else {
      cells |= parts.schema().cells(row.table()) & ~parts.schema().counters(row.table());
      values = Cells.gather(cells, cell -> desk.values().before(row, cell, ask.point()));
    }
    desk.messenger()
        .send(from, new Message.Answer(ask.position(), row, cells, ask.point(), values));
  }

  void receive(int from, Message.Answer answer) {
    for (long rest = answer.cells(); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      desk.remote()
          .assign(
              from,
              new Cell(answer.row(), cell),
              answer.point(),
              answer.point(),
              answer.values().get(cell));
    }
    desk.queue().add(answer.position(), Visit.PLAIN);
  }
}
