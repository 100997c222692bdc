package dev.unpick.core.outbox;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.unpick.model.Limits;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.sdk.EffectKind;

/** Whether, when and how an operation that is not done is tried again. */
final class Retries {
  private static final long START_WITHIN_MICROS = 10_000_000;
  private static final long FIRST_DELAY_MICROS = 100_000;
  private static final long MAX_DELAY_MICROS = HOURS.toMicros(1);

  /** An operation goes to a person once it has failed both this often and for its patience. */
  private static final int MIN_FAILURES = 10;

  /** Attempts that never started are no failures, until they would use up the numbers. */
  private static final int MOST_EXCUSED_ATTEMPTS = 1 << (Attempt.COUNT_BITS - 1);

  private static final long PATIENCE_MICROS = HOURS.toMicros(1);
  private static final long THROTTLED_PATIENCE_MICROS = DAYS.toMicros(3);
  private static final long PENDING_PATIENCE_MICROS = DAYS.toMicros(45);

  private static final String REBOOTED =
      "All machines have rebooted since, so their clocks cannot show that the receiver still knows"
          + " the key. If the outage was shorter than its lifetime, send is safe";

  private Retries() {}

  static long keyLifetimeMicros(EffectKind<?> kind) {
    return MICROSECONDS.convert(
        kind.route() instanceof EffectKind.Inside
            ? Limits.IDEMPOTENCY_LIFETIME
            : kind.deduplication());
  }

  /** The last moment at which a repeat is sure to arrive while the receiver knows the key. */
  private static long lastSafeRepeat(EffectKind<?> kind, Operation operation) {
    long lifetime =
        Math.min(
            Math.min(keyLifetimeMicros(kind), operation.keyLifetimeMicros), Long.MAX_VALUE / 2);
    long margin = Math.min(Attempt.MAX_DURATION_MICROS, lifetime / 4);
    return lifetime == 0 ? Long.MIN_VALUE : operation.firstSeenMicros + lifetime - margin;
  }

  /**
   * Chooses between a request and a look-up, or parks the operation if neither is safe. Only
   * deduplication licenses a repeat. A look-up that found nothing never does: the search may lag,
   * and a leader that was paused may yet send the first attempt.
   *
   * @param isNotFound a look-up has just found nothing
   */
  static void choose(
      EffectKind<?> kind, Operation operation, boolean isNotFound, SteadyClock clock, long now) {
    if (!operation.mayHaveArrived() || operation.mayResend) {
      operation.lookingUp = false;
      return;
    }
    if (spansReboot(kind, operation, clock)) {
      operation.lookingUp = kind.isSearchable();
      if (!operation.lookingUp || isNotFound) {
        operation.park(Cause.OUTCOME_UNKNOWN, REBOOTED);
      }
      return;
    }
    boolean mayRepeat =
        clock.latestByClockOf(operation.firstSeenMicros, now) < lastSafeRepeat(kind, operation);
    operation.lookingUp = kind.isSearchable() && (operation.lookingUp || !mayRepeat);
    if (!operation.lookingUp && !mayRepeat) {
      operation.park(Cause.OUTCOME_UNKNOWN, operation.note);
    }
  }

  /** A handler's keys age by the cluster's own clocks, and so need no other. */
  private static boolean spansReboot(EffectKind<?> kind, Operation operation, SteadyClock clock) {
    return kind.route() instanceof EffectKind.Outside
        && keyLifetimeMicros(kind) > 0
        && clock.hasRebootedSince(operation.firstSeenMicros);
  }

  /** Notes that attempts which are not on record may have been made since some time. */
  static void doubtSince(EffectKind<?> kind, Operation operation, long micros, String why) {
    operation.doubt = Operation.MANY_DOUBTS;
    operation.firstSeenMicros = micros;
    // After its patience, a person may have called it lost and had it sent under a new key.
    long unchanged = kind.route() instanceof EffectKind.Inside ? Long.MAX_VALUE : PATIENCE_MICROS;
    operation.keyLifetimeMicros =
        Math.min(operation.keyLifetimeMicros, Math.min(unchanged, keyLifetimeMicros(kind)));
    operation.lookingUp = false;
    operation.note = why;
  }

  /** An answer that broke off is asked for again, if a result needs it and that is safe. */
  static Outcome ofCutShort(EffectKind<?> kind, Operation operation, Outcome cut, long now) {
    boolean asksAgain =
        operation.step == Operation.Step.SEND
            && kind.resultHandler().isPresent()
            && operation.failures < MIN_FAILURES - 1
            && (kind.isSearchable() || now < lastSafeRepeat(kind, operation));
    return asksAgain ? Outcome.unknown(cut.text()) : Outcome.done("");
  }

