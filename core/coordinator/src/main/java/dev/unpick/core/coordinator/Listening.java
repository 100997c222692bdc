package dev.unpick.core.coordinator;

import dev.unpick.core.link.NodePost;
import java.util.function.LongSupplier;

/**
 * The clock by which partitions are silent. It follows the arrival of what this leader has read, so
 * it stands still while messages wait, and leaves out the time in which the leader's process did
 * not run. A wall clock that is set back does not move it.
 */
final class Listening {
  private LongSupplier unreadMicros = () -> 0;
  private long lastNow;
  private long readThrough;
  private long micros;

  /** See {@link dev.unpick.core.Machine#checkBacklogWith}. */
  void checkBacklogWith(LongSupplier unread) {
    unreadMicros = unread;
  }

  /** Call it in each turn. */
  void advance(long now) {
    if (lastNow == 0) {
      readThrough = now;
      micros = now;
    }
    readThrough -= Math.max(0, lastNow - now);
    lastNow = now;
    long gain = Math.max(0, now - unreadMicros.getAsLong() - readThrough);
    readThrough += gain;
    micros += gain > NodePost.BEAT_MICROS ? NodePost.BEAT_MICROS / 2 : gain;
  }

  /** All that had arrived by this time of the wall clock has been read. */
  long readThrough() {
    return readThrough;
  }

  /** What it shows at a time of the present turn. It begins at the wall clock. */
  long at(long now) {
    return micros + now - lastNow;
  }
}
