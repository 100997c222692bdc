package dev.unpick.lab.faults;

import dev.unpick.backup.Cut;
import dev.unpick.backup.Incarnation;
import dev.unpick.backup.Window;
import dev.unpick.lab.bench.Checker;
import dev.unpick.lab.bench.Disaster;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.RepairClock;
import dev.unpick.lab.bench.Stores;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.lab.load.Acknowledgements;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.standin.OutsideAudit;
import dev.unpick.lab.standin.Received;
import dev.unpick.lab.standin.StandIns;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Archive;
import dev.unpick.oracle.Report;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.file.Folders;
import dev.unpick.verify.ClusterCopy;
import dev.unpick.verify.RepairVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Judges a stopped cluster that has been restored, and what its receivers got from every history.
 */
final class RestoreAudit {
  /** A stand-in may take this long over a request of a node that has just died. */
  private static final long LATE_MICROS = 1_000_000;

  private static final int CUTS = 10;
  private static final int PAGE = 4096;

  private RestoreAudit() {}

  static long sentSince(Testbed bed, long micros) throws IOException {
    return StandIns.received(bed.receivers()).stream()
        .filter(it -> it.atMicros() > micros + LATE_MICROS)
        .count();
  }

  /**
   * @param repairs all done or discarded, newest first
   * @param lost for each restore, the time from its cut until no old node ran
   */
  static void judge(
      Testbed bed,
      List<RepairView> repairs,
      List<Span> lost,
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
      var outside = new OutsideAudit();
      outside.recall(stores.all(), repairs);
      Set<String> neverRan = ConcurrentHashMap.newKeySet();
      RepairView lastDone = repairs.stream().filter(RepairClock::isDone).findFirst().orElseThrow();
      Report report =
          new RepairVerifier(copy, lastDone.id(), null)
              .oracle()
              .withCallsInFlight((caller, call) -> neverRan.add(caller + " " + call))
              .onEffect(outside)
              .check();
      neverRan.stream().limit(10).forEach(it -> warn.accept("This call never ran: " + it));
      report.examples().forEach(warn);
      List<Received> received = StandIns.received(bed.receivers());
      List<Received> twice = heldTwice(received);
      twice.stream().limit(10).forEach(it -> warn.accept("A receiver holds this twice: " + it));
      OutsideAudit.Report effects =
          outside.check(
              bed.catalog(),
              stores.all(),
              repairs,
              outside.leaveOutLostWork(received, it -> isWithin(lost, it)));
      Checker.report(effects, figures, warn);
      figures
          .error("broken_calls", neverRan.size())
          .error("lost_writes", writes.lost())
          .error("duplicate_effects", writes.doubled() + twice.size())
          .error("wrong_cells", report.wrongCells())
          .error("wrong_records", report.errors() - report.wrongCells())
          .put("acknowledged_writes", writes.acknowledged())
          .put("checked_actions", report.actions())
          .put("outside_effects_received", received.size())
          .put("outside_effects_compared", effects.receivers().received());
    }
  }

  private static boolean isWithin(List<Span> lost, Received request) {
    return lost.stream()
        .anyMatch(
            it ->
                it.fromMicros() - LATE_MICROS <= request.atMicros()
                    && request.atMicros() <= it.toMicros() + LATE_MICROS);
  }

  /** The last cut has every acknowledged write, and none has a call without its caller. */
  static void judgeCuts(
      Testbed bed, Acknowledgements acknowledgements, RandomGenerator random, Figures figures) {
    try (var disaster = Disaster.of(bed)) {
      List<Window> windows = disaster.backup().incarnation(Incarnation.FIRST).windows();
      figures.put("backup_windows", windows.size());
      withStores(
          bed,
          disaster.backup().latestCut(),
          stores -> figures.error("lost_writes", acknowledgements.audit(stores).lost()));
      for (int count = 0; count < CUTS; count++) {
        Window window = Loops.pick(windows, random);
        Cut cut =
            disaster.cutAt(random.nextLong(window.earliestMicros(), window.latestMicros() + 1));
        withStores(bed, cut, stores -> figures.error("broken_calls", orphans(stores)));
      }
    }
  }

  private static void withStores(Testbed bed, Cut cut, Consumer<List<DiskStore>> check) {
    Path folder = bed.folder().resolve("cut");
    List<DiskStore> partitions =
        cut.restoreInto(folder).stores().tailMap(1).values().stream()
            .map(DiskStore::openReadOnly)
            .toList();
    try {
      check.accept(partitions);
    } finally {
      partitions.forEach(DiskStore::close);
      Folders.delete(folder);
    }
  }

  private static long orphans(List<DiskStore> partitions) {
    return partitions.stream()
        .map(Archive::new)
        .flatMap(
            archive ->
                Stream.iterate(
                    archive.actions(0, PAGE),
                    page -> !page.isEmpty(),
                    page -> archive.actions(page.getLast().position().clock(), PAGE)))
        .flatMap(List::stream)
        .filter(
            action ->
                action.origin() instanceof Origin.Called call
                    && call.parent().isLive()
                    && partitions.get(call.parent().partition() - 1).record(call.parent().clock())
                        == null)
        .count();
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
