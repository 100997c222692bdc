package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts each principal's requests in the current second. Thread-safe. */
final class Rates {
  private final int limit;
  private volatile Map<String, AtomicInteger> counts = new ConcurrentHashMap<>();

  /** A limit of 0 is none. */
  Rates(int limit) {
    this.limit = limit;
  }

  void admit(String principal) {
    if (limit > 0
        && counts.computeIfAbsent(principal, _ -> new AtomicInteger()).incrementAndGet() > limit) {
      throw new RefusedException(
          Problem.OVERLOADED, principal + " may send this node " + limit + " requests a second");
    }
  }

  void nextSecond() {
    counts = new ConcurrentHashMap<>(counts.size());
  }
}
