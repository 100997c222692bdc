package dev.unpick.replication.link;

import java.util.ArrayList;
import java.util.List;

/** Holds back what a thread writes during a task, so that each socket or file gets one write. */
public final class Cork {
  private static final ThreadLocal<Cork> OF_THREAD = ThreadLocal.withInitial(Cork::new);

  /** Keeps what it is given until it is flushed. */
  public interface Flushable {
    void flush();
  }

  private final List<Flushable> held = new ArrayList<>();
  private int depth;

  private Cork() {}

  public static void around(Runnable task) {
    Cork cork = OF_THREAD.get();
    cork.depth++;
    try {
      task.run();
    } finally {
      if (--cork.depth == 0) {
        while (!cork.held.isEmpty()) {
          cork.held.removeLast().flush();
        }
      }
    }
  }

  /** Returns false if the caller has to flush it at once. */
  public static boolean holds(Flushable target) {
    Cork cork = OF_THREAD.get();
    if (cork.depth > 0 && !cork.held.contains(target)) {
      cork.held.add(target);
    }
    return cork.depth > 0;
  }
}
