package dev.unpick.core.coordinator;

import dev.unpick.core.flow.Callees;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.flow.Reach;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the services to which a decision in an absent partition could lead. An effect's result can
 * run any handler, so a service that is reached counts as a whole.
 */
final class OutageSurvey {
  private final Reports reports;
  private final Set<Integer> present = new TreeSet<>();
  private final Map<String, Flows> flows = new TreeMap<>();
  private @Nullable Set<String> reached;

  OutageSurvey(Reports reports) {
    this.reports = reports;
  }

  void take(int partition, Flows own) {
    if (isKnown(partition)) {
      flows.merge(serviceOf(partition), own, Flows::plus);
    }
    reached = present.add(partition) ? null : reached;
  }

  /** These count as absent. */
  List<Integer> unanswered() {
    return reports.partitions().stream().filter(it -> !present.contains(it)).toList();
  }

  boolean reaches(int partition) {
    if (!present.contains(partition) || !isKnown(reports.partitions().size())) {
      return true;
    }
    if (reached == null) {
      reached = follow();
    }
    return reached.contains(serviceOf(partition));
  }

  private Set<String> follow() {
    var sources = new TreeSet<String>();
    Callees called = Callees.NONE;
    for (int partition : unanswered()) {
      sources.add(serviceOf(partition));
      called = called.plus(reports.callees(partition));
    }
    var found = new TreeSet<String>();
    while (found.addAll(Reach.of(sources, called, flows).fields().keySet())) {
      sources.addAll(found);
      for (String service : found) {
        called = called.plus(flows.getOrDefault(service, Flows.NONE).calls());
      }
    }
    return found;
  }

  /** A newer cluster file may have more services. */
  private boolean isKnown(int partition) {
    return partition <= reports.catalog().partitionCount();
  }

  private String serviceOf(int partition) {
    return reports.catalog().ofPartition(partition).name();
  }
}
