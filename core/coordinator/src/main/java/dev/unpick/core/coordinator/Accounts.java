package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.model.api.Claimed;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Grants the partitions' claims for as long as all that one approval has caused is within it. */
final class Accounts {
  private final RepairStore repairStore;
  private final Reports reports;
  private final SecondApproval second;

  /**
   * What is claimed on one approval, granted or not.
   *
   * @param askers the repairs with a claim that is not granted
   * @param spenders those of them that do more than retract claims
   */
  private record Request(TreeMap<String, Claimed> all, Set<Long> askers, Set<Long> spenders) {
    RepairView.Total total() {
      Claimed sum = all.values().stream().reduce(Claimed.NONE, Claimed::plus);
      return new RepairView.Total(sum.count(), sum.money());
    }
  }

  Accounts(RepairStore repairStore, Reports reports, SecondApproval second) {
    this.repairStore = repairStore;
    this.reports = reports;
    this.second = second;
  }

  /** Call it in each step, before the directives are sent. */
  void run(long now) {
    var needed = new TreeMap<Long, RepairView.Total>();
    var waiting = new TreeSet<Long>();
    requests()
        .forEach(
            (id, request) -> {
              Repair payer = repairStore.findOrThrow(id);
              if (request.all.equals(payer.granted)) {
                return;
              }
              // A call that runs as a repair has corrected it can claim before that one ends.
              // One that has yet to publish has only the number of a lost repair that had.
              if ((payer.phase().isOpen()
                      && payer.createdMicros <= repairStore.coordinatorState().wentBackMicros)
                  || (payer.isWithheld()
                      && (payer.phase().isStopped() || payer.hasUnansweredStop()))
                  || request.askers.stream()
                      .anyMatch(it -> repairStore.is(it, Phase::isApplying))) {
                waiting.addAll(request.askers);
                return;
              }
              LostOrders.notePublished(repairStore, payer, now);
              endIfLapsed(payer, request, now);
              RepairView.Total total = request.total();
              if (covers(payer, total)) {
                Claimed before = payer.allGranted();
                payer.granted = request.all;
                reports.outdateClaimsOf(request.askers);
                second.noteGranted(payer, payer.allGranted().beyond(before));
                repairStore.save(payer);
              } else {
                needed.put(shownFor(payer), total);
                request.askers.stream()
                    .filter(it -> it != payer.id)
                    .forEach(it -> needed.put(it, total));
                waiting.addAll(request.askers);
              }
            });
    repairStore.overLimit = waiting;
    needed.forEach((id, total) -> note(repairStore.findOrThrow(id), total));
    if (reports.all(_ -> true)) {
      repairStore
          .inHand(it -> it.needed != null && !needed.containsKey(it.id) && isWaitOver(it))
          .forEach(it -> note(it, null));
    }
  }

  private boolean covers(Repair payer, RepairView.Total total) {
    return payer.approved.limits().excess(total) == null && second.allows(payer, total);
  }

  /** That no claim is in sight proves nothing to a new leader, whose stored reports may lack it. */
  private boolean isWaitOver(Repair repair) {
    Repair payer = repairStore.payerOf(repair);
    return reports.hasHeardAll()
        || payer.isWithheld()
        || covers(payer, Objects.requireNonNull(repair.needed));
  }

  /** Null if a repair's approval still covers new claims. */
  private @Nullable String whyLapsed(Repair payer, Request request) {
    if (payer.phase() == Phase.STOPPED
        && payer.hasUnansweredStop()
        && servesAnother(payer, request)) {
      return "It was stopped, and another order calls for the same outside effects. Apply repair %d to send them."
          .formatted(shownFor(payer));
    }
    if (payer.approved.lossesBefore() != repairStore.coordinatorState().losses
        && !request.spenders.isEmpty()
        && !payer.phase().isOpen()
        && payer.approved.isLimited()) {
      return "A resume or a restore may have lost count of what it had sent, so more may have left"
          + " than its total shows. Anything further needs a new approval.";
    }
    return null;
  }

  /**
   * Whether claims may do more than put back what a stopped repair had sent. It may have hidden the
   * changes of a repair that came before its take-back.
   */
  private boolean servesAnother(Repair stopped, Request request) {
    long takeBack = shownFor(stopped);
    return request.spenders.stream()
        .anyMatch(it -> stopped.mayHideOrders || it == stopped.id || it < takeBack);
  }

  private void endIfLapsed(Repair payer, Request request, long now) {
    String why =
        Objects.equals(payer.approved.limits().outside(), 0L) ? null : whyLapsed(payer, request);
    if (why != null) {
      payer.approved.allowNoMore();
      payer.record("lapse", new Control.Author("$unpick", why, ""), now);
      repairStore.save(payer);
    }
  }

  /** A stopped repair's wait is shown on its take-back. */
  private long shownFor(Repair payer) {
    return payer.reversedBy.stream()
        .filter(id -> repairStore.payerOf(repairStore.findOrThrow(id)).id == payer.id)
        .findFirst()
        .orElse(payer.id);
  }

  private void note(Repair repair, RepairView.@Nullable Total needed) {
    // A lost repair may have published under the number of one that has been discarded since.
    boolean hasEnded = Set.of(Phase.DONE, Phase.STOPPED, Phase.DISCARDED).contains(repair.phase());
    RepairView.Total shown = hasEnded ? needed : null;
    if (!Objects.equals(repair.needed, shown)) {
      repair.needed = shown;
      repairStore.save(repair);
    }
  }

  private Map<Long, Request> requests() {
    var requests = new TreeMap<Long, Request>();
    for (int partition : reports.partitions()) {
      claimsOf(reports.of(partition))
          .forEach(
              (id, claimed) -> {
                Repair repair = repairStore.find(id);
                if (repair != null) {
                  Repair payer = repairStore.payerOf(repair);
                  Request request =
                      requests.computeIfAbsent(
                          payer.id,
                          _ ->
                              new Request(
                                  new TreeMap<>(payer.granted), new TreeSet<>(), new TreeSet<>()));
                  request.all.put(keyOf(id, partition), claimed);
                  request.askers.add(id);
                  if (!claimed.onlyRetracts(
                      payer.granted.getOrDefault(keyOf(id, partition), Claimed.NONE))) {
                    request.spenders.add(id);
                  }
                }
              });
    }
    return requests;
  }

  private static Map<Long, Claimed> claimsOf(@Nullable Report report) {
    return report == null ? Map.of() : report.claims();
  }

  /** Whether any claim of a repair has been granted on its payer's approval. */
  static boolean hasGranted(Repair payer, long repair) {
    return payer.granted.keySet().stream().anyMatch(it -> it.startsWith(repair + "/"));
  }

  private static String keyOf(long repair, int partition) {
    return repair + "/" + partition;
  }

  /** By repair, the last claim of a report, if that is granted. A resume uses numbers again. */
  static Map<Long, Long> grants(RepairStore repairStore, int partition, @Nullable Report report) {
    if (report == null || report.moves().hasMore()) {
      return Map.of();
    }
    var grants = new TreeMap<Long, Long>();
    report
        .claims()
        .forEach(
            (id, claimed) -> {
              Repair repair = repairStore.find(id);
              if (repair != null
                  && claimed.equals(
                      repairStore.payerOf(repair).granted.get(keyOf(id, partition)))) {
                grants.put(id, claimed.number());
              }
            });
    return grants;
  }
}
