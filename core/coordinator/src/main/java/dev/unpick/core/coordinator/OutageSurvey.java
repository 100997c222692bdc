package dev.unpick.core.coordinator;

import dev.unpick.core.flow.Callees;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.flow.Reach;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the services to which a decision in an absent partition could lead. An effect's result can
 * run any handler, so a service that is reached counts as a whole.
 */
final class OutageSurvey {
  private final Reports reports;
  private final Set<Integer> present = new TreeSet<>();
  private final Map<String, Flows> flows = new TreeMap<>();

  OutageSurvey(Reports reports) {
    this.reports = reports;
  }

  void take(int partition, Flows own) {
    if (isKnown(partition)) {
      flows.merge(serviceOf(partition), own, Flows::plus);
    }
    present.add(partition);
  }

  Set<Integer> unanswered() {
    return partitionsThat(it -> !present.contains(it));
  }

  /**
   * The partitions that some may lead to, and those themselves. Name all that have not answered.
   */
  Set<Integer> reachedFrom(Set<Integer> absent) {
    if (!isKnown(reports.partitions().size())) {
      return partitionsThat(_ -> true);
    }
    Set<String> reached = follow(absent);
    return partitionsThat(it -> absent.contains(it) || reached.contains(serviceOf(it)));
  }

  private Set<Integer> partitionsThat(Predicate<Integer> test) {
    return reports.partitions().stream()
        .filter(test)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Set<String> follow(Set<Integer> absent) {
    var sources = new TreeSet<String>();
    Callees called = Callees.NONE;
    for (int partition : absent) {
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
