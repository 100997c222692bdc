package dev.unpick.core.repair;

import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How far drafting runs ahead of other partitions. Normally it never waits. But where hot rows feed
 * each other through calls, running ahead drafts the whole chain once for each hop. So when most
 * executions are repeats, a call waits until its parent's partition hints at its input, or until
 * nothing earlier is left anywhere. Waits that turn out needless lengthen the stride again.
 *
 * <p>It only ever delays work, and none of it is stored.
 */
final class Pace {
  private static final int SLICES_PER_WINDOW = 16;
  private static final long FREE_STRIDE = 4096;

  private final TreeSet<Position> hinted = new TreeSet<>();
  private final Map<Kind, Stride> strides = new HashMap<>();
  private final int window;
  private Position safe = Position.START;
  private @Nullable Position waitingAt;
  private Position lastDrafted = Position.START;
  private long wave;
  private boolean careful;
  private int drafted;
  private int repeated;

  private record Kind(int source, String handler) {}

  private static final class Stride {
    long length;
    long left;
  }

  Pace(int sliceSteps) {
    window = SLICES_PER_WINDOW * sliceSteps;
  }

  boolean isCareful() {
    return careful;
  }

  /** Whether the queue's first action has been held back, and nothing has changed that since. */
  boolean waitsAt(Position first) {
    return first.equals(waitingAt);
  }

  /** Nothing before this position is queued or on its way, in any partition. */
  void safeUpTo(Position position) {
    safe = position;
    waitingAt = null;
  }

  void hinted(Position position) {
    if (careful) {
      hinted.add(position);
      waitingAt = null;
    }
  }

  /**
   * Each redraft of an action starts a wave of hints that chases the one before it down the chain.
   * Only the last can be right, so it gets a higher number, and hints of lower ones are ignored.
   */
  long wave() {
    return wave;
  }

  boolean joins(long hintedWave) {
    wave = Math.max(wave, hintedWave);
    return wave == hintedWave;
  }

  void drafted(Position position, boolean again) {
    wave += lastDrafted.isBefore(position) ? 0 : 1;
    lastDrafted = position;
    repeated += again ? 1 : 0;
    if (++drafted == window) {
      if (2 * repeated > drafted) {
        careful = true;
        strides.clear();
      }
      drafted = 0;
      repeated = 0;
    }
  }

  /** Whether the queue's first action may be drafted now. */
  boolean admits(Action action) {
    if (!careful || !(action.origin() instanceof Origin.Called call)) {
      return true;
    }
    Position position = action.position();
    Stride stride =
        strides.computeIfAbsent(new Kind(call.source(), action.handler()), _ -> new Stride());
    hinted.headSet(position).clear();
    if (hinted.remove(position)) {
      stride.length /= 2;
      stride.left = Math.min(stride.left, stride.length);
    } else if (stride.left > 0) {
      stride.left--;
    } else if (!safe.isBefore(position)) {
      stride.left = stride.length;
      stride.length = 2 * stride.length + 1;
      careful = strides.values().stream().anyMatch(each -> each.length < FREE_STRIDE);
    } else {
      waitingAt = position;
      return false;
    }
    return true;
  }
}
