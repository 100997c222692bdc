package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Counts each principal's requests in the current second. Thread-safe. */
final class Rates {
  private static final int BUCKETS = 4096;

  private final int limit;
  private volatile Second second = new Second();

  /**
   * Principals share buckets, and are counted by name only once theirs has had a thousandth of the
   * limit. So a crowd of quiet principals costs no table, and a busy one gets that much more.
   */
  private static final class Second {
    final AtomicIntegerArray buckets = new AtomicIntegerArray(BUCKETS);
    final Map<String, AtomicInteger> counts = new ConcurrentHashMap<>();
  }

  /** A limit of 0 is none. */
  Rates(int limit) {
    this.limit = limit;
  }

  void admit(String principal) {
    Second now = second;
    if (limit > 0
        && now.buckets.incrementAndGet(principal.hashCode() & (BUCKETS - 1)) > limit / 1000
        && now.counts.computeIfAbsent(principal, _ -> new AtomicInteger()).incrementAndGet()
            > limit) {
      throw new RefusedException(
          Problem.OVERLOADED, principal + " may send this node " + limit + " requests a second");
    }
  }

  void nextSecond() {
    second = new Second();
  }
}
