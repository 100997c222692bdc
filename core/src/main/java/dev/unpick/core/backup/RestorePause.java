package dev.unpick.core.backup;

import dev.unpick.core.history.Serials;
import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.BackupCommand;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;

/**
 * A backup cannot know who was revoked after it, or which numbers were issued. So a restored
 * partition runs no handler and sends no effect until an operator has said.
 */
public final class RestorePause {
  private static final String PAUSED =
      "This cluster was restored from a backup, and is paused until an operator has run `unpick"
          + " restore confirm`. Nothing was done";

  /**
   * @param receiptsAfter older receipts may be for values that the backup does not have
   */
  private record State(String backup, boolean paused, long receiptsAfter) {}

  private final Staging staging;
  private final Clock clock;
  private final Serials serials;
  private final RevocationLog revocations;
  private final Register<State> state;

  public RestorePause(Staging staging, Clock clock, Serials serials, RevocationLog revocations) {
    this.staging = staging;
    this.clock = clock;
    this.serials = serials;
    this.revocations = revocations;
    state = staging.register(Spaces.META, '!', Codec.json(State.class), new State("", false, 0));
  }

  /**
   * Pauses a store that has just been restored. Returns true if it was at work when it was cut, so
   * that whatever followed is lost.
   */
  public boolean begin() {
    RestorePoint point = RestorePoint.in(staging.store());
    State before = state.get();
    if (point == null || point.backup().equals(before.backup)) {
      return false;
    }
    state.set(new State(point.backup(), true, before.receiptsAfter));
    return !before.paused;
  }

  public boolean isPaused() {
    return state.get().paused;
  }

  public static Reply refusal() {
    return Reply.refuse(Problem.UNAVAILABLE, PAUSED);
  }

  /** Throws a {@link Refusal} if the write must not run. */
  public void admit(Command.Write write) {
    if (isPaused()) {
      throw new Refusal(Problem.UNAVAILABLE, PAUSED);
    }
    for (Receipt receipt : write.receipts()) {
      if (receipt.clock() < state.get().receiptsAfter) {
        throw new Refusal(
            Problem.STALE_RECEIPT,
            "A receipt is from before the cluster was restored from a backup. Read again");
      }
    }
  }

  public Reply show() {
    return RestorePoint.report(
        staging.store(), isPaused(), revocations.version(), serials.highest());
  }

  public Reply confirm(BackupCommand.Confirm order, long now) {
    if (!order.backup().equals(state.get().backup)) {
      return Reply.refuse(Problem.CONFLICT, "It was not restored from " + order.backup());
    }
    if (isPaused()) {
      if (revocations.version() < order.revocations()) {
        return Reply.refuse(Problem.UNAVAILABLE, "It has yet to hear of the latest revocation");
      }
      order.serials().forEach(serials::skipPast);
      clock.advance(now);
      state.set(new State(order.backup(), false, now));
    }
    return new Reply.Accepted();
  }
}
