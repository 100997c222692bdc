package dev.unpick.core.repair;

import dev.unpick.core.history.ReadAges;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Message;
import dev.unpick.core.replay.RemoteCell;
import dev.unpick.core.replay.RemoteValues;
import dev.unpick.core.replay.Uses;
import dev.unpick.core.replay.Visit;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells other partitions of changes to cells that they may have read, and hears the same from them.
 */
final class Notices {
  private static final int FORGOTTEN_PER_DRAIN = 1024;

  private final Parts parts;
  private final Messenger messenger;
  private final Tallies tallies;
  private final Drafts drafts;
  private final RepairQueue queue;
  private final Sweeps sweeps;
  private final RemoteValues remote;
  private final RemoteCellCache remoteCellCache;

  /** Those that are kept only because a read may still be on its way, oldest first. */
  private final ArrayDeque<RemoteCell> unread = new ArrayDeque<>();

  private final Map<Integer, Position> woken = new HashMap<>();

  Notices(
      Parts parts,
      Messenger messenger,
      Tallies tallies,
      Drafts drafts,
      RepairQueue queue,
      Sweeps sweeps,
      RemoteCellCache remoteCellCache) {
    this.parts = parts;
    this.messenger = messenger;
    this.tallies = tallies;
    this.drafts = drafts;
    this.queue = queue;
    this.sweeps = sweeps;
    this.remoteCellCache = remoteCellCache;
    remote = remoteCellCache.remote();
  }

  RemoteValues remote() {
    return remote;
  }

  /** Its job saw the actions up to a clock value, and a later one may have set the cell. */
  void tell(Message.Notice notice, long through) {
    Position until = notice.until();
    if (until.equals(Position.END) && notice.value() != null) {
      until = nextSet(notice.row(), notice.cell(), Position.after(through));
    }
    // A later read is told at the time that its cell is under repair, and its reader asks.
    until = Position.min(until, Position.after(parts.clock().read()));
    send(new Message.Notice(notice.position(), notice.row(), notice.cell(), until, notice.value()));
  }

