package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.model.Catalog;
import dev.unpick.model.attach.Attached;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows blocks and unblockings until every partition enforces them. */
final class BlockWatch {
  private final Catalog catalog;
  private final RepairStore repairStore;
  private final Reports reports;
  private final Function<Repair, @Nullable RepairProgress> courses;

  BlockWatch(
      Catalog catalog,
      RepairStore repairStore,
      Reports reports,
      Function<Repair, @Nullable RepairProgress> courses) {
    this.catalog = catalog;
    this.repairStore = repairStore;
    this.reports = reports;
    this.courses = courses;
  }

  void confirmBlocks(long now) {
    if (repairStore.openIds().isEmpty()) {
      return;
    }
    long enforced = reports.all(_ -> true) ? reports.least(Report::blockVersion) : 0;
    for (Repair repair : repairStore.blocking(it -> it.blockVersion <= enforced)) {
      if (repair.blockVersion == 0 || lacking(repair).findAny().isEmpty()) {
        repair.blockedMicros = now;
        repairStore.save(repair);
      }
    }
  }

  void confirmEnds() {
    for (Repair repair : repairStore.inHand(Repair::isUnconfirmed)) {
      if (unconfirmedIn(repair).isEmpty()) {
        repairStore.confirmUnblocking(repair);
      }
    }
  }

  /** The partitions that may still refuse whom a repair has let in, and why. */
  Map<Integer, String> unconfirmedIn(Repair repair) {
    var reasons = new TreeMap<Integer, String>();
    for (int partition : repair.isUnconfirmed() ? reports.partitions() : List.<Integer>of()) {
      Report report = reports.of(partition);
      if (report == null || report.blockVersion() < repair.unblockVersion) {
        reasons.put(partition, "has not confirmed the unblocking");
      } else if (report.databaseLags()) {
        reasons.put(partition, "has not heard from its adapter");
      }
    }
    return reasons;
  }

  List<Integer> notBlocked(Repair repair) {
    return repair.blockedMicros != 0 || repair.blockVersion == 0
        ? List.of()
        : lacking(repair).toList();
  }

  private Stream<Integer> lacking(Repair repair) {
    return reports.partitions().stream()
        .filter(
            partition -> {
              Report report = reports.of(partition);
              return report == null
                  || report.blockVersion() < repair.blockVersion
                  || awaitsDatabase(repair, partition);
            });
  }

  /** An attached database's partition takes a repair's rulings once the database enforces them. */
  private boolean awaitsDatabase(Repair repair, int partition) {
    if (partition > catalog.partitionCount()
        || !Attached.is(catalog.ofPartition(partition).service())) {
      return false;
    }
    Report.Progress progress =
        courses.apply(repair) == null ? null : reports.of(partition, repair.epoch());
    return progress == null || progress.rulings() == 0;
  }
}
