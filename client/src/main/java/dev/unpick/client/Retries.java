package dev.unpick.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One lane's requests that wait to be sent again. When a repair or an overload has refused a crowd
 * of them, only a few go at a time, and more as those pass. Otherwise their retries would take the
 * partition's thread from the repair, and the place of other requests. Those that a leader has kept
 * waiting in vain go as the client's {@link RetryBudget} allows.
 */
final class Retries {
  static final int CROWD = 2048;

  /** How many of a crowd each {@link #release} lets go, if none has passed. */
  static final int PROBES = 50;

  private static final long SWEEP_EVERY = TimeUnit.MILLISECONDS.toNanos(250);
  private static final Comparator<Pending<?>> SOONEST =
      (one, other) -> Long.signum(one.notBefore - other.notBefore);

  private final Queue<Pending<?>> pausing = new PriorityQueue<>(SOONEST);

  /** Refused for one of those reasons, and past their pause. */
  private final RetryLine held = new RetryLine();

  private final RetryLine unfunded = new RetryLine();
  private final RetryBudget budget;
  private int passed;
  private long places;
  private long sweptAt;

  Retries(RetryBudget budget, long now) {
    this.budget = budget;
    sweptAt = now;
  }

  void add(Pending<?> pending) {
    if (pending.place == 0) {
      pending.place = ++places;
    }
    pausing.add(pending);
  }

  /** Notes a request's final answer. */
  void ended(Pending<?> pending) {
    passed += pending.awaitsRelief() ? 1 : 0;
    budget.succeeded(pending.waitedInVain);
  }

  /** Hands on those that may be sent now, and apart from them those that were held too long. */
  void release(long now, Consumer<Pending<?>> send, Consumer<Pending<?>> giveUp) {
    while (!pausing.isEmpty() && now - pausing.element().notBefore >= 0) {
      Pending<?> due = pausing.remove();
      if (due.awaitsRelief()) {
        held.add(due);
      } else if (due.waitedInVain) {
        unfunded.add(due);
      } else {
        send.accept(due);
      }
    }
    if (now - sweptAt >= SWEEP_EVERY) {
      sweptAt = now;
      held.sweep(now, giveUp);
      unfunded.sweep(now, giveUp);
    }
    if (unfunded.size() > 0) {
      unfunded.release(budget.take(unfunded.size(), now), send);
    }
    int allowed = held.size() + pausing.size() < CROWD ? CROWD : PROBES + 2 * passed;
    passed = 0;
    held.release(allowed, send);
  }

  void drainTo(Queue<Pending<?>> queue) {
    queue.addAll(pausing);
    pausing.clear();
    held.release(held.size(), queue::add);
    unfunded.release(unfunded.size(), queue::add);
  }
}
