package dev.unpick.core.recovery;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.Command;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.Map;

/**
 * The calls that were on their way here when this partition was resumed. They may have run in the
 * history that it has lost, though no acknowledgement shows that.
 */
public final class CallsInDoubt {
  /** A caller that ran on for this long would have saved the acknowledgement of an earlier call. */
  private static final long UNACKNOWLEDGED_MICROS = 2_000_000;

  /** Allows for a sender's clock that is ahead. Too much only leads to a needless question. */
  private static final long CLOCKS_APART_MICROS = 60_000_000;

  private final Parts parts;

  /** This partition's clock at its last resume, or 0. */
  private final Register<Long> resumedAt;

  private final Register<Long> lastWaiting;

  /**
   * By source, the clock value of the first caller whose packet has come since, and that resume.
   */
  private final StateTable<Integer, First> firsts;

  /** By source, its clock at its own last resume. Each of its packets says so again. */
  private final Map<Integer, Long> callersResumedAt = new HashMap<>();

  private record First(long resumedAt, long clock) {}

  public CallsInDoubt(Parts parts) {
    this.parts = parts;
    resumedAt = parts.staging().register(Spaces.INBOX, Tables.Inbox.RESUMED_AT, Codec.NUMBER, 0L);
    lastWaiting =
        parts.staging().register(Spaces.INBOX, Tables.Inbox.LAST_WAITING, Codec.NUMBER, 0L);
    firsts =
        parts
            .staging()
            .table(
                Spaces.INBOX,
                Tables.Inbox.FIRST_CALLS,
                source -> Keys.of(source.longValue()),
                new Codec<>(
                    (out, it) -> out.number(it.resumedAt).number(it.clock),
                    in -> new First(in.number(), in.number())));
  }

  public void resumed(long now) {
    resumedAt.set(Math.max(now, parts.clock().read()));
    lastWaiting.set(parts.waiting().lastNumber());
  }

  public void callerResumed(int source, long clock) {
    callersResumedAt.put(source, clock);
  }

  /** A caller that has gone back too may have lost the acknowledgements of any backlog. */
  public void markCalls() {
    if (resumedAt.get() != 0) {
      parts
          .post()
          .precede(
              frame -> frame instanceof Frame.Packet packet && packet.epoch() == 0,
              () -> new Frame.Resumed(resumedAt.get()));
    }
  }

  /** Whether a waiting call was already waiting then. */
  public boolean wasWaiting(long number) {
    return number <= lastWaiting.get();
  }

  /** Whether a call was made before then. */
  public boolean isEarlier(Delivery call) {
    return call.cause().clock() <= resumedAt.get();
  }

  /** Whether a request may be the repeat of one that came before then. */
  public boolean mayHaveCome(Command.Write write, long now) {
    Command.Posting posting = write instanceof Command.Invoke invoke ? invoke.posting() : null;
    if (posting == null) {
      return parts.loss().mayHaveUsed(write.idempotencyKey(), now);
    }
    return posting.inDoubtSinceMicros() != 0
        && resumedAt.get() != 0
        && posting.inDoubtSinceMicros() <= resumedAt.get() + CLOCKS_APART_MICROS;
  }

  /** Whether a call that has come in a packet may have come before. */
  public boolean mayHaveCome(Delivery call) {
    if (!isEarlier(call) || !(call.origin() instanceof Origin.Called origin)) {
      return false;
    }
    if (origin.parent().clock() <= callersResumedAt.getOrDefault(origin.source(), 0L)) {
      return true;
    }
    First first = firsts.get(origin.source());
    if (first == null || first.resumedAt != resumedAt.get()) {
      first = new First(resumedAt.get(), origin.parent().clock());
      firsts.put(origin.source(), first);
    }
    return origin.parent().clock() - first.clock <= UNACKNOWLEDGED_MICROS;
  }
}
