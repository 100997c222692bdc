package dev.unpick.node.replica;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads on which a node's replicas open and close their files. They must not be virtual:
 * replicas that load classes together would pin every carrier, and can then wait for ever for a
 * monitor that an unmounted thread is to have next. See journal/outside-check.md.
 */
final class FileThreads {
  /** They mostly wait for syncs, which the file system does together. */
  static final int COUNT = 48;

  private FileThreads() {}

  /** It has no threads while it has no work. */
  static Executor pool() {
    var pool =
        new ThreadPoolExecutor(
            COUNT,
            COUNT,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("replica-files-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
