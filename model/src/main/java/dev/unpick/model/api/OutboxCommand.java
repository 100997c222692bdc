package dev.unpick.model.api;

import dev.unpick.model.ActionId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A command to a partition's outbox. Answered with {@link Reply.Accepted}, or refused. */
public sealed interface OutboxCommand extends Command {
  /**
   * What a host learned from an {@link Attempt}. Late and repeated reports are safe.
   *
   * @param posted null unless a handler has carried it out
   */
  record Attempted(EffectId effect, int number, Outcome outcome, @Nullable Posted posted)
      implements OutboxCommand {}

  /** A request, the action that it became, and the hash of its answer. */
  record Posted(Invoke request, ActionId action, long answer) {}

  /**
   * A person settles effects of one partition that await a decision: all of them, or none.
   * Repeating it under the same idempotency key changes nothing.
   *
   * @param effects none only to note that the order has been here
   * @param answer for {@link Resolution#HAPPENED}, the receiver's JSON answer; for {@link
   *     Resolution#FAILED}, JSON that may name a {@code repair}; for {@link Resolution#SEND}, a
   *     {@code receiver}; for {@link Resolution#HOLDS}, {@link Holdings}; otherwise empty
   * @param seen by effect id, the {@link Query.Open#seen} of the question that is being answered.
   *     An effect without one takes the word only if it has never asked anything else.
   */
  record Resolve(
      Control.Author author,
      List<EffectId> effects,
      Resolution resolution,
      String answer,
      Map<String, Long> seen)
      implements OutboxCommand {
    public static final int MAX_EFFECTS = 10_000;
  }

  /**
   * Answered as the order would be, and reserves its effects for a few seconds. With no effects, it
   * ends that, and is accepted only if an order with this key has been here.
   */
  record Check(Resolve order) implements OutboxCommand {}

  /**
   * A node is about to refuse an order, so no copy of it may be carried out later. It is accepted
   * only if one has been here.
   */
  record RefuseForGood(Control.Author author, String why) implements OutboxCommand {}

  /**
   * Lets a repair's effects leave, though an open decision could change them again.
   *
   * @param effects none for all. Those that are named wait for no other effect either
   * @param evenMessages whether that holds for all its messages
   */
  record Release(Control.Author author, long repair, List<EffectId> effects, boolean evenMessages)
      implements OutboxCommand {}

  /**
   * A person says what the receiver of a whole kind holds since a loss. Repeating it does no harm.
   *
   * @param holdings {@link Holdings} as JSON
   */
  record State(Control.Author author, String kind, String holdings) implements OutboxCommand {}

  /** What a person can say about a send, void or correction that Unpick could not finish. */
  enum Resolution {
    /** It has been carried out, by Unpick or by hand. Go on from there. */
    HAPPENED,
    /** Try it, or try again. An earlier attempt that is in doubt stays so. */
    SEND,
    /** Leave the receiver as it is. */
    LEAVE,
    /** A compensation that was confirmed has since failed. This opens a new, linked effect. */
    FAILED,
    /** It has not been carried out, though it might have been. Go on from there. */
    LOST,
    /** After a loss: the receiver has these {@link Holdings}. Go on from there. */
    HOLDS
  }
}
