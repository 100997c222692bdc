package dev.unpick.node.services;

import com.sun.management.ThreadMXBean;
import dev.unpick.core.CodeInvocation;
import dev.unpick.sdk.Context;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What a thread may still spend in a service's code. {@link Metering} makes that code pay one step
 * for each call and each turn of a loop, and count its own depth, so the same handler on the same
 * input stops at the same place on every machine. A thread that never calls {@link #refill} has no
 * limit.
 */
public final class Fuel {
  /** Enough to scan, sort and rewrite the most rows that a handler may touch. */
  public static final long STEPS = 2_000_000;

  /** Of nested calls of the service's own methods. One with a large frame counts as several. */
  public static final int DEPTH = 20_000;

  /** A loop can fill the heap, or copy a growing string for hours, within its steps. */
  public static final long ALLOCATED_BYTES = 128L << 20;

  /** For locks, queues and futures together. Unlike the other limits, it depends on timing. */
  public static final Duration WAITING = Duration.ofSeconds(1);

  /**
   * Room for {@link #DEPTH} interpreted calls with 3 KB of the JDK's frames between each two, and
   * the engine's below them. Only the pages that are used take memory.
   */
  private static final long STACK_BYTES = 64L << 20;

  private static final Duration SET_UP_WAITING = Duration.ofSeconds(30);
  private static final long SET_UP_STEPS = 200 * STEPS;
  private static final long STEPS_BETWEEN_MEMORY_CHECKS = 64;
  private static final long NOT_MEASURED = -1;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<Fuel> OF_OTHER_THREADS = ThreadLocal.withInitial(Fuel::endless);

  private long budget;
  private long steps;
  private int depth;
  private int deepest = Integer.MAX_VALUE;
  private long allocatedAtStart = NOT_MEASURED;
  private long allocatedAtPause;
  private long waitingNanos;
  private boolean inHandler;
  private @Nullable Context context;
  private @Nullable String stoppedFor;

  private Fuel(long budget, long waitingNanos) {
    this.waitingNanos = waitingNanos;
    this.budget = budget;
    this.steps = budget;
  }

  private static Fuel endless() {
    return new Fuel(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Thrown through every catch and finally block of the service, to the engine. */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Exhausted(String message) {
      super(message);
    }
  }

  private static final class MeteredThread extends Thread {
    Fuel fuel = endless();
    final AtomicLong refills = new AtomicLong();
    final AtomicReference<@Nullable CodeInvocation> piece = new AtomicReference<>();

    MeteredThread(String name, Runnable task) {
      super(null, task, name, STACK_BYTES);
      setDaemon(true);
    }
  }

  /** An unstarted daemon thread on which a handler reaches its limits before the stack's end. */
  public static Thread thread(String name, Runnable task) {
    return new MeteredThread(name, task);
  }

  /** Called by metered code on entering a method. */
  public static Fuel current() {
    return Thread.currentThread() instanceof MeteredThread thread
        ? thread.fuel
        : OF_OTHER_THREADS.get();
  }

  private void makeCurrent() {
    if (Thread.currentThread() instanceof MeteredThread thread) {
      thread.fuel = this;
    } else {
      OF_OTHER_THREADS.set(this);
    }
  }

  /** Gives this thread one handler's budget. This is a host's {@code Settings.beforeHandler}. */
  public static void refill() {
    if (Thread.currentThread() instanceof MeteredThread thread) {
      thread.refills.lazySet(thread.refills.get() + 1);
    }
    Fuel fuel = current();
    fuel.budget = STEPS;
    fuel.steps = STEPS;
    fuel.depth = 0;
    fuel.deepest = DEPTH;
    fuel.allocatedAtStart = NOT_MEASURED;
    fuel.waitingNanos = WAITING.toNanos();
    fuel.inHandler = false;
    fuel.stoppedFor = null;
  }

  /** It stands still while the thread is inside one handler. Any thread may ask. */
  public static long refillsOf(Thread thread) {
    return thread instanceof MeteredThread metered ? metered.refills.get() : 0;
  }

  /** Notes what this thread is about to run. */
  public static void note(CodeInvocation piece) {
    if (Thread.currentThread() instanceof MeteredThread thread) {
      thread.piece.lazySet(piece);
    }
  }

  /** What a thread began last. Any thread may ask. */
  public static @Nullable CodeInvocation pieceOf(Thread thread) {
    return thread instanceof MeteredThread metered ? metered.piece.get() : null;
  }

  /** Whether this is a handler's budget, and not that of a tool or of code that runs once. */
  boolean isHandlers() {
    return budget == STEPS;
  }

  /** Null outside a handler. */
  @Nullable Context context() {
    return context;
  }

  void endHandler() {
    context = null;
  }

  void beginHandler(Context given) {
    if (!(Thread.currentThread() instanceof MeteredThread)) {
      throw new IllegalStateException("A metered handler needs a thread from Fuel.thread");
    }
    inHandler = true;
    context = given;
  }

  /** Called by metered code on entering a method. Returns the depth inside it. */
  public int enter(int frames) {
    int inside = depth + frames;
    if (inside > deepest) {
      throw stop("nesting " + DEPTH + " calls");
    }
    resume(inside);
    return inside;
  }

  /** Called by metered code before it returns. */
  public void leave(int inside, int frames) {
    depth = inside - frames;
  }

  /**
   * Called by metered code before jumping back. It sets the depth, since the JDK may have caught
   * what a deeper method threw.
   */
  public void resume(int inside) {
    depth = inside;
    spend();
  }

  void spend() {
    if (--steps < 0) {
      throw exhausted();
    }
    if (steps % STEPS_BETWEEN_MEMORY_CHECKS == 0 && isHandlers()) {
      checkMemory();
    }
  }

  /**
   * Called by metered code before a catch or finally block. Where the stack or the heap runs out
   * differs from run to run, so a handler may not carry on from there either.
   */
  public static void caught(Throwable thrown, Fuel fuel, int inside) {
    if (thrown instanceof VirtualMachineError error) {
      throw error;
    }
    if (!fuel.equals(current())) {
      endSetUp(fuel); // An initializer has thrown.
    }
    fuel.resume(inside);
  }

  /** Called by a service's own code before it reads the clock or draws a random number. */
  public void refuseInHandler(String call) {
    if (inHandler) {
      throw stop(
          "calling %s, which a replay could not repeat. Use its context's now, random or id"
              .formatted(call));
    }
  }

  /**
   * Starts a separate budget for code that runs once, such as a class's initializer. Otherwise the
   * first handler to use the class would pay for it, and its replay would not.
   *
   * @return what to pass to {@link #endSetUp}
   */
  public static Fuel beginSetUp() {
    Fuel interrupted = current();
    interrupted.pause();
    new Fuel(SET_UP_STEPS, SET_UP_WAITING.toNanos()).makeCurrent();
    return interrupted;
  }

  public static void endSetUp(Fuel interrupted) {
    interrupted.unpause();
    interrupted.makeCurrent();
  }

  static long waitingNanosLeft() {
    return current().waitingNanos;
  }

  static void spendWaiting(long nanos) {
    Fuel fuel = current();
    fuel.waitingNanos -= nanos;
    if (fuel.waitingNanos <= 0) {
      throw fuel.stop("waiting too long for a lock, a queue or another thread");
    }
  }

  private void checkMemory() {
    if (allocatedAtStart == NOT_MEASURED) {
      allocatedAtStart = THREADS.getCurrentThreadAllocatedBytes();
    } else if (allocated() > ALLOCATED_BYTES) {
      throw stopForMemory();
    }
  }

  /** What the engine allocates for a handler depends on its caches, and so does not count. */
  void pause() {
    allocatedAtPause = allocated();
  }

  void unpause() {
    if (allocatedAtStart != NOT_MEASURED) {
      allocatedAtStart += allocated() - allocatedAtPause;
    }
  }

  private long allocated() {
    return allocatedAtStart == NOT_MEASURED
        ? 0
        : THREADS.getCurrentThreadAllocatedBytes() - allocatedAtStart;
  }

  /**
   * Blames the handler only if the heap, which has just been collected, had room for all that it
   * may allocate. A heap that others have filled must not fail an action.
   */
  RuntimeException blameOrRethrow(OutOfMemoryError error) {
    Runtime heap = Runtime.getRuntime();
    long free = heap.maxMemory() - heap.totalMemory() + heap.freeMemory();
    boolean fitsNoHeap = String.valueOf(error.getMessage()).contains("exceeds");
    if (!fitsNoHeap && free + allocated() < Math.min(ALLOCATED_BYTES, heap.maxMemory() / 4)) {
      throw error;
    }
    return stopForMemory();
  }

  private Exhausted stopForMemory() {
    return stop("allocating " + (ALLOCATED_BYTES >> 20) + " MB");
  }

  Exhausted stop(String reason) {
    stoppedFor = stoppedFor == null ? reason : stoppedFor;
    steps = 0;
    return exhausted();
  }

  /** Code of the JDK can swallow a stop, and let the handler return as if nothing had happened. */
  void throwIfStopped() {
    if (stoppedFor != null || steps < 0) {
      throw exhausted();
    }
  }

  private Exhausted exhausted() {
    return new Exhausted(
        "The service's code was stopped after "
            + (stoppedFor == null ? budget + " calls and turns of loops" : stoppedFor));
  }
}
