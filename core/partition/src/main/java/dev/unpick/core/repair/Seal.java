package dev.unpick.core.repair;

import dev.unpick.core.control.Directive.Drive;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Tables;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all live actions from joining an attempt, so that its keys switch only to final values.
 * Other partitions rely on it, so it lasts until the coordinator lifts it.
 *
 * <p>A call that the replay adds cannot be drafted until the calls ahead of it have run. So at
 * first the seal lets those in, and the partition does not rest. It gives that up after a while,
 * since they may be stuck, or each may add another.
 */
final class Seal {
  private static final long PATIENCE_MICROS = 2_000_000;

  private final Register<Long> number;

  /** Stored, since a partition that has come to rest must let no call in under its next leader. */
  private final Register<Boolean> waitedOut;

  private @Nullable Long waitingSince;

  /** Release 0.5.0 stored the clock at which the epoch began here. */
  private final Register<Long> ordered;

  Seal(Staging staging, int space) {
    number = staging.register(space, Tables.Epoch.SEAL, Codec.NUMBER, Drive.PRIVATE);
    waitedOut = staging.register(space, Tables.Epoch.SEAL_WAITED_OUT, RepairAttempt.FLAG, false);
    ordered = staging.register(space, Tables.Epoch.OPENED, Codec.NUMBER, 0L);
  }

  /** The repair has been applied, no later than at a clock value. */
  void appliedBy(long clock) {
    ordered.set(clock);
  }

  Position order() {
    return Position.after(ordered.get());
  }

  /** Returns whether it has changed. */
  boolean follow(Drive drive) {
    boolean changes = !isFinal() && number.get() != drive.seal();
    if (changes) {
      number.set(drive.seal());
      waitingSince = null;
      if (waitedOut.get()) {
        waitedOut.set(false);
      }
    }
    return changes;
  }

  /** Whether it still waits for the calls that the replay has added. */
  boolean awaitsAddedCalls() {
    return holds() && !isFinal() && !waitedOut.get();
  }

  /** Some added call has no place yet. Returns whether the seal now stops waiting. */
  boolean losesPatience(long now) {
    if (!awaitsAddedCalls()) {
      return false;
    }
    waitingSince = waitingSince == null ? now : waitingSince;
    if (Math.abs(now - waitingSince) >= PATIENCE_MICROS) {
      waitedOut.set(true);
    }
    return waitedOut.get();
  }

  boolean isPrivate() {
    return number.get() == Drive.PRIVATE;
  }

  boolean holds() {
    return number.get() > Drive.UNSEALED;
  }

  boolean isFinal() {
    return number.get() == Drive.FINAL;
  }

  /** What to report, given the least position of unfinished work. */
  long restsUnder(Position work, boolean hasUnplacedCalls) {
    boolean rests = work.equals(Position.END) && !(hasUnplacedCalls && awaitsAddedCalls());
    return rests ? number.get() : Drive.UNSEALED;
  }
}
