package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.Stores;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.standin.Received;
import dev.unpick.lab.standin.StandIns;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.RepairView;
import dev.unpick.oracle.Report;
import dev.unpick.storage.DiskStore;
import dev.unpick.verify.ClusterCopy;
import dev.unpick.verify.RepairVerifier;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Judges a stopped cluster that has been restored, and what its receivers got from every history.
 */
final class RestoreAudit {
  /** A stand-in may take this long over a request of a node that has just died. */
  private static final long LATE_MICROS = 1_000_000;

  private RestoreAudit() {}

  static long sentSince(Testbed bed, long micros) throws IOException {
    return StandIns.received(bed.receivers()).stream()
        .filter(it -> it.atMicros() > micros + LATE_MICROS)
        .count();
  }

  /**
   * @param repairs all done, newest first
   */
  static void judge(
      Testbed bed,
      List<RepairView> repairs,
      Acknowledgements acknowledgements,
      Figures figures,
      Consumer<String> warn)
      throws IOException {
    try (var stores = new Stores(bed);
        var coordinator =
            DiskStore.openReadOnly(
                bed.storeFolders(bed.cluster().groups().getFirst()).getFirst())) {
      Acknowledgements.Audit writes = acknowledgements.audit(stores.all());
      var copy =
          new ClusterCopy(
              Instant.now(),
              bed.catalog(),
              Stream.concat(Stream.of(coordinator), stores.all().stream()).toList());
      Report report = new RepairVerifier(copy, repairs.getFirst().id(), null).oracle().check();
      report.examples().forEach(warn);
      List<Received> received = StandIns.received(bed.receivers());
      List<Received> twice = heldTwice(received);
      twice.stream().limit(10).forEach(it -> warn.accept("A receiver holds this twice: " + it));
      figures
          .error("lost_writes", writes.lost())
          .error("duplicate_effects", writes.doubled() + twice.size())
          .error("wrong_cells", report.wrongCells())
          .error("wrong_records", report.errors() - report.wrongCells())
          .put("acknowledged_writes", writes.acknowledged())
          .put("checked_actions", report.actions())
          .put("outside_effects_received", received.size());
    }
  }

  /** The sends that came while a like one stood, which nothing had voided or corrected. */
  static List<Received> heldTwice(List<Received> log) {
    var standing = new HashMap<List<String>, String>();
    var takenBack = new HashSet<String>();
    var twice = new ArrayList<Received>();
    for (Received each : log) {
      takenBack.addAll(each.amends());
      if (each.verb() == Attempt.Verb.SEND) {
        String earlier =
            standing.put(
                List.of(each.kind(), each.reference(), each.payload(), each.amends().toString()),
                each.key());
        if (earlier != null && !takenBack.contains(earlier)) {
          twice.add(each);
        }
      }
    }
    return twice;
  }
}
