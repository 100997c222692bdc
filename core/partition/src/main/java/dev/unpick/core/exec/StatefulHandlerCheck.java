package dev.unpick.core.exec;

import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Whether a handler seems to have kept something that it read, so that no later run would record
 * that read. Thread-safe.
 */
public final class StatefulHandlerCheck {
  /**
   * @param input the only one with which it may still run, to show that it does make these reads;
   *     null if there is no doubt
   */
  record Charge(@Nullable String input, Set<Object> unmade) {}

  /** The action that can answer a charge may have been abandoned. */
  private static final long PATIENCE_MICROS = 30_000_000;

  private final AtomicReference<@Nullable Charge> charge = new AtomicReference<>();

  /** The charge whose action has yet to run to its end, and since when others wait for that. */
  private @Nullable Charge unanswered;

  private long awaitedSince;

  @Nullable Charge charge() {
    return charge.get();
  }

  void forGood() {
    charge.set(new Charge(null, Set.of()));
  }

  /** An earlier charge stands. */
  synchronized void unlessItReads(String input, Set<Object> unmade) {
    var made = new Charge(input, unmade);
    if (charge.compareAndSet(null, made)) {
      unanswered = made;
      awaitedSince = 0;
    }
  }

  /** The action of a charge has run to its end. */
  synchronized void answered(Charge made) {
    unanswered = made.equals(unanswered) ? null : unanswered;
  }

  /** Whether an input should wait, since it would fail on a charge that may yet be lifted. */
  public boolean defers(String input, long now) {
    return charge.get() != null && isAwaited(input, now);
  }

  private synchronized boolean isAwaited(String input, long now) {
    if (unanswered == null || input.equals(unanswered.input)) {
      return false;
    }
    awaitedSince = awaitedSince == 0 ? now : awaitedSince;
    return Math.abs(now - awaitedSince) < PATIENCE_MICROS;
  }

  void lift(Charge answered) {
    charge.compareAndSet(answered, null);
  }
}
