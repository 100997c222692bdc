package dev.unpick.core.repair;

import dev.unpick.core.history.Terms;
import dev.unpick.core.link.Frame;
import dev.unpick.core.replay.FinalRows;
import dev.unpick.core.replay.Visit;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How a live action stands against one epoch. */
final class Taint {
  private final OpenKeys keys;
  private final Fence fence;
  private final Notices notices;

  /** The reads whose sources said that they are under repair, narrowed to those cells. */
  private final List<Reads.Remote> doubted = new ArrayList<>(0);

  private final List<Reads.Remote> misreadElsewhere = new ArrayList<>(0);

  /** The wrong rows that it met, of a key that can switch them at once. */
  private @Nullable Set<RowRef> switchable;

  private @Nullable OpenKey key;
  private boolean misreadHere;
  private boolean circulating;
  private boolean staleReceipt;
  private boolean sealedAtSource;

  /** The function gives what the source of each remote read said against it. */
  Taint(
      OpenKeys keys,
      Fence fence,
      Notices notices,
      long epoch,
      Position frontier,
      Run run,
      Function<Reads.Remote, List<Frame.Suspicion>> told) {
    this.keys = keys;
    this.fence = fence;
    this.notices = notices;
    Reads reads = run.reads();
    for (Reads.Local read : reads.rows()) {
      read(read.row(), read.mask());
    }
    for (Reads.Guard guard : reads.guards()) {
      read(guard.row(), Cells.bit(guard.cell()));
    }
    for (Reads.Scan scan : reads.scans()) {
      read(scan);
    }
    for (Write write : run.writes()) {
      touches(write.row(), write.setMask());
    }
    for (Reads.Remote read : reads.remotes()) {
      for (Frame.Suspicion suspicion : told.apply(read)) {
        if (suspicion.epoch() == epoch) {
          heed(suspicion, read);
        }
      }
      inspect(read, frontier);
    }
  }

  /**
   * Whether a run that failed may have done so because of a wrong value.
   *
   * @param failsAnyway whether it fails whatever the wrong cells of its own key hold
   */
  boolean mayHaveFailed(BooleanSupplier failsAnyway) {
    return !misreadElsewhere.isEmpty() || (misreadHere && !failsAnyway.getAsBoolean());
  }

  /** It is an erasure, which also deletes the rows that only its key's draft has. */
  void erases(String name) {
    OpenKey drafted = keys.find(name);
    key = drafted == null || drafted.status == null ? key : drafted;
  }

  /** Its own key, if it has met a wrong cell of that. */
  @Nullable OpenKey key() {
    return key;
  }

  /** It saw or replaced a value that the draft has otherwise, so it must join the queue. */
  boolean isWrong() {
    return !misreadElsewhere.isEmpty() || key != null;
  }

  /** Whether a replay could run otherwise. One that only has a changed citation keeps its run. */
  boolean hasMisread() {
    return misreadHere || misreadElsewhere.stream().anyMatch(it -> !it.cited());
  }

  /** Its look-ups and citations of wrong cells. */
  List<Reads.Remote> misreadElsewhere() {
    return misreadElsewhere;
  }

  /** It touches a cell that is about to be given its repaired value. */
  boolean meetsSwitch() {
    return key != null && key.progress.switching();
  }

  /** It has looked up or cited a cell whose source has yet to switch it in an outage. */
  boolean meetsSourcesSeal() {
    return sealedAtSource;
  }

  /** It would keep a key from switching once again. */
  boolean delaysSwitch() {
    return key != null && key.overdue;
  }

  /** It read a cell that the repair keeps changing. */
  boolean isCirculating() {
    return circulating;
  }

  /** A change that is final has overtaken one of its receipts. */
  boolean hasStaleReceipt() {
    return staleReceipt;
  }

  /** Has the wrong rows that it met switched, if that can be done at once. */
  boolean switchRows(Publisher publisher) {
    if (key == null || switchable == null) {
      return false;
    }
    publisher.switchEarly(key, switchable);
    return true;
  }

  private void read(Reads.Scan scan) {
    RowRef range = Terms.range(scan.table(), scan.from());
    OpenKeys.Marked mark = keys.mark(range);
    FinalRows rest = mark == null ? null : mark.key().finalRows;
    if (mark == null || rest == null) {
      read(range, Cells.EXISTENCE);
      return;
    }
    OpenKey switching = mark.key();
    List<RowRef> rows =
        rest.inTheWayOf(
            scan, switching.progress, row -> !keys.hasSwitchedEarly(switching, row), keys.store());
    if (rows == null) {
      key = switching;
    } else {
      rows.forEach(row -> touches(row, Cells.EXISTENCE));
    }
  }

  private void read(RowRef row, long cells) {
    misreadHere |= touches(row, cells);
    circulating |= fence.circulating(row, cells) != 0;
  }

  private boolean touches(RowRef row, long cells) {
    OpenKeys.Marked mark = keys.mark(row);
    if (mark == null || (mark.wrong() & cells) == 0) {
      return false;
    }
    key = mark.key();
    if (key.finalRows != null) {
      switchable = switchable == null ? new LinkedHashSet<>() : switchable;
      switchable.add(row);
    }
    return true;
  }

  private void inspect(Reads.Remote read, Position frontier) {
    for (long rest = notices.contradicted(read); rest != 0; rest &= rest - 1) {
      misreadElsewhere.add(read);
      staleReceipt |=
          read.cited()
              && notices.isKnown(read, Cells.first(rest))
              && notices
                  .remote()
                  .isFinal(read.partition(), read.row(), Cells.first(rest), read.point(), frontier);
    }
  }

  private void heed(Frame.Suspicion suspicion, Reads.Remote read) {
    circulating |= (suspicion.circulating() & read.mask()) != 0;
    if ((suspicion.wrong() & read.mask()) != 0) {
      misreadElsewhere.add(read);
      sealedAtSource |= suspicion.sealed();
      doubted.add(read.with(suspicion.wrong() & read.mask(), read.values()));
    }
  }

  /** Takes the action into the epoch, now that it has been committed. */
  void join(Action action, RepairQueue queue) {
    doubted.forEach(notices::doubt);
    queue.add(action.key(), action.position(), Visit.PLAIN);
  }
}
