package dev.unpick.backup;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Watches one node's clocks for {@link WallTimes}, also while the store is away. */
final class ClockLog {
  private static final int MOST_UNSENT = 2000;

  private final String node;
  private final ArrayDeque<WallTimes.Note> unsent = new ArrayDeque<>();
  private WallTimes.@Nullable Note last;

  ClockLog(String node) {
    this.node = node;
  }

  void watch(LedGroup.Clocks clocks) {
    long lead = clocks.leadMicros() < WallTimes.TOLERANCE_MICROS ? 0 : clocks.leadMicros();
    if (unsent.size() >= MOST_UNSENT) {
      interrupt();
    } else if (last == null || Math.abs(lead - last.leadMicros()) >= WallTimes.TOLERANCE_MICROS) {
      last =
          new WallTimes.Note(
              clocks.commitMicros(),
              lead,
              last == null ? clocks.commitMicros() : last.watch(),
              node);
      unsent.add(last);
    }
  }

  /** The next note begins another watch. */
  void interrupt() {
    last = null;
  }

  void sendTo(Incarnation target) {
    while (!unsent.isEmpty()) {
      target.putClockNote(unsent.element());
      unsent.remove();
    }
  }
}