  /** Says only that some cells may differ from a position on, so that their readers ask. */
  void tellUnknown(RowRef row, long cells, Position from, long through) {
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      tell(new Message.Notice(from, row, Cells.first(rest), Position.END, null), through);
    }
  }

  /** Keeps a reader active until the frontier has passed the present. */
  void wake(int reader, RowRef row, int cell, Position frontier) {
    Position last = woken.get(reader);
    if (last == null || last.isBefore(frontier)) {
      Position present = Position.before(parts.clock().read() + 1);
      woken.put(reader, present);
      messenger.send(reader, new Message.Notice(present, row, cell, present, null));
    }
  }

  private Position nextSet(RowRef row, int cell, Position after) {
    for (Position at = after;
        (at = parts.history().next(Terms.row(row), Terms.sets(Cells.bit(cell)), at)) != null; ) {
      Write write = parts.history().write(at, row);
      if (write != null && write.sets(cell)) {
        return at;
      }
    }
    return Position.END;
  }

  void answerChanged(Position position, Value hash) {
    if (!parts.readers().isRead(RowRef.ANSWERS)) {
      return;
    }
    send(
        new Message.Notice(
            position, RowRef.answerOf(position), 1, Position.after(position.clock()), hash));
  }

  private void send(Message.Notice notice) {
    for (int reader : parts.readers().toTell(notice.row(), notice.cell())) {
      messenger.send(reader, notice);
      tallies.countMessage(reader);
    }
  }

  /** The sweep that finds a notice's readers of one kind, among the actions up to a clock value. */
  static Sweep readers(int from, Message.Notice notice, boolean cited, long clock) {
    return new Sweep(
        Terms.remote(from, notice.row(), cited),
        ReadAges.any(Cells.bit(notice.cell())),
        notice.position(),
        cited ? clock : Math.min(clock, notice.until().clock() + Limits.LOOKUP_AGE_MICROS),
        new Sweep.Window(from, notice.row(), cited, notice.position(), notice.until()));
  }

  /**
   * A notice goes to all who have ever read its row, whenever that was. It is kept only if a read
   * here depends on it, or yet might. A redraft that comes to need a forgotten one has no recorded
   * value either, and asks.
   *
   * @param lookedUp whether a job found a handler that looked it up, among the committed actions
   * @param cited likewise for receipts
   */
  void receive(int from, Message.Notice notice, boolean lookedUp, boolean cited, long through) {
    var said =
        new RemoteValues.Assignment(
            from,
            notice.row(),
            notice.cell(),
            notice.position().successor(),
            notice.until(),
            notice.value());
    // Only a draft that has been told something of the cell can be missing from the index.
    boolean mentioned = remote.mentions(said);
    boolean read = sweep(from, notice, false, lookedUp || mentioned, through);
    read |= sweep(from, notice, true, cited, through);
    if (read) {
      remoteCellCache.assign(said);
    } else if (!giveUp(said) && !said.last().isBefore(said.first())) {
      unread.add(remoteCellCache.assign(said));
    }
  }

  private boolean giveUp(RemoteValues.Assignment said) {
    return parts.coverage().giveUp(said.partition(), said.row(), said.last());
  }

  private boolean sweep(
      int from, Message.Notice notice, boolean cited, boolean found, long through) {
    Sweep sweep = readers(from, notice, cited, parts.clock().read());
    boolean any = found || sweep.findsAny(parts.history(), Position.after(through));
    if (any) {
      sweeps.add(sweep);
    }
    return any;
  }

  void receive(int from, Message.Ask ask) {
    RowRef row = ask.row();
    if (row.table() == RowRef.ANSWERS) {
      parts.readers().addToTable(row.table(), from);
      Revised action = drafts.drafted(Position.parse(row.key()));
      queue.used().add(new Uses().action(Uses.Way.READ, Position.parse(row.key())));
      Cells values = action == null ? Cells.EMPTY : action.answerCells();
      messenger.send(
          from,
          new Message.Answer(ask.position(), row, ask.cells(), ask.point(), ask.point(), values));
    } else {
      parts.readers().add(row, ask.answered(parts.schema()), from);
      parts.erased().readAgain(row, ask.point(), parts.clock().read());
      queue.used().add(new Uses().cells(Uses.Way.READ, row, ask.answered(parts.schema())));
      queue.add(
          RowRef.partitionKey(row.key()), ask.position(), Visit.of(new Visit.Asked(from, ask)));
    }
  }

  void receive(int from, Message.Answer answer) {
    for (long rest = answer.cells(); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      remoteCellCache.assign(
          new RemoteValues.Assignment(
              from, answer.row(), cell, answer.point(), answer.until(), answer.values().get(cell)));
    }
    sweeps.add(Sweep.at(answer.position()));
  }

  /** A live action has read some cells that their source says are under repair. */
  void doubt(Reads.Remote read) {
    for (long rest = read.mask(); rest != 0; rest &= rest - 1) {
      Position point = read.point();
      remoteCellCache.assign(
          new RemoteValues.Assignment(
              read.partition(), read.row(), Cells.first(rest), point, point, null));
    }
  }

  /** The cells of a read that are not known to be as it saw them. */
  long contradicted(Reads.Remote read) {
    long cells = 0;
    for (long rest = read.mask(); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      if (!read.values().get(cell).equals(remoteCellCache.of(read, cell))) {
        cells |= Cells.bit(cell);
      }
    }
    return cells;
  }

  /** A counter's notice says only that it may differ. */
  boolean isKnown(Reads.Remote read, int cell) {
    return remoteCellCache.of(read, cell) != null;
  }

  boolean contradict(Reads.Remote read) {
    return contradicted(read) != 0;
  }

  /** Call it before each seal. */
  void flush() {
    for (int left = FORGOTTEN_PER_DRAIN; left > 0 && !unread.isEmpty(); left--) {
      RemoteValues.Assignment said = unread.getFirst().assignment();
      if (parts.coverage().isRecent(said.last().clock())) {
        break;
      }
      RemoteCell old = unread.removeFirst();
      if (remote.forgetIfUnread(old, () -> giveUp(said))) {
        remoteCellCache.release(old);
      }
    }
    remoteCellCache.flush();
  }
}
