package dev.unpick.core.outbox;

import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;

/** What the outbox needs from its partition. All of it joins the open batch. */
public interface OutboxHost {
  /**
   * The repair or plan under which an action is not yet final, or 0 if there is none.
   *
   * @param earlier what this last returned for the action, or 0; a plan that waits to be redrafted
   *     goes on holding what it held
   */
  long holder(Position action, long earlier);

  /** Whether a repair is being applied here, and has yet to end. */
  boolean isApplying(long repair);

  /** Which releases have been active. */
  Releases releases();

  default Outbox.LostTime lostTime() {
    return Outbox.LostTime.NONE;
  }

  /** No action of the partition is later. */
  default long clock() {
    return 0;
  }

  /** Whether an action's key has been erased since. */
  default boolean isErased(String key, Position action) {
    return false;
  }

  /** Whether an action's effects may have something that is erased. */
  default boolean mayHaveErasedData(String key, Position action) {
    return isErased(key, action);
  }

  /** The partition has taken all its orders to erase up to this stamp. */
  default long lastErasure() {
    return 0;
  }

  /** The era of the request at an action's root. */
  default Era eraOf(Position action) {
    return Era.FIRST;
  }

  /** Hands an attempt to its connector once the open batch is committed. */
  void dispatch(Attempt attempt);

  /**
   * Runs a result's handler exactly once, soon but not within this call. {@link Outbox#resultRan}
   * then says where.
   *
   * @param again whether it may have run in a history that is lost
   * @param payer the repair that the effect was sent for, or 0
   */
  void runResult(
      Origin.Result origin, String key, String handler, String input, boolean again, long payer);

  /** The input that a result's action has now. */
  String inputOf(Position result);

  /**
   * Has the coordinator apply a verdict on a result's action in a follow-up repair. Nobody has seen
   * anything, so its {@code seen} names the repair that pays for that.
   */
  void requestVerdict(Ruling.Verdict verdict);
}
