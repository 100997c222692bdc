package dev.unpick.core.partition;

import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Objects;

/**
 * Format 1 neither listed nor indexed the calls that failed. One pass over its history lists them
 * for a decision, while the partition serves.
 */
public final class EarlierFailures {
  private static final int RECORDS_PER_TICK = 256;

  private final Parts parts;
  private final long lastClock;
  private final Register<Long> readThrough;
  private boolean knowsHorizon;

  public EarlierFailures(Parts parts) {
    this.parts = parts;
    lastClock = lastClock(parts);
    readThrough =
        parts.staging().register(Spaces.META, Tables.Meta.EARLIER_FAILURES_READ, Codec.NUMBER, 0L);
  }

  /**
   * What an operator is asked about an action. A call that found no handler under format 1 was
   * given up for good, and somebody may have made up for it. So it never runs by itself.
   */
  public static Revision question(Revised stored, Parts parts) {
    Revision standing = stored.standing();
    if (standing.repair() != 0
        || !standing.awaitsCode()
        || stored.action().position().clock() > lastClock(parts)) {
      return standing;
    }
    Doubt doubt = Objects.requireNonNull(standing.doubt());
    return standing.withDoubt(
        new Doubt(Doubt.Cause.CALL_FAILED, doubt.subject(), doubt.detail(), doubt.seen(), false));
  }

  /** History must not expire from here on, or a call could be listed whose record is gone. */
  public Position pin() {
    return isDone() ? Position.END : Position.before(readThrough.get() + 1);
  }

  /** The stored horizon may be behind the coordinator's, so the pass waits for a directive. */
  public void directed() {
    knowsHorizon = true;
  }

  public void tick(long horizon) {
    if (isDone() || !knowsHorizon) {
      return;
    }
    long after = Math.max(readThrough.get(), horizon - 1);
    List<byte[]> records = parts.staging().store().records(after, Quota.page(RECORDS_PER_TICK));
    for (byte[] record : records) {
      Action action = HistoryCodec.ACTION.decode(record);
      after = action.position().clock();
      if (after <= lastClock) {
        list(action);
      }
    }
    readThrough.set(records.isEmpty() ? lastClock : after);
  }

  private boolean isDone() {
    return readThrough.get() >= lastClock;
  }

  /** A call that was rejected at first may have failed in a replay. */
  private void list(Action action) {
    if (!(action.origin() instanceof Origin.Request) && !action.run().isDone()) {
      Revised stored = Objects.requireNonNull(parts.history().get(action.position()));
      if (stored.standing().awaitsDecision()) {
        parts.listings().askLive(action.position());
      }
    }
  }

  /** No action of format 1 has a later clock value. It is 0 in a store that never had any. */
  private static long lastClock(Parts parts) {
    return parts.code().releases().numberedThrough();
  }
}
