package dev.unpick.core.live;

import dev.unpick.core.exec.Edits;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Coverage;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.core.state.Backlog;
import dev.unpick.core.state.QuotaMeter;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.model.JsonValues;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.sdk.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves reads of this partition's rows, to clients and to other partitions. */
public final class Reading {
  /**
   * How much text of a row a look-up gets without asking, beside as much again as it has asked for.
   * So reading all of a wide row takes a few round trips.
   */
  private static final int UNASKED_CHARS = 4096;

  private static final long PEEKED_MICROS = 200_000;

  private record FetchId(int reader, long id) {}

  private record Selection(int number, Table table, long mask) {}

  private final Backlog fetches;
  private final LongWalks walks;
  private final QuotaMeter gets = new QuotaMeter();
  private final QuotaMeter previews = new QuotaMeter();
  private final Parts parts;
  private final Repairs repairs;
  private long peekedUntil;

  public Reading(Parts parts, Repairs repairs) {
    this.parts = parts;
    this.repairs = repairs;
    fetches = new Backlog(parts.staging());
    walks = new LongWalks(parts.history(), parts.schema(), parts.settings(), repairs);
  }

  /** Throws an {@link IllegalArgumentException} that names what is wrong with the command. */
  public Reply get(Command.Get get, long now) {
    if (gets.isFull()) {
      return Reply.refuse(Problem.OVERLOADED, "Too much is being read from this partition at once");
    }
    Selection selected;
    try {
      selected = parts.deployments().inActive(release -> select(release, get));
    } catch (Refusal e) {
      return e.refusal();
    }
    var row = new RowRef(selected.number, parts.requireOwn(Limits.checkRowKey(get.key())));
    if (parts.erased().isQueued(row.key())) {
      return Reply.refuse(Problem.UNAVAILABLE, "Its key is being erased. Try again");
    }
    Table table = selected.table;
    long mask = selected.mask;
    Cells cells = parts.rows().get(row);
    mask = cells.exists() ? mask : Cells.EXISTENCE;
    long clock = parts.clock().advance(now);
    parts.clock().secure(now); // The receipt's batch must keep later writes above it.
    boolean suspect = isSuspect(row, mask, Position.after(clock));
    var receipt =
        new Receipt(
            parts.id(),
            row,
            clock,
            mask,
            cells.only(mask),
            repairs.standing().lastDone(),
            suspect,
            parts.coverage().leaderOf(parts.id()),
            parts.staging().coveringBatch());
    gets.add(receipt.values().chars());
    return new Reply.Read(cells.exists() ? JsonValues.fields(table, cells, mask) : null, receipt);
  }

  private Selection select(Catalog release, Command.Get get) {
    Deployment service = release.ofPartition(parts.id());
    int number = service.tableNumberOrThrow(get.table());
    Table table = service.table(number);
    long mask = get.fields().isEmpty() ? Cells.below(table.fields().size() + 1) : Cells.EXISTENCE;
    for (String field : get.fields()) {
      mask |= Cells.bit(Edits.fieldOrThrow(table, field).number());
    }
    return new Selection(number, table, mask);
  }

  /** A fetch for which there is no room is dropped, and its sender asks again. */
  public void serve(int reader, Frame.Fetch fetch, long now) {
    var _ = fetches.offer(new FetchId(reader, fetch.id()), at -> answer(reader, fetch, at), now);
  }

  /** Shows a small row at once, committed or not. Its reader relies on none of it. */
  public void serve(int reader, Frame.Peek peek, long now) {
    peekedUntil = now + PEEKED_MICROS;
    if (!previews.isFull() && parts.schema().has(peek.row().table())) {
      Cells values = parts.rows().get(peek.row());
      previews.add(values.chars());
      if (values.chars() <= UNASKED_CHARS) {
        parts.post().hint(reader, new Frame.Preview(peek.id(), peek.row(), values));
      }
    }
  }

  /** One slice of checking old receipts. Returns whether there is more to do. */
  public boolean work() {
    return walks.work();
  }

  /** Whether a preview was asked for lately, so that more may well be. */
  public boolean isPeekedAt() {
    return peekedUntil != 0;
  }

