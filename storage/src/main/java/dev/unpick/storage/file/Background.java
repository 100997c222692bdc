package dev.unpick.storage.file;

import dev.unpick.storage.error.StoreException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One store's background tasks, and its first failure. After a failure no further task runs, so
 * that a checkpoint can never be built on top of a write that went missing.
 */
public final class Background implements AutoCloseable {
  private static final long IDLE_SECONDS = 5;
  private static final String IDLE_NAME = "store";

  /** All stores share them. A task may wait for one of another lane, so only lanes have limits. */
  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name(IDLE_NAME).daemon().factory());

  private final AtomicReference<@Nullable StoreException> failure = new AtomicReference<>();

  // These and the lanes are guarded by this object's lock.
  private final Set<Thread> working = new HashSet<>();
  private boolean closed;

  /** A queue of tasks. Whoever submits to it bounds their number. */
  public Lane lane(String name, int threads) {
    return new Lane(name, threads);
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
  public synchronized void close() {
    closed = true;
    working.forEach(Thread::interrupt);
    boolean interrupted = false;
    while (!working.isEmpty()) {
      try {
        wait();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Tasks that start in the order of their submission. */
  public final class Lane {
    private final String name;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private int freeThreads;

    private Lane(String name, int threads) {
      this.name = IDLE_NAME + "-" + name;
      freeThreads = threads;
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
      execute(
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

    private void execute(Runnable task) {
      synchronized (Background.this) {
        tasks.add(task);
        if (freeThreads == 0) {
          return;
        }
        freeThreads--;
      }
      THREADS.execute(this::work);
    }

    private void work() {
      Thread.currentThread().setName(name);
      for (Runnable task; (task = next()) != null; ) {
        task.run();
      }
      Thread.currentThread().setName(IDLE_NAME);
    }

    private @Nullable Runnable next() {
      synchronized (Background.this) {
        Runnable task = closed ? null : tasks.poll();
        if (task == null) {
          freeThreads++;
          working.remove(Thread.currentThread());
          Background.this.notifyAll();
        } else {
          working.add(Thread.currentThread());
        }
        return task;
      }
    }
  }
}
