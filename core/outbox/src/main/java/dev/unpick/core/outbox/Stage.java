package dev.unpick.core.outbox;

import dev.unpick.core.review.Review;
import dev.unpick.model.api.Attempt;
import java.util.List;

/** What an effect waits for. Each one that is not settled is in exactly one queue, its stage's. */
enum Stage {
  /** Nothing: the receiver holds what is right, or a person has left it as it is. */
  SETTLED,
  /** Its turn, as a live effect. */
  READY,
  /** Its turn, after all live effects. */
  READY_FOR_REPAIR,
  /** The outcome of an attempt. */
  IN_FLIGHT,
  /** The time of its next attempt. */
  DELAYED,
  /** Its action, which is under repair, to be final. */
  HELD,
  /** The follow-ups of its repair, so that its recipient is corrected only once. */
  GATHERING,
  /** The effect that carries the correction which they share. */
  MERGED,
  /** A person. */
  PARKED,
  /** Its turn, after a failure or two. */
  RETRYING,
  /** Its turn, after more failures than that. It comes last. */
  FAILING,
  /**
   * The end of {@link Netting}, which may find that it has only moved to or from another action. Or
   * the answer that {@link Loans} asks for.
   */
  AWAITING_TWINS,
  /** An operator, who has stopped its repair or not yet approved so many effects. */
  WITHHELD,
  /** Another of its {@link Family}, which stands for the same message. */
  BEHIND,
  /** The {@link Review} that says whether it has to wait. */
  AWAITING_REVIEW,
  /** A decision or another effect, as {@link Holds} or {@link ReplacedEffects} says. */
  WAITING,
  /** The coordinator's grant of its move. See {@link Permits}. */
  AWAITING_GRANT;

  /** The queues of a lane, in the order in which they are served. */
  static final List<Stage> TURNS = List.of(READY, RETRYING, READY_FOR_REPAIR, FAILING);

  /** Whether each {@link Lane} has a queue of its own for this stage. */
  boolean isInLane() {
    return this == READY || this == READY_FOR_REPAIR || this == IN_FLIGHT || isRetry();
  }

  /** That of an attempt which starts from this stage. */
  Attempt.Turn turn() {
    return isRetry() ? Attempt.Turn.RETRY : this == READY ? Attempt.Turn.LIVE : Attempt.Turn.REPAIR;
  }

  boolean isRetry() {
    return this == RETRYING || this == FAILING;
  }
}
