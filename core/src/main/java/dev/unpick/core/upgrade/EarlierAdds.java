package dev.unpick.core.upgrade;

import dev.unpick.core.history.Add;
import dev.unpick.core.history.Fix;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Finding.TakenBack;
import dev.unpick.core.state.Growth;
import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Format 1 did not index actions by the amounts that they added. When an epoch takes back an add of
 * that time, this indexes the counter's later adds, and only then passes the finding on. So pairing
 * never sees a debt without the actions that could pay it.
 *
 * <p>A counter is walked backwards from the upgrade, once in an epoch however many debts it has.
 */
public final class EarlierAdds {
  private static final long CANCELLED = 1;
  private static final long RESTORED = 2;

  private final Staging staging;
  private final History history;
  private final Consumer<TakenBack> pairing;
  private final long lastClock;

  /** Only the last finding at a position counts. Its adds are those of the published run. */
  private final Timelines<Boolean, Boolean> waiting;

  private final Shelf<Counter, Position> indexedFrom;

  private record Counter(RowRef row, int cell) {
    Counter(Add add) {
      this(add.row(), add.cell());
    }

    byte[] key() {
      return new Encoder().row(row).number(cell).toBytes();
    }
  }

  public EarlierAdds(Parts parts, int space, Consumer<TakenBack> pairing) {
    staging = parts.staging();
    history = parts.history();
    this.pairing = pairing;
    lastClock = Upgrade.lastClock(parts);
    waiting = new Timelines<>(staging, space, '<', Encoder::flag, Timelines.NO_VALUE);
    indexedFrom = staging.shelf(space, '>', Counter::key, Codec.POSITION);
  }

  /** Passes a finding on: at once if it is from after the upgrade. */
  public void take(TakenBack found) {
    if (found.position().clock() > lastClock) {
      pairing.accept(found);
    } else {
      waiting.put(true, found.position(), found.cancelled() ? CANCELLED : RESTORED, true);
    }
  }

  /** The first finding that has not been passed on, or the end. */
  public Position lowMark() {
    var first = lastClock == 0 ? null : waiting.next(true, Position.START, Cells.ALL);
    return first == null ? Position.END : first.position();
  }

  /** Reads up to a number of actions, and says if anything was waiting. */
  public boolean work(int limit) {
    if (lowMark().equals(Position.END)) {
      return false;
    }
    var quota = new Quota(limit, Growth.LIMIT);
    for (Position at = lowMark(); !quota.isSpent() && !at.equals(Position.END); at = lowMark()) {
      Revised stored = history.get(at);
      List<Add> adds = stored == null ? List.of() : Add.withInserts(stored.current());
      for (Add add : adds) {
        if (!indexAfter(at, new Counter(add), quota)) {
          return true;
        }
      }
      boolean cancelled = Objects.requireNonNull(waiting.get(true, at)).mask() == CANCELLED;
      waiting.remove(true, at);
      pairing.accept(new TakenBack(at, adds, cancelled));
      quota.spend(0);
    }
    return true;
  }

  /** Returns false if the quota ran out first. */
  private boolean indexAfter(Position debt, Counter counter, Quota quota) {
    Position from =
        Objects.requireNonNullElse(indexedFrom.get(counter), Position.before(lastClock + 1));
    while (debt.isBefore(from) && !quota.isSpent()) {
      long held = staging.heldBytes();
      Position earlier =
          history.previous(Terms.row(counter.row), Terms.adds(Cells.bit(counter.cell)), from);
      from = Objects.requireNonNullElse(earlier, Position.START);
      index(counter, from);
      indexedFrom.put(counter, from);
      quota.spend(staging.heldBytes() - held);
    }
    return !debt.isBefore(from);
  }

  private void index(Counter counter, Position position) {
    Action action = history.live(position);
    if (action != null) {
      for (Fix fix : Fix.of(action)) {
        if (counter.equals(new Counter(fix.add()))) {
          history.index(position, new long[] {fix.term(), fix.way().mask()});
        }
      }
    }
  }
}
