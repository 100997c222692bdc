package dev.unpick.core.recovery;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Reruns;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/** The caller's side of {@link CallRecovery}: what its history says that it has sent. */
public final class SentCalls {
  private final Parts parts;

  /** What is behind it may be gone, or lack its revisions. A callee may know an older one. */
  private final LongSupplier horizon;

  public SentCalls(Parts parts, LongSupplier horizon) {
    this.parts = parts;
    this.horizon = horizon;
  }

  /** Answers with the next page of the calls that a partition had acknowledged. */
  public void serve(int callee, Frame.MissingCalls missing) {
    if (!parts.calls().isAbandonmentCommitted()) {
      return; // The callee asks again.
    }
    Delivery next = parts.calls().firstUnacknowledged(callee);
    var quota = Quota.page(CallRecovery.PAGE_RECORDS);
    var found = new ArrayList<Delivery>();
    long reached = Math.max(missing.afterClock(), horizon.getAsLong());
    for (byte[] record : parts.staging().store().records(reached, quota)) {
      Action action = HistoryCodec.ACTION.decode(record);
      reached = action.position().clock();
      for (Call call : action.run().calls()) {
        if (parts.catalog().targetOf(call) == callee
            && (next == null || precedes(action.position(), call, next))) {
          found.add(
              deliveryOf(parts, action, asItStands(action.position(), call))
                  .againIf(
                      Reruns.include(parts, action.position()) || parts.tail().isInDoubt(reached)));
        }
      }
    }
    boolean complete = !quota.isSpent() || (next != null && reached >= next.cause().clock());
    long packets = complete ? parts.calls().acknowledgedBy(callee) : 0;
    parts.post().send(callee, new Frame.FoundCalls(missing.afterClock(), reached, found, packets));
  }

  public static Delivery deliveryOf(Parts parts, Action parent, Call call) {
    var origin =
        new Origin.Called(
            parts.id(),
            parent.position(),
            call.name(),
            call.index(),
            0,
            parts.catalog().targetOf(call),
            null,
            parent.isPosted());
    return new Delivery(origin, call.key(), call.handler(), call.input(), parent.rootEra());
  }

  private static boolean precedes(Position parent, Call call, Delivery next) {
    return !((Origin.Called) next.origin()).isSentBy(parent, call.index());
  }

  public void serve(int callee, Frame.Callers callers) {
    List<Position> lost =
        callers.callers().stream()
            .filter(at -> at.clock() > horizon.getAsLong() && parts.history().live(at) == null)
            .toList();
    parts.post().send(callee, new Frame.LostCallers(callers.page(), lost));
  }

  /** A call that was sent live, as repairs have left it. One that they withdrew has no input. */
  private Call asItStands(Position parent, Call sent) {
    return Objects.requireNonNull(parts.history().get(parent)).current().calls().stream()
        .filter(call -> call.wasSentLive() && call.index() == sent.index())
        .findFirst()
        .orElse(sent.withInput(""));
  }
}
