package dev.unpick.core.coordinator;

import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gathers the reports of losses, since the redo begins anew in all partitions whenever some are
 * heeded. After a restore every partition has one. Each round then waits for as many as all before
 * it had, or until they stop coming. A report that waits is only a slow message.
 */
final class LossReports {
  private static final long PATIENCE_MICROS_PER_LOSS = 2_000;

  record Loss(int partition, Report report, Lineage.Footing footing) {}

  private final Map<Integer, Loss> waiting = new TreeMap<>();
  private int heeded;
  private long grewAt;

  void add(Loss loss, long now) {
    if (waiting.put(loss.partition, loss) == null) {
      grewAt = now;
    }
  }

  List<Loss> takeDue(boolean isRedoing, long now) {
    heeded = isRedoing ? heeded : 0;
    if (waiting.size() < heeded && Math.abs(now - grewAt) < heeded * PATIENCE_MICROS_PER_LOSS) {
      return List.of();
    }
    List<Loss> due = List.copyOf(waiting.values());
    waiting.clear();
    heeded += due.size();
    return due;
  }
}
