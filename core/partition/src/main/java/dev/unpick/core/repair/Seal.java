package dev.unpick.core.repair;

import dev.unpick.core.control.Directive.Drive;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Tables;

/**
 * Keeps all live actions from joining an attempt, so that its keys switch only to final values.
 * Other partitions rely on it, so it lasts until the coordinator lifts it.
 *
 * <p>A call that the replay adds cannot be drafted until the calls ahead of it have run. So the
 * seal lets those in, and the partition does not rest before they have.
 */
final class Seal {
  private final Register<Long> number;

  /** Release 0.5.0 stored the clock at which the epoch began here. */
  private final Register<Long> ordered;

  Seal(Staging staging, int space) {
    number = staging.register(space, Tables.Epoch.SEAL, Codec.NUMBER, Drive.PRIVATE);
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
    }
    return changes;
  }

  /** Whether it waits for the partitions to come to rest. */
  boolean isPending() {
    return holds() && !isFinal();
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
    boolean rests = work.equals(Position.END) && !(hasUnplacedCalls && isPending());
    return rests ? number.get() : Drive.UNSEALED;
  }
}
