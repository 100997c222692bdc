package dev.unpick.core.outbox;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request under one idempotency key, with all its attempts. Its payload is frozen, and it can
 * be abandoned only while it certainly has had no effect.
 */
final class Operation {
  static final int NO_DOUBT = 0;
  static final int MANY_DOUBTS = -1;

  /** An attempt's number starts with its operation's, so a stale report cannot end a later one. */
  private static final int ATTEMPT_BITS = Attempt.COUNT_BITS;

  enum Step {
    SEND,
    VOID,
    REVERSE,
    CORRECT
  }

  final Step step;
  final int number;

  /** The effect that is sent, or that is taken back. */
  final Run.Effect subject;

  /** What the receiver holds once this is done. */
  final Run.@Nullable Effect target;

  /** The payload of a reversal or a correction. */
  String composed = "";

  /** The effect whose operation carries this correction, if that is another one. */
  @Nullable EffectId carrier;

  /** In the carrier of a correction, every effect that it corrects. */
  List<EffectId> members = List.of();

  int attempts;

  /** Whether the latest attempt, or the one that comes next, only looks the key up. */
  boolean lookingUp;

  /** The one attempt that may have had its effect, or one of the two constants. */
  int doubt = NO_DOUBT;

  /** Whether a person has allowed one more request, though an earlier one may have arrived. */
  boolean mayResend;

  boolean pending;
  int failures;

  /** Those since the receiver last said that it is pending. */
  int failuresSincePending;

  /** How long the receiver was declared to remember the key when it may first have seen it. */
  long keyLifetimeMicros = Long.MAX_VALUE;

  long startedMicros;

  /** The receiver cannot have seen the key before this, so it remembers the key from here on. */
  long firstSeenMicros;

  long dueMicros;
  @Nullable Cause cause;
  String note = "";

  Operation(Step step, int number, Run.Effect subject, Run.@Nullable Effect target) {
    this.step = step;
    this.number = number;
    this.subject = subject;
    this.target = target;
  }

  /** Takes all that is known of the same request as another effect made it, but no reports. */
  void carryOn(Operation same) {
    composed = same.composed;
    lookingUp = same.lookingUp;
    doubt = same.doubt == NO_DOUBT ? NO_DOUBT : MANY_DOUBTS;
    pending = same.pending;
    mayResend = same.mayResend;
    failures = same.failures;
    failuresSincePending = same.failuresSincePending;
    keyLifetimeMicros = same.keyLifetimeMicros;
    startedMicros = same.startedMicros;
    firstSeenMicros = same.firstSeenMicros;
    dueMicros = same.dueMicros;
    cause = same.cause;
    note = same.note;
  }

  /** An adjustment is the reversal of a part. That part is its subject, and the rest its target. */
  boolean isAdjustment() {
    return step == Step.REVERSE && target != null;
  }

  int latestAttempt() {
    return (number << ATTEMPT_BITS) + attempts;
  }

  boolean owns(int attempt) {
    return attempt > number << ATTEMPT_BITS && attempt <= latestAttempt();
  }

  boolean mayHaveArrived() {
    return doubt != NO_DOUBT || pending;
  }

  /** Makes a share of a correction stand alone, once the effect that carried it has expired. */
  void orphan(EffectId owner) {
    carrier = null;
    members = List.of(owner);
    composed = "";
    if (cause == null) {
      doubt = MANY_DOUBTS;
      park(Cause.OUTCOME_UNKNOWN, "What became of its last correction is no longer on record");
    }
  }

  /** Whether the request is known well enough to be made again under its key. */
  boolean isRepeatable() {
    return step != Step.CORRECT || !composed.isEmpty();
  }

  String payload() {
    return step == Step.SEND || step == Step.VOID ? subject.payload() : composed;
  }

  void park(Cause why, String detail) {
    cause = why;
    note = detail;
  }
}
