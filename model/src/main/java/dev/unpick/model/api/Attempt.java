package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.unpick.model.Hashes;
import dev.unpick.model.history.Era;
import java.util.List;

/**
 * One committed try at an outside effect. The host carries it out at most once, and submits what it
 * learned, as {@link #ended}, to the partition that dispatched it. If that report is lost, the
 * outbox takes the outcome to be unknown.
 *
 * @param number tells this attempt from the effect's others
 * @param key the idempotency key: the same in every attempt at one operation, and in its look-ups
 * @param payload JSON; for a void, that of the effect to be voided
 * @param amends the keys of the sends that this voids, reverses or corrects
 * @param notAfterMicros the wall time after which it must not be started
 * @param turn how it queues with other partitions' attempts at one connector
 */
public record Attempt(
    EffectId effect,
    int number,
    Verb verb,
    Target target,
    String kind,
    String key,
    String reference,
    String payload,
    List<String> amends,
    long notAfterMicros,
    Turn turn) {
  /** A host gives up on an attempt this long after its deadline at the latest. */
  public static final long MAX_DURATION_MICROS = 60_000_000;

  /** The low bits of a number count the attempts at one operation, and the rest name that. */
  public static final int COUNT_BITS = 16;

  /** What the receiver is asked. */
  public enum Verb {
    /** To act on the payload: an effect, a reversal or a correction. */
    SEND,
    /** To take back the one send in {@link Attempt#amends}. */
    VOID,
    /** What became of the key. This changes nothing. */
    LOOK_UP
  }

  /** Whose attempt it is. */
  public enum Turn {
    /** A live effect's, which has not failed. */
    LIVE,
    /** A repair's step, which has not failed. */
    REPAIR,
    /** Either one's, after a failure. */
    RETRY
  }

  /** Who receives it. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Target {}

  /** A connector of the cluster file. */
  public record Outside(String connector) implements Target {}

  /**
   * A handler. Submit {@link #invocation} to the partition, and report {@link #answered}.
   *
   * @param inDoubtSinceMicros see {@link Command.Posting}
   * @param payer likewise
   * @param era likewise
   */
  public record Inside(int partition, String handler, long inDoubtSinceMicros, long payer, Era era)
      implements Target {
    public Inside(int partition, String handler, long inDoubtSinceMicros, long payer) {
      this(partition, handler, inDoubtSinceMicros, payer, Era.FIRST);
    }

    public Inside in(Era other) {
      return new Inside(partition, handler, inDoubtSinceMicros, payer, other);
    }
  }

  public Command.Invoke invocation(Inside inside) {
    // What a reversal takes back may have been handed over by a much older action.
    var posting =
        new Command.Posting(
            effect.action(),
            amends.isEmpty() ? effect.action().position().clock() : 0,
            amends,
            inside.inDoubtSinceMicros(),
            inside.payer(),
            inside.era());
    return new Command.Invoke(
        Caller.EFFECTS, key, inside.handler(), payload, List.of(), false, posting);
  }

  public OutboxCommand.Attempted ended(Outcome outcome) {
    return new OutboxCommand.Attempted(effect, number, outcome, null);
  }

  public OutboxCommand.Attempted answered(Inside inside, Reply reply) {
    OutboxCommand.Posted posted =
        reply instanceof Reply.Done done
            ? new OutboxCommand.Posted(
                invocation(inside), done.action(), Hashes.of(0, done.answer()))
            : null;
    return new OutboxCommand.Attempted(effect, number, Outcome.of(reply), posted);
  }
}
