package dev.unpick.core.repair;

import dev.unpick.core.history.Terms;
import dev.unpick.core.link.Frame;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** How the reads of a live action stand against one epoch. */
final class Taint {
  private final Desk desk;
  private final HandFixes handFixes;
  private final boolean paired;

  /** The reads whose sources said that they are under repair, narrowed to those cells. */
  private final List<Reads.Remote> doubted = new ArrayList<>(0);

  private boolean wrong;
  private boolean awaited;
  private boolean besieged;
  private boolean staleReceipt;

  /** The function gives what the source of each remote read said against it. */
  Taint(
      Desk desk,
      Reads reads,
      HandFixes handFixes,
      List<Reads.Local> implied,
      Function<Reads.Remote, List<Frame.Suspicion>> told) {
    this.desk = desk;
    this.handFixes = handFixes;
    paired = !implied.isEmpty();
    implied.forEach(read -> inspect(read.row(), read.mask()));
    for (Reads.Local read : reads.rows()) {
      inspect(read.row(), read.mask());
    }
    for (Reads.Guard guard : reads.guards()) {
      inspect(guard.row(), Cells.bit(guard.cell()));
    }
    for (Reads.Scan scan : reads.scans()) {
      inspect(Terms.range(scan.table(), scan.from()), Cells.EXISTENCE);
    }
    for (Reads.Remote read : reads.remotes()) {
      for (Frame.Suspicion suspicion : told.apply(read)) {
        heed(suspicion, read);
      }
      inspect(read);
    }
  }

  /** It saw a value that the draft has otherwise, so it must join the queue. */
  boolean isWrong() {
    return wrong;
  }

  /** Whether the epoch must hear that it was committed. */
  boolean joins() {
    return wrong || paired;
  }

  /** It read a cell that queued actions still have to reread. */
  boolean isAwaited() {
    return awaited;
  }

  /** It read a cell under siege. That stops only requests: the repair may need a call to run. */
  boolean isBesieged() {
    return besieged;
  }

  /** A change that is final has overtaken one of its receipts. */
  boolean hasStaleReceipt() {
    return staleReceipt;
  }

  private void inspect(RowRef row, long cells) {
    wrong = wrong || desk.drafts().wrongCells(row, cells, Position.END) != 0;
    awaited |= (desk.queue().awaitedCells(row) & cells) != 0;
    besieged |= desk.fencing().besiegedCells(row, cells) != 0;
  }

  private void inspect(Reads.Remote read) {
    for (long rest = read.mask(); rest != 0; rest &= rest - 1) {
      var cell = new Cell(read.row(), Cells.first(rest));
      Value seen = read.values().get(cell.number());
      if (!seen.equals(desk.remote().at(read.partition(), cell, read.point(), seen))) {
        wrong = true;
        staleReceipt |=
            read.cited()
                && desk.remote()
                    .isFinal(read.partition(), cell, read.point(), desk.frontier().get());
      }
    }
  }

  private void heed(Frame.Suspicion suspicion, Reads.Remote read) {
    if (suspicion.epoch() == desk.epoch()) {
      boolean named = (suspicion.awaited() & read.mask()) != 0;
      besieged |= named && desk.fencing().isSiege();
      awaited |= named && !desk.fencing().isSiege();
      if ((suspicion.wrong() & read.mask()) != 0) {
        wrong = true;
        doubted.add(read.with(suspicion.wrong() & read.mask(), read.values()));
      }
    }
  }

  /** Takes the action into the epoch, now that it has been committed at a position. */
  void join(Position position) {
    if (!wrong) {
      handFixes.pair(Objects.requireNonNull(desk.parts().history().get(position)).action());
      return;
    }
    for (Reads.Remote read : doubted) {
      for (long rest = read.mask(); rest != 0; rest &= rest - 1) {
        desk.remote()
            .assign(
                read.partition(),
                new Cell(read.row(), Cells.first(rest)),
                read.point(),
                read.point(),
                null);
      }
    }
    desk.queue().add(position, Visit.PLAIN);
  }
}
