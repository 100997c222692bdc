package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.model.history.Ruling;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The partitions that a repair has to wait for. Any may have a principal's requests or a handler's
 * actions. But a verdict names its action, and reaches further only by messages. A partition writes
 * to whoever reads a wrong cell, so no other can have joined unseen.
 */
final class Participants {
  /** So many are read in one step. Until all have been, every partition is waited for. */
  private static final int RULINGS_PER_STEP = 8;

  private final Repair repair;
  private final Verdicts verdicts;
  private final Reports reports;
  private final Set<Integer> named = new TreeSet<>();
  private int rulingsRead;

  Participants(Repair repair, Verdicts verdicts, Reports reports) {
    this.repair = repair;
    this.verdicts = verdicts;
    this.reports = reports;
  }

  /** Those that it has not reached, as far as the reports tell. */
  Set<Integer> bystanders() {
    // One with no rulings tells all of them of a lapse.
    if (repair.redo != null
        || repair.rulings.isEmpty()
        || repair.rulings.stream()
            .anyMatch(it -> it instanceof Ruling.OnPrincipal || it instanceof Ruling.OnHandler)) {
      return Set.of();
    }
    for (int left = RULINGS_PER_STEP; left > 0 && rulingsRead < repair.rulings.size(); left--) {
      verdicts.at(repair, rulingsRead++).forEach(it -> named.add(it.action().partition()));
    }
    if (rulingsRead < repair.rulings.size()) {
      return Set.of();
    }
    repair.rulingsOf(Ruling.Relapses.class).forEach(it -> named.addAll(it.partitions()));
    // An overtaker of release 0.5.0 leaves it work wherever that has published.
    named.addAll(repair.overtakenIn.keySet());
    var rest = new HashSet<>(reports.partitions());
    for (var reached = new ArrayDeque<>(named); !reached.isEmpty(); ) {
      int partition = reached.remove();
      Report.Progress progress = reports.of(partition, repair.epoch());
      if (rest.remove(partition) && progress != null) {
        reached.addAll(progress.sent().keySet());
      }
    }
    return rest;
  }
}
