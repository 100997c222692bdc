package dev.unpick.model.api;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * What one {@link Attempt} showed.
 *
 * @param text the receiver's JSON answer (or empty) if it is done, and otherwise a reason
 * @param retryAfterMicros how long the receiver asked to be left alone, or 0
 */
public record Outcome(Kind kind, String text, long retryAfterMicros) {
  /** What is known about the operation. */
  public enum Kind {
    /** The receiver has acted on the key. */
    DONE,
    /** The receiver has not acted on the key, and never will. */
    REFUSED,
    /** The receiver has taken the request, and will decide later. */
    PENDING,
    /** This attempt certainly had no effect. It says nothing about earlier ones. */
    NOT_SENT,
    /** This attempt may have had its effect. */
    UNKNOWN,
    /** A look-up found nothing, which may only mean that the receiver's search is lagging. */
    NOT_FOUND,
    /** The receiver has acted on the key, and its answer broke off. */
    CUT_SHORT,
    /** Its deadline passed while it waited inside Unpick. That says nothing about the receiver. */
    NOT_STARTED
  }

  public static Outcome done(String answer) {
    return new Outcome(Kind.DONE, answer, 0);
  }

  public static Outcome cutShort() {
    return new Outcome(Kind.CUT_SHORT, "It was carried out, and the answer broke off", 0);
  }

  public static Outcome refused(String reason) {
    return new Outcome(Kind.REFUSED, reason, 0);
  }

  public static Outcome pending(long retryAfterMicros) {
    return new Outcome(Kind.PENDING, "The receiver has not decided yet", retryAfterMicros);
  }

  public static Outcome notSent(String reason, long retryAfterMicros) {
    return new Outcome(Kind.NOT_SENT, reason, retryAfterMicros);
  }

  public static Outcome notStarted() {
    return new Outcome(Kind.NOT_STARTED, "Its deadline passed before it could start", 0);
  }

  public static Outcome unknown(String reason) {
    return new Outcome(Kind.UNKNOWN, reason, 0);
  }

  public static Outcome notFound() {
    return new Outcome(Kind.NOT_FOUND, "The receiver does not know the key", 0);
  }

  @JsonIgnore
  public boolean isCarriedOut() {
    return kind == Kind.DONE || kind == Kind.CUT_SHORT;
  }

  /** What a partition's reply to an {@link Attempt#invocation} means. */
  public static Outcome of(Reply reply) {
    return switch (reply) {
      case Reply.Done done -> done(done.answer());
      case Reply.Refused refusal when refusal.action() != null -> refused(refusal.detail());
      // A host may have tried several leaders, so only a recorded refusal proves anything.
      case Reply.Refused refusal -> unknown(refusal.detail());
      default -> throw new IllegalArgumentException("An invocation was answered with " + reply);
    };
  }
}
