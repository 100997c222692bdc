package dev.unpick.node.services;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a thread may still spend in a service's code. {@link Metering} makes that code pay one step
 * for each call and each turn of a loop, so the same handler on the same input stops at the same
 * place on every machine. A thread that never calls {@link #refill} has no limit.
 */
public final class Fuel {
  /** Enough to scan, sort and rewrite the most rows that a handler may touch. */
  public static final long STEPS = 2_000_000;

  /** A loop can fill the heap, or copy a growing string for hours, within its steps. */
  public static final long ALLOCATED_BYTES = 128L << 20;

  /** For locks, queues and futures together. Unlike the other limits, it depends on timing. */
  public static final Duration WAITING = Duration.ofSeconds(1);

  private static final Duration SET_UP_WAITING = Duration.ofSeconds(30);
  private static final long SET_UP_STEPS = 200 * STEPS;
  private static final long STEPS_BETWEEN_MEMORY_CHECKS = 64;
  private static final long NOT_MEASURED = -1;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<Fuel> CURRENT =
      ThreadLocal.withInitial(() -> new Fuel(Long.MAX_VALUE, Long.MAX_VALUE));

  private long budget;
  private long steps;
  private long allocatedAtStart = NOT_MEASURED;
  private long waitingNanos;
  private @Nullable String otherLimit;

  private Fuel(long budget, long waitingNanos) {
    this.waitingNanos = waitingNanos;
    this.budget = budget;
    this.steps = budget;
  }

  /** Thrown through every catch and finally block of the service, to the engine. */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Exhausted(String message) {
      super(message);
    }
  }

  /** Gives this thread one handler's budget. This is a host's {@code Settings.beforeHandler}. */
  public static void refill() {
    Fuel fuel = CURRENT.get();
    fuel.budget = STEPS;
    fuel.steps = STEPS;
    fuel.allocatedAtStart = NOT_MEASURED;
    fuel.waitingNanos = WAITING.toNanos();
    fuel.otherLimit = null;
  }

  /** Called by metered code on entering a method and before jumping back. */
  public static void spend() {
    Fuel fuel = CURRENT.get();
    if (--fuel.steps < 0) {
      throw fuel.exhausted();
    }
    if (fuel.steps % STEPS_BETWEEN_MEMORY_CHECKS == 0 && fuel.budget == STEPS) {
      fuel.checkMemory();
    }
  }

  /**
   * Called by metered code before a catch or finally block. Where the stack or the heap runs out
   * differs from run to run, so a handler may not carry on from there either.
   */
  public static void caught(Throwable thrown) {
    if (thrown instanceof VirtualMachineError error) {
      throw error;
    }
    spend();
  }

  /**
   * Starts a separate budget for code that runs once, such as a class's initializer. Otherwise the
   * first handler to use the class would pay for it, and its replay would not.
   *
   * @return what to pass to {@link #endSetUp}
   */
  public static Fuel beginSetUp() {
    Fuel interrupted = CURRENT.get();
    CURRENT.set(new Fuel(SET_UP_STEPS, SET_UP_WAITING.toNanos()));
    return interrupted;
  }

  public static void endSetUp(Fuel interrupted) {
    interrupted.allocatedAtStart = NOT_MEASURED;
    CURRENT.set(interrupted);
  }

  static long waitingNanosLeft() {
    return CURRENT.get().waitingNanos;
  }

  static void spendWaiting(long nanos) {
    Fuel fuel = CURRENT.get();
    fuel.waitingNanos -= nanos;
    if (fuel.waitingNanos <= 0) {
      throw fuel.stop("waiting too long for a lock, a queue or another thread");
    }
  }

  private void checkMemory() {
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    if (allocatedAtStart == NOT_MEASURED) {
      allocatedAtStart = allocated;
    } else if (allocated - allocatedAtStart > ALLOCATED_BYTES) {
      throw stop("allocating " + (ALLOCATED_BYTES >> 20) + " MB");
    }
  }

  private Exhausted stop(String limit) {
    otherLimit = limit;
    steps = 0;
    return exhausted();
  }

  private Exhausted exhausted() {
    return new Exhausted(
        "The service's code was stopped after "
            + Objects.requireNonNullElse(otherLimit, budget + " calls and turns of loops"));
  }
}