  /** Call it before a drain is taken. */
  public void drain(long now) {
    peekedUntil = now < peekedUntil ? peekedUntil : 0;
    previews.drained();
    fetches.drain(now);
    gets.drained();
  }

  private long answer(int reader, Frame.Fetch fetch, long now) {
    RowRef row = fetch.row();
    if (row.table() != RowRef.ANSWERS && !parts.schema().has(row.table())) {
      return 0; // The reader runs a newer release. It asks again until this partition does too.
    }
    long clock = parts.clock().advance(Math.max(now, fetch.clock()));
    if (fetch.readClock() == 0) {
      parts.readers().add(row, fetch.watched(), reader);
    } else {
      parts.readers().addToTable(row.table(), reader);
      if (Coverage.includesAnswers(parts.id(), reader)) {
        parts.readers().addToTable(RowRef.ANSWERS, reader);
      }
    }
    Position point = Position.after(fetch.readClock() == 0 ? clock : fetch.readClock());
    Cells values;
    long withheld = 0;
    if (fetch.readClock() == 0) {
      values = parts.rows().get(row);
      withheld = largeCells(values, ~fetch.mask());
    } else {
      values = valuesAt(row, fetch.mask(), point);
      if (values == null) {
        return 0; // The reader asks again.
      }
    }
    values = values.only(~withheld);
    long covered = fetch.readClock() == 0 ? Cells.ALL : fetch.mask();
    List<Frame.Suspicion> suspicions = repairs.suspicions(row, covered, point);
    if (!repairs.warned(
        reader, row, suspicions, fetch.readClock() == 0 ? fetch.watched() : fetch.mask())) {
      return 0; // The cells are about to switch, and the reader asks again.
    }
    parts.post().send(reader, new Frame.Fetched(fetch.id(), clock, values, withheld, suspicions));
    return values.chars();
  }

  /** Refuses a receipt of this partition that a repair has changed, or would change. */
  public Reply check(Receipt receipt) {
    RowRef row = receipt.row();
    Position point = Position.after(receipt.clock());
    boolean known = row.table() == RowRef.ANSWERS || parts.schema().has(row.table());
    Cells values = known ? valuesAt(row, receipt.mask(), point) : null;
    if (values == null) {
      return Reply.refuse(Problem.UNAVAILABLE, "An earlier read is still being checked");
    }
    return values.only(receipt.mask()).equals(receipt.values())
            && !isSuspect(row, receipt.mask(), point)
        ? new Reply.Accepted()
        : Reply.refuse(Problem.STALE_RECEIPT, "A repair has changed what it read")
            .withReceipt(renewed(receipt, values));
  }

  /** Null unless it is a bundle's, whose sound reads would be lost if it were simply dropped. */
  private @Nullable String renewed(Receipt stale, Cells values) {
    RowRef row = stale.row();
    Revised answered =
        row.table() == RowRef.ANSWERS ? parts.history().get(Position.parse(row.key())) : null;
    if (answered == null || !answered.action().handler().equals(Action.CITE)) {
      return null;
    }
    long repaired = repairs.standing().lastDone();
    return Json.write(
        new Receipt(parts.id(), row, stale.clock(), stale.mask(), values, repaired, true));
  }

  private boolean isSuspect(RowRef row, long mask, Position point) {
    return repairs.suspicions(row, mask, point).stream()
        .anyMatch(suspicion -> suspicion.wrong() != 0);
  }

  /** Null until a long walk has found them. */
  private @Nullable Cells valuesAt(RowRef row, long mask, Position point) {
    if (row.table() != RowRef.ANSWERS) {
      return walks.at(row, mask, point);
    }
    Revised action = parts.history().get(Position.parse(row.key()));
    return action == null ? Cells.EMPTY : action.answerCells();
  }

  private static long largeCells(Cells values, long unasked) {
    long large = 0;
    long room = UNASKED_CHARS + values.only(~unasked).chars();
    for (int cell = 1; cell < values.width(); cell++) {
      long chars = Cells.has(unasked, cell) ? values.get(cell).chars() : 0;
      if (chars > room) {
        large |= Cells.bit(cell);
      } else {
        room -= chars;
      }
    }
    return large;
  }
}
