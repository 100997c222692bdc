package dev.unpick.core.repair;

import dev.unpick.model.Hashes;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import java.util.LinkedHashMap;

/**
 * Lets a few requests through a wide fence, so that none need wait for all of a long history. Each
 * one gives the repair one more request to replay, and only replayed requests earn a pass. So they
 * add at most a seventh to its work, and it still ends. Writers that keep trying get their passes
 * in turn.
 */
final class FenceAdmission {
  private static final int REPLAYS_PER_PASS = 8;

  /** Clients retry in bursts. */
  private static final int MOST_PASSES = 64;

  /** While the frontier stands still, a key that is written would only miss its next switch too. */
  private static final long STALL_MICROS = 300_000;

  /** Clients try again within half a second. */
  private static final long GONE_MICROS = 1_500_000;

  private static final int MOST_WRITERS = 1 << 14;

  /**
   * When each last tried. Those that have been refused only once may never be back, and hold no
   * pass.
   */
  private final LinkedHashMap<Long, Long> refusedOnce = new LinkedHashMap<>();

  private final LinkedHashMap<Long, Long> line = new LinkedHashMap<>();

  private long replays;
  private long frontierMovedAt;

  void frontierMoved(long now) {
    replays = isStalled(now) ? 0 : replays;
    frontierMovedAt = now;
  }

  /** By how many the requests that have a draft have changed. */
  void earn(long requests) {
    replays = Math.min(replays + requests, MOST_PASSES * REPLAYS_PER_PASS);
  }

  boolean pass(Action request, long now) {
    return pass(
        Hashes.of(Hashes.of(0, ((Origin.Request) request.origin()).principal()), request.key()),
        now);
  }

  boolean pass(long writer, long now) {
    if (!isStalled(now) && isAmongFirst(replays / REPLAYS_PER_PASS, writer, now)) {
      replays -= REPLAYS_PER_PASS;
      refusedOnce.remove(writer);
      line.remove(writer);
      return true;
    }
    boolean isBack = refusedOnce.remove(writer) != null;
    if (line.containsKey(writer) || (isBack && line.size() < MOST_WRITERS)) {
      line.put(writer, now);
    } else {
      refusedOnce.put(writer, now);
      if (refusedOnce.size() > MOST_WRITERS) {
        refusedOnce.pollFirstEntry();
      }
    }
    return false;
  }

  private boolean isAmongFirst(long places, long writer, long now) {
    long ahead = 0;
    for (var waiting = line.entrySet().iterator(); waiting.hasNext() && ahead < places; ) {
      var next = waiting.next();
      if (next.getKey() == writer) {
        break;
      } else if (Math.abs(now - next.getValue()) > GONE_MICROS) {
        waiting.remove();
      } else {
        ahead++;
      }
    }
    return ahead < places;
  }

  private boolean isStalled(long now) {
    return Math.abs(now - frontierMovedAt) > STALL_MICROS;
  }
}
