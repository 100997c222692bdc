package dev.unpick.core.live;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import java.util.ArrayList;
import java.util.List;

/** The caller's side of {@link CallRecovery}: what its history says that it has sent. */
public final class SentCalls {
  private final Parts parts;

  public SentCalls(Parts parts) {
    this.parts = parts;
  }

  /** Answers with the next page of the calls that a partition had acknowledged. */
  public void serve(int callee, Frame.MissingCalls missing) {
    Delivery next = parts.calls().firstUnacknowledged(callee);
    var quota = Quota.page(CallRecovery.PAGE_RECORDS);
    var found = new ArrayList<Delivery>();
    long reached = missing.afterClock();
    for (byte[] record : parts.staging().store().records(reached, quota)) {
      Action action = HistoryCodec.ACTION.decode(record);
      reached = action.position().clock();
      for (Call call : action.run().calls()) {
        if (parts.catalog().targetOf(call) == callee
            && (next == null || precedes(action.position(), call, next))) {
          found.add(deliveryOf(parts, action.position(), call));
        }
      }
    }
    boolean complete = !quota.isSpent() || (next != null && reached >= next.cause().clock());
    long packets = complete ? parts.calls().acknowledgedBy(callee) : 0;
    parts.post().send(callee, new Frame.FoundCalls(missing.afterClock(), reached, found, packets));
  }

  static Delivery deliveryOf(Parts parts, Position parent, Call call) {
    var origin =
        new Origin.Called(
            parts.id(), parent, call.name(), call.index(), 0, parts.catalog().targetOf(call), null);
    return new Delivery(origin, call.key(), call.handler(), call.input());
  }

  private static boolean precedes(Position parent, Call call, Delivery next) {
    return next.origin() instanceof Origin.Called called
        ? !called.isSentBy(parent, call.index())
        : !next.cause().isBefore(parent);
  }

  /** Word for a callee that the actions after the last one up to a clock value are lost. */
  public Delivery lossAfter(long clock) {
    long last = 0;
    for (long bound = clock; last < bound; ) {
      long middle = last + (bound - last) / 2;
      List<byte[]> after = parts.staging().store().records(middle, Quota.page(1));
      long found = after.isEmpty() ? bound + 1 : clockOf(after.getFirst());
      if (found <= bound) {
        last = found;
      } else {
        bound = middle;
      }
    }
    return Delivery.lossAfter(Position.live(last, parts.id()));
  }

  private static long clockOf(byte[] record) {
    return HistoryCodec.header(record).position().clock();
  }
}
