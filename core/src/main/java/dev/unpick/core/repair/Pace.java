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
 * nothing earlier is left anywhere. Kinds of call for which that keeps happening are not waited
 * for.
 *
 * <p>It only ever delays work, and none of it is stored.
 */
final class Pace {
  private static final int SLICES_PER_WINDOW = 16;

  /**
   * A wait that no hint ends costs a round trip to the coordinator: about this many hinted hops.
   */
  private static final int STALL_COST = 8;

  /** A kind of call is no longer waited for once its stalls outweigh its hints by this much. */
  private static final int MAX_DEBT = 64;

  private final TreeSet<Position> hinted = new TreeSet<>();
  private final Map<Kind, Integer> debts = new HashMap<>();
  private final int window;
  private Position safe = Position.START;
  private @Nullable Position waitingAt;
  private Position lastDrafted = Position.START;
  private long wave;
  private boolean careful;
  private int drafted;
  private int repeated;
  private int followed;

  private record Kind(int source, String handler) {}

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
      boolean wasteful = 2 * repeated > drafted;
      if (wasteful) {
        debts.clear();
      }
      careful = wasteful || (careful && followed > 0);
      drafted = 0;
      repeated = 0;
      followed = 0;
    }
  }

  /** Whether the queue's first action may be drafted now. */
  boolean admits(Action action) {
    if (!careful || !(action.origin() instanceof Origin.Called call)) {
      return true;
    }
    Position position = action.position();
    var kind = new Kind(call.source(), action.handler());
    int debt = debts.getOrDefault(kind, 0);
    hinted.headSet(position).clear();
    if (debt >= MAX_DEBT) {
      return true;
    }
    if (hinted.remove(position)) {
      followed++;
      debts.put(kind, Math.max(0, debt - 1));
    } else if (!safe.isBefore(position)) {
      debts.put(kind, debt + STALL_COST);
    } else {
      waitingAt = position;
      return false;
    }
    return true;
  }
}
