package dev.unpick.storage.file;

import dev.unpick.storage.error.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One store's background threads, and its first failure. After a failure no further task runs, so
 * that a checkpoint can never be built on top of a write that went missing.
 */
public final class Background implements AutoCloseable {
  private static final long IDLE_SECONDS = 30;

  private final List<ThreadPoolExecutor> executors = new CopyOnWriteArrayList<>();
  private final AtomicReference<@Nullable StoreException> failure = new AtomicReference<>();

  /** A queue of tasks. Whoever submits to it bounds their number. */
  public Lane lane(String name, int threads) {
    var executor =
        new ThreadPoolExecutor(
            threads,
            threads,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("store-" + name + "-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    executors.add(executor);
    return new Lane(executor);
  }

  public void throwIfFailed() {
    StoreException first = failure.get();
    if (first != null) {
      throw first;
    }
  }

  /** Waits for a task, and throws what it threw. */
  public static <T> T await(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StoreException cause ? cause : e;
    }
  }

  /** Abandons queued tasks, interrupts running ones, and waits until they have ended. */
  @Override
  public void close() {
    executors.forEach(ThreadPoolExecutor::shutdownNow);
    executors.forEach(ThreadPoolExecutor::close);
  }

  /** Tasks that start in the order of their submission. */
  public final class Lane {
    private final ThreadPoolExecutor executor;

    private Lane(ThreadPoolExecutor executor) {
      this.executor = executor;
    }

    /** Runs a task whose failure is the store's failure. */
    public void run(Runnable task) {
      var _ = start(task);
    }

    /** As {@link #run}, for a task that somebody may wait for. */
    public CompletableFuture<?> start(Runnable task) {
      return supply(
          () -> {
            task.run();
            return task;
          });
    }

    /** As {@link #start}, with a result. */
    public <T> CompletableFuture<T> supply(Supplier<T> task) {
      var result = new CompletableFuture<T>();
      executor.execute(
          () -> {
            try {
              throwIfFailed();
              result.complete(task.get());
            } catch (RuntimeException | Error e) {
              var cause =
                  e instanceof StoreException known
                      ? known
                      : new StoreException("Background work failed: " + e, e);
              failure.compareAndSet(null, cause);
              result.completeExceptionally(cause);
            }
          });
      return result;
    }
  }
}
