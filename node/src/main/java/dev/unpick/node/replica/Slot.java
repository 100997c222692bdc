package dev.unpick.node.replica;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Where one replica takes its turns, one at a time. Any thread may call its methods. */
abstract class Slot {
  /** What a turn returns when it was the last. */
  static final long DONE = Long.MIN_VALUE;

  /** Whether the next turn is to come at once. */
  volatile boolean woken;

  private volatile @Nullable Thread thread;
  private volatile long turns;
  private LongSupplier turn = () -> DONE;
  private CompletableFuture<Slot> end = new CompletableFuture<>();

  /** Null between turns. */
  final @Nullable Thread thread() {
    return thread;
  }

  /** It stands still while a turn is stuck. */
  final long turns() {
    return turns;
  }

  /** Has the next turn come soon. */
  abstract void wake();

  /** Has turns taken until {@link #takeTurn} returns {@link #DONE}. */
  abstract void begin();

  /**
   * Has turns taken until one returns {@link #DONE} or throws. It may then be started again.
   *
   * @param each returns the nanoseconds until the next one is due
   * @return completes exceptionally with what the last turn threw
   */
  final CompletableFuture<?> start(LongSupplier each) {
    var ending = new CompletableFuture<Slot>();
    turn = each;
    end = ending;
    begin();
    return ending;
  }

  /**
   * Returns the nanoseconds until the next. The slot may have been started again, if it is done.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Turns never overlap.
  final long takeTurn() {
    woken = false;
    thread = Thread.currentThread();
    long sleep = DONE;
    Throwable failure = null;
    try {
      sleep = turn.getAsLong();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    thread = null;
    turns++;
    if (sleep == DONE) {
      var _ = failure == null ? end.complete(this) : end.completeExceptionally(failure);
    }
    return sleep;
  }
}
