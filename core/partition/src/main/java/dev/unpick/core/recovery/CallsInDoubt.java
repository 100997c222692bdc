package dev.unpick.core.recovery;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.model.api.Command;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;

/**
 * The calls that were on their way here when this partition was found to have lost history. They
 * may have run there. A missing acknowledgement proves nothing, since callers save those lazily.
 */
public final class CallsInDoubt {
  /** Allows for a sender's clock that is ahead. Too much only leads to a needless question. */
  private static final long CLOCKS_APART_MICROS = 60_000_000;

  private final Parts parts;

  /** This partition's clock when its last loss was found, or 0. */
  private final Register<Long> resumedAt;

  private final Register<Long> lastWaiting;

  public CallsInDoubt(Parts parts) {
    this.parts = parts;
    resumedAt = parts.staging().register(Spaces.INBOX, Tables.Inbox.RESUMED_AT, Codec.NUMBER, 0L);
    lastWaiting =
        parts.staging().register(Spaces.INBOX, Tables.Inbox.LAST_WAITING, Codec.NUMBER, 0L);
  }

  public void wentBack(long now) {
    resumedAt.set(Math.max(now, parts.clock().read()));
    lastWaiting.set(parts.waiting().lastNumber());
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
}