  /** Counts the next attempt, and returns the time after which it must not start. */
  static long begin(EffectKind<?> kind, Operation operation, long now) {
    operation.attempts++;
    operation.dueMicros = 0;
    if (!operation.mayHaveArrived() || operation.mayResend) {
      operation.firstSeenMicros = now;
      operation.keyLifetimeMicros = keyLifetimeMicros(kind);
    } else if (!operation.lookingUp) {
      return Math.min(now + START_WITHIN_MICROS, lastSafeRepeat(kind, operation));
    }
    return now + START_WITHIN_MICROS;
  }

  /**
   * Takes the outcome of the latest attempt, which is anything but done.
   *
   * @param isInside the receiver is a handler, whose refusal is on record under the key
   */
  static void learn(Operation operation, Outcome outcome, boolean isInside, long now) {
    if (outcome.kind() == Outcome.Kind.NOT_STARTED && operation.attempts < MOST_EXCUSED_ATTEMPTS) {
      operation.startedMicros = operation.failures == 0 ? now : operation.startedMicros;
      operation.dueMicros = now + FIRST_DELAY_MICROS;
      return;
    }
    boolean wasLookUp = operation.lookingUp;
    operation.note = outcome.text();
    operation.lookingUp = true;
    operation.mayResend &=
        outcome.kind() == Outcome.Kind.NOT_SENT || outcome.kind() == Outcome.Kind.NOT_STARTED;
    switch (outcome.kind()) {
      case REFUSED -> {
        // A receiver may refuse a repeat for the very reason that it has carried out the first.
        boolean isDecision = wasLookUp && operation.doubt == Operation.NO_DOUBT;
        if (isInside || isDecision || !operation.mayHaveArrived()) {
          operation.doubt = Operation.NO_DOUBT;
          operation.park(Cause.REFUSED, outcome.text());
        } else {
          operation.doubt = Operation.MANY_DOUBTS;
          operation.park(Cause.OUTCOME_UNKNOWN, outcome.text());
        }
        operation.pending = false;
        return;
      }
      case PENDING -> {
        if (operation.doubt != Operation.NO_DOUBT) {
          operation.doubt = Operation.MANY_DOUBTS;
        }
        operation.pending = true;
      }
      case UNKNOWN -> {
        if (!wasLookUp) {
          operation.doubt =
              operation.mayHaveArrived() ? Operation.MANY_DOUBTS : operation.latestAttempt();
        }
        // Requests and look-ups take turns, so that neither being broken stops the other.
        operation.lookingUp = !wasLookUp;
      }
      case NOT_SENT, NOT_FOUND, NOT_STARTED -> operation.lookingUp = !wasLookUp;
      case DONE, CUT_SHORT ->
          throw new IllegalArgumentException("A finished operation is not retried");
    }
    operation.failures++;
    operation.failuresSincePending =
        outcome.kind() == Outcome.Kind.PENDING ? 0 : operation.failuresSincePending + 1;
    schedule(operation, outcome.retryAfterMicros(), now);
  }

  /** The delay grows with the time spent failing, so recovery is noticed an eighth late at most. */
  private static void schedule(Operation operation, long retryAfterMicros, long now) {
    long age = now - operation.startedMicros;
    long patience = retryAfterMicros > 0 ? THROTTLED_PATIENCE_MICROS : PATIENCE_MICROS;
    boolean isPending = operation.pending && operation.failuresSincePending < MIN_FAILURES;
    if (operation.failures >= MIN_FAILURES
        && age >= (isPending ? PENDING_PATIENCE_MICROS : patience)) {
      operation.park(
          operation.mayHaveArrived() ? Cause.OUTCOME_UNKNOWN : Cause.UNREACHABLE, operation.note);
      return;
    }
    long least = FIRST_DELAY_MICROS << Math.min(operation.failures - 1, 3);
    long delay = Math.clamp(age / 8, least, MAX_DELAY_MICROS);
    operation.dueMicros = now + Math.max(delay, retryAfterMicros);
  }

  /** Takes the outcome of the only attempt that was in doubt, which has come after all. */
  static void learnLate(Operation operation, Outcome outcome, long now) {
    boolean wasParked = operation.cause != null;
    operation.doubt = Operation.NO_DOUBT;
    operation.mayResend = false;
    operation.note = outcome.text();
    if (outcome.kind() == Outcome.Kind.REFUSED) {
      operation.park(Cause.REFUSED, outcome.text());
      return;
    }
    operation.pending = outcome.kind() == Outcome.Kind.PENDING;
    operation.dueMicros = 0;
    if (wasParked) {
      restart(operation, now);
    }
  }

  /** Starts afresh under the same key. That ends no doubt about the earlier attempts. */
  static void restart(Operation operation, long now) {
    operation.cause = null;
    operation.failures = 0;
    operation.failuresSincePending = 0;
    operation.startedMicros = now;
    operation.dueMicros = 0;
  }
}
