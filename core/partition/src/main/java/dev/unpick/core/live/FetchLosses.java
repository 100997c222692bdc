package dev.unpick.core.live;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells an overdue fetch that was lost from one whose partition is down or behind. Sending all of
 * the latter again would bury that partition's next leader, so one at a time goes as a probe.
 */
final class FetchLosses {
  private final long probeGapMicros;
  private final Map<Integer, Long> lastAnsweredSentAt = new HashMap<>();
  private final Map<Integer, Long> probedAt = new HashMap<>();

  FetchLosses(long probeGapMicros) {
    this.probeGapMicros = probeGapMicros;
  }

  void answered(int partition, long sentAt) {
    lastAnsweredSentAt.put(partition, sentAt);
  }

  /** True if a fetch that left no sooner has been answered, or if this one is the next probe. */
  boolean shouldResend(int partition, long sentAt, long now) {
    if (sentAt <= lastAnsweredSentAt.getOrDefault(partition, Long.MIN_VALUE)) {
      return true;
    }
    Long last = probedAt.get(partition);
    boolean probes = last == null || Math.abs(now - last) >= probeGapMicros;
    if (probes) {
      probedAt.put(partition, now);
    }
    return probes;
  }
}
