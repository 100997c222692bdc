package dev.unpick.node.replica;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tasks that repeat. An executor would end one for good at its first failure, and tell nobody. */
public final class PeriodicTasks {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTasks.class);

  private PeriodicTasks() {}

  /** An exception is logged, and the task goes on. An error halts the node, as on any thread. */
  public static void repeat(
      ScheduledExecutorService executor, Duration first, Duration pause, Runnable task) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> run(task), first.toMillis(), pause.toMillis(), TimeUnit.MILLISECONDS);
  }

  private static void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOG.warn("A task failed, and will be tried again", e);
    } catch (Error e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
