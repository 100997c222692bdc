package dev.unpick.core.live;

import dev.unpick.core.exec.Program;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.Cells;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Deletes the rows of erased keys, by actions of its own. A large key takes several. */
public final class Eraser {
  private static final Origin ORIGIN = new Origin.Request(Action.ERASE, List.of(), "", 0);
  private static final int ROWS_PER_BATCH = 1024;
  private static final int NAMES_AT_ONCE = 64;
  private static final long IDLE_MICROS = TimeUnit.HOURS.toMicros(1);

  private final Parts parts;
  private final ErasedKeys erased;
  private final Repairs repairs;
  private final Lookups lookups;
  private final Runner runner;
  private final Outbox outbox;

  /** It goes round the queue, since a repair may hold some keys for long. */
  private @Nullable String reached;

  private boolean isResting;
  private long lookedAt;

  /** Whether the outbox is due a pass over what it keeps for ever, and how far that has got. */
  private boolean isPassDue = true;

  private byte @Nullable [] passingFrom;

  public Eraser(Parts parts, Repairs repairs, Lookups lookups, Runner runner, Outbox outbox) {
    this.outbox = outbox;
    this.parts = parts;
    this.repairs = repairs;
    this.lookups = lookups;
    this.runner = runner;
    erased = parts.erased();
  }

  /** Call it once for each batch. */
  public void work(long now) {
    if (!erased.any() || isResting) {
      return;
    }
    for (Quota room = Quota.page(ROWS_PER_BATCH); !room.isSpent(); ) {
      List<String> names = erased.queued(reached, NAMES_AT_ONCE);
      isResting = names.isEmpty() && reached != null;
      if (names.isEmpty()) {
        reached = null;
        return;
      }
      for (int at = 0; at < names.size() && !room.isSpent(); at++) {
        reached = erase(names.get(at), room, now) ? names.get(at) : reached;
      }
    }
  }

  /** Returns false if it has only run out of room. */
  private boolean erase(String name, Quota room, long now) {
    if (erased.dropIfServed(name)) {
      repairs.erased(name);
      return true;
    }
    boolean isAttached = Attached.is(parts.service().service());
    var rows = new ArrayList<RowRef>();
    boolean isLast = true;
    if (isAttached) {
      if (!erased.hasHeir(name)) {
        CellTable.Page.parse(name).all().filter(this::isStored).forEach(rows::add);
      }
    } else {
      isLast = parts.rows().under(name, room, rows::add);
    }
    room.spend(name.length());
    String input = isLast && !isAttached ? Action.WHOLE_KEY : "{}";
    var task =
        new Runner.Task(
            ORIGIN,
            RowRef.partitionKey(name),
            Action.ERASE,
            1,
            input,
            new Program.Erase(rows),
            List.of());
    if (runner.run(task, lookups.new Reader(_ -> {}), now) instanceof Runner.Committed(var done)) {
      isPassDue = true;
      passingFrom = null;
      erased.erased(name, done, isLast, repairs.isOpen());
      if (isLast) {
        repairs.erased(name);
      }
      return isLast;
    }
    return true;
  }

  private boolean isStored(RowRef row) {
    return !parts.rows().get(row).equals(Cells.EMPTY);
  }

  /** Nothing is left of the history before a clock value. */
  public void tick(long sweptBefore, long now) {
    isResting = false;
    if (erased.any() && now - parts.clock().read() > IDLE_MICROS) {
      parts.clock().tick(now); // Otherwise an idle cluster's history would not expire.
    }
    if (!erased.any()) {
      return;
    }
    long goneBefore = Math.min(sweptBefore, parts.staging().store().oldestOnDisk());
    if (isPassDue) {
      passingFrom = outbox.views().forgetErased(passingFrom);
      isPassDue = passingFrom != null;
    } else if (goneBefore != lookedAt && !erased.clear(goneBefore, now)) {
      lookedAt = goneBefore;
    }
  }
}
