package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs JRaft's small tasks. For each new entry, a leader would wake one thread a follower only to
 * hand a request to the event loop, so the thread that appends does that itself. It holds the
 * node's lock and takes a replicator's, which is the order that JRaft uses everywhere.
 */
final class ClosurePool extends ThreadPoolExecutor {
  private static final String APPENDING_THREAD = "JRaft-NodeImpl-Disruptor-";

  /** There is no queue, and a task that is refused stalls a follower for good. */
  private static final int MAX_THREADS = 4096;

  private static final ClosurePool SHARED = new ClosurePool();
  private static final Set<String> GROUPS = ConcurrentHashMap.newKeySet();

  /** Bound inside a task, which may submit another while it holds the log's lock. */
  private static final ScopedValue<Boolean> NESTED = ScopedValue.newInstance();

  private ClosurePool() {
    super(
        0,
        MAX_THREADS,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name("raft-closure-", 0).daemon().factory());
  }

  /** JRaft's registry takes each name once, and never forgets one. */
  static void serve(String group) {
    if (GROUPS.add(group)) {
      ThreadPoolsFactory.registerThreadPool(group, SHARED);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread().getName().startsWith(APPENDING_THREAD) && !NESTED.isBound()) {
      ScopedValue.where(NESTED, true).run(task);
    } else {
      super.execute(task);
    }
  }
}
