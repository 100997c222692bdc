package dev.unpick.core.history;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the tombstones, the rows' readers and counter marks, and the replays' serial numbers and
 * index entries, that only expired history needed. None is keyed by time, and an index by time
 * would cost every delete and every replay another write. So a slow pass goes over them, a few
 * times in each period of retention.
 */
public final class Sweeper {
  private static final int PASSES_PER_RETENTION = 8;
  private static final int STEPS_PER_TICK = 16;

  private final History history;
  private final Rows rows;
  private final List<Swept> tables;
  private final long strideMicros;

  /** The expiry that the last whole pass covered. A new leader starts a pass afresh. */
  private final Register<Long> swept;

  private @Nullable Pass pass;

  /** A table that is kept elsewhere. */
  public interface Swept {
    /** Looks at a number of entries. Returns where to go on from, or null at the end. */
    byte @Nullable [] sweep(byte[] from, int limit, long expiredBefore);
  }

  private static final class Pass {
    final Position before;
    @Nullable RowRef lastTombstone;
    boolean tombstonesDone;
    int table;
    byte[] next = {};
    long nextTerm;

    Pass(long clock) {
      before = Position.before(clock);
    }
  }

  public Sweeper(
      Staging staging,
      History history,
      Rows rows,
      Serials serials,
      CounterMarks counters,
      Swept readers,
      Duration retention) {
    tables = List.of(serials::sweep, counters::sweep, readers);
    this.history = history;
    this.rows = rows;
    strideMicros = TimeUnit.MICROSECONDS.convert(retention) / PASSES_PER_RETENTION;
    swept = staging.register(Spaces.META, Tables.Meta.SWEPT, Codec.NUMBER, 0L);
  }

  /** Takes a few steps, if a pass is due. Nothing reads history before the clock value again. */
  public void tick(long expiredBefore) {
    if (pass == null && expiredBefore - swept.get() > strideMicros) {
      pass = new Pass(expiredBefore);
    }
    if (pass == null) {
      return;
    }
    if (!pass.tombstonesDone) {
      pass.tombstonesDone = sweepTombstones(pass);
    } else if (pass.table < tables.size()) {
      byte[] next = tables.get(pass.table).sweep(pass.next, STEPS_PER_TICK, pass.before.clock());
      pass.table += next == null ? 1 : 0;
      pass.next = next == null ? new byte[0] : next;
    } else if (sweepPostings(pass)) {
      swept.set(pass.before.clock());
      pass = null;
    }
  }

  /** Nothing that it sweeps is left from before this clock value. */
  public long swept() {
    return swept.get();
  }

  /** A key that nothing has written since the expiry has been the same in all that is left. */
  private boolean sweepTombstones(Pass current) {
    List<RowRef> tombstones = rows.tombstones(current.lastTombstone, STEPS_PER_TICK);
    for (RowRef tombstone : tombstones) {
      if (history.ceiling(Terms.row(tombstone), Terms.writes(Cells.ALL), current.before) == null) {
        rows.forget(tombstone);
      }
      current.lastTombstone = tombstone;
    }
    return tombstones.size() < STEPS_PER_TICK;
  }

  private boolean sweepPostings(Pass current) {
    for (int step = 0; step < STEPS_PER_TICK; step++) {
      Long term = history.replayedTermFrom(current.nextTerm);
      if (term == null) {
        return true;
      }
      boolean more = history.expireFirstReplay(term, current.before);
      current.nextTerm = more ? term : term + 1;
      if (!more && current.nextTerm == 0) {
        return true;
      }
    }
    return false;
  }
}
