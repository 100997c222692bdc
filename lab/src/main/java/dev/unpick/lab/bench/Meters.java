package dev.unpick.lab.bench;

import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Store;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.oracle.UnaffectedValues;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a benchmark measures of a repair, and the demo does not. Call its steps in order. */
final class Meters implements AutoCloseable {
  private static final int MAX_EXAMPLES = 10;

  private final Testbed bed;
  private final RowSample rows;
  private final boolean withKills;
  private final @Nullable Majorities majorities;
  private @Nullable Costs costs;
  private @Nullable ReadWatch reads;
  private @Nullable Span repair;

  /** Make it after the load, and before the cluster starts. */
  Meters(Testbed bed, Workload workload, boolean withKills) {
    this.bed = bed;
    List<Span> stretches =
        workload.history().stream()
            .map(Phase::span)
            .filter(span -> span.toMicros() > workload.sinceMicros())
            .toList();
    try (var stores = new Stores(bed)) {
      rows = RowSample.of(stores.all(), stretches);
    }
    List<List<String>> replicas =
        bed.cluster().groups().stream()
            .map(group -> group.replicas().stream().map(NodeSpec::name).toList())
            .toList();
    this.withKills = withKills;
    // Nobody says when exactly a node on another host was killed.
    majorities = withKills && !bed.isElsewhere() ? new Majorities(bed.catalog(), replicas) : null;
  }

  Majorities majorities() {
    return Objects.requireNonNull(majorities, "This run has no kills");
  }

  void trafficStarts(LoadGenerator live, int rate) {
    reads = new ReadWatch(bed, rows, rate);
    if (!withKills) {
      costs = new Costs(bed);
    } else if (majorities != null) {
      live.listen(majorities);
    }
  }

  void baselineStarts() {
    withCosts(Costs::baselineStarts);
  }

  void repairStarts() {
    withCosts(Costs::repairStarts);
    reads().keep(true);
  }

  void repairIsDone(Span span) {
    repair = span;
    reads().keep(false);
    withCosts(Costs::repairIsDone);
  }

  /** Waits, with the traffic running, for the work that the repair put off. */
  void awaitRest() {
    withCosts(Costs::awaitRest);
    close();
  }

  void report(long actions, Figures figures) {
    withCosts(finished -> finished.report(actions, figures));
  }

  /** The stores are those of the stopped cluster. */
  void check(
      List<Store> stores,
      List<RepairView> repairs,
      @Nullable PlantedFault fault,
      Figures figures,
      Consumer<String> warn) {
    List<UnaffectedValues.Sighting> seen = reads().sightings();
    if (fault != null) {
      seen = fault.spoilReads(seen, stores);
    }
    var values = new UnaffectedValues();
    seen.forEach(values::seen);
    UnaffectedValues.Audit audit = values.audit(stores, repairs, ForkJoinPool.commonPool());
    audit.wrong().stream().limit(MAX_EXAMPLES).forEach(read -> warn.accept("wrong_read: " + read));
    figures
        .error("wrong_reads_meanwhile", audit.wrong().size())
        .put("reads_meanwhile", seen.size())
        .put("reads_of_repaired_rows", audit.ofRepairedRows());
    if (majorities != null) {
      majorities.report(Objects.requireNonNull(repair), stores, figures);
    }
  }

  @Override
  public void close() {
    withCosts(Costs::close);
    if (reads != null) {
      reads.close();
    }
  }

  private ReadWatch reads() {
    return Objects.requireNonNull(reads, "The traffic has not started");
  }

  private void withCosts(Consumer<Costs> step) {
    if (costs != null) {
      step.accept(costs);
    }
  }
}
