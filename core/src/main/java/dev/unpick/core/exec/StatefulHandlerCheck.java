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

  private final AtomicReference<@Nullable Charge> charge = new AtomicReference<>();

  @Nullable Charge charge() {
    return charge.get();
  }

  void forGood() {
    charge.set(new Charge(null, Set.of()));
  }

  /** An earlier charge stands. */
  void unlessItReads(String input, Set<Object> unmade) {
    charge.compareAndSet(null, new Charge(input, unmade));
  }

  void lift(Charge answered) {
    charge.compareAndSet(answered, null);
  }
}
