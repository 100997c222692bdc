package dev.unpick.replication.link;

import java.util.ArrayList;
import java.util.List;

/** Holds back a thread's frames during a task, so that each connection gets one write for all. */
public final class Cork {
  private static final ThreadLocal<Cork> OF_THREAD = ThreadLocal.withInitial(Cork::new);

  private final List<Connection> held = new ArrayList<>();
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

  /** Returns false if this thread has to flush the connection itself. */
  static boolean holds(Connection connection) {
    Cork cork = OF_THREAD.get();
    if (cork.depth > 0 && !cork.held.contains(connection)) {
      cork.held.add(connection);
    }
    return cork.depth > 0;
  }
}
