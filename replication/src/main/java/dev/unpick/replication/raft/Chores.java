package dev.unpick.replication.raft;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Has a process's replicas take turns with the syncs that nobody waits for. Hundreds of those at
 * once would keep the shared log, and so every vote and commit, waiting for seconds. Thread-safe.
 */
final class Chores {
  static final int AT_ONCE = 4;

  private final Executor later;
  private final Set<Runnable> working = new HashSet<>();
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();

  /**
   * @param later runs a task that does not block, but not inside the call
   */
  Chores(Executor later) {
    this.later = later;
  }

  /**
   * Returns whether the replica has its turn now. If not, it is run once that has come.
   *
   * @param replica the same object each time
   */
  synchronized boolean ask(Runnable replica) {
    if (working.size() < AT_ONCE) {
      return working.add(replica);
    }
    waiting.add(replica);
    return false;
  }

  /** Ends a replica's turn, or its wait for one. It may be said again. */
  synchronized void end(Runnable replica) {
    waiting.remove(replica);
    if (working.remove(replica) && !waiting.isEmpty()) {
      Runnable next = waiting.removeFirst();
      working.add(next);
      later.execute(next);
    }
  }
}
