package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Quota;
import dev.unpick.model.api.Control;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Puts the verdicts that partitions ask for into follow-up repairs. A partition's verdicts must
 * keep their order, so it has one batch under way at a time. No other partition waits for that.
 */
final class FollowUpMaker {
  private static final Control.Author AUTOMATIC =
      new Control.Author(
          "$unpick",
          "Results of compensations, code that was missing, or calls whose caller was lost",
          "");

  /** With no repair for so long, all that the last one has caused may have been asked for. */
  private static final long FOLLOW_UP_MICROS = 250_000;

  /** Where no such pause comes, one is made this often. It may overtake a long repair. */
  private static final long FOLLOW_UP_BESIDE_REPAIR_MICROS = 2_000_000;

  /** A follow-up outdates every plan, so they are rarer while somebody may be reading one. */
  private static final long FOLLOW_UP_BESIDE_PLANS_MICROS = 60_000_000;

  /**
   * A follow-up costs every partition an epoch and a review, and holds back the postings of those
   * that it touches. So it waits this long for each result that could still join it.
   */
  private static final long GATHER_MICROS_PER_RESULT = 10_000;

  private static final long LONGEST_GATHERING_MICROS = 30_000_000;

  private final RepairStore repairStore;
  private final Reports reports;

  /** By partition, the repairs that may have its {@link CoordinatorState#followUpsUnderWay}. */
  private final Map<Integer, List<Long>> underWay = new HashMap<>();

  /** Since when a follow-up has waited only for further results, or 0. */
  private final Register<Long> gatheringSince;

  private long lastApplied;
  private long lastQuiet;

  /** When the last was made, or was seen to have ended. */
  private long lastFollowUp;

  private boolean lastPageWasFull;

  FollowUpMaker(Staging staging, RepairStore repairStore, Reports reports, long now) {
    gatheringSince =
        staging.register(Spaces.CONTROL, Tables.Control.GATHERING_SINCE, Codec.NUMBER, 0L);
    this.repairStore = repairStore;
    this.reports = reports;
    lastQuiet = now;
  }

  /** Call it in each step. Returns whether it has made any. */
  boolean advance(long now) {
    noteEnds(now);
    Repair applying = repairStore.applying();
    lastApplied = applying == null ? lastApplied : now;
    boolean isQuiet = applying == null && Math.abs(now - lastApplied) >= FOLLOW_UP_MICROS;
    lastQuiet = isQuiet ? now : lastQuiet;
    long sinceLast = Math.abs(now - lastFollowUp);
    boolean isOverdue =
        Math.min(sinceLast, Math.abs(now - lastQuiet)) >= FOLLOW_UP_BESIDE_REPAIR_MICROS
            && (applying == null || !OrderConflicts.goesAlone(applying));
    boolean sparesPlans =
        repairStore.openIds().size() > repairStore.approved().size()
            && sinceLast < FOLLOW_UP_BESIDE_PLANS_MICROS
            && !(isQuiet && (lastPageWasFull || hasFullPage()));
    return (isQuiet || isOverdue) && !sparesPlans && !gathers(now) && followUp(now);
  }

  private boolean gathers(long now) {
    long awaited = 0;
    boolean isAsked = false;
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report != null) {
        // A partition counts one more while a review may yet free some.
        awaited += Math.max(0, report.awaitedResults() - 1);
        isAsked |= asks(partition, report);
      }
    }
    long since = gatheringSince.get() == 0 ? now : gatheringSince.get();
    long patience = Math.min(awaited * GATHER_MICROS_PER_RESULT, LONGEST_GATHERING_MICROS);
    boolean gathers = isAsked && Math.abs(now - since) < patience;
    // A new leader's stored reports may ask for nothing.
    if (isAsked && gatheringSince.get() != (gathers ? since : 0)) {
      gatheringSince.set(gathers ? since : 0);
    }
    return gathers;
  }

  /** Whether a partition has verdicts that no follow-up has, and none under way. */
  private boolean asks(int partition, Report report) {
    CoordinatorState state = repairStore.coordinatorState();
    return !report.followUps().isEmpty()
        && !state.followUpsUnderWay.containsKey(partition)
        && report.firstFollowUp() + report.followUps().size()
            > state.followUpsTaken.getOrDefault(partition, 0L);
  }

  /** A new leader does not know whose an open follow-up is, and takes it for everybody's. */
  private void noteEnds(long now) {
    Map<Integer, Long> stored = repairStore.coordinatorState().followUpsUnderWay;
    if (stored.isEmpty()) {
      return;
    }
    Set<Long> open =
        repairStore.inHand(it -> it.phase().isApproved()).stream()
            .filter(it -> it.kind == Repair.Kind.FOLLOW_UP)
            .map(it -> it.id)
            .collect(Collectors.toSet());
    for (int partition : List.copyOf(stored.keySet())) {
      List<Long> own = underWay.computeIfAbsent(partition, _ -> List.copyOf(open));
      if (own.stream().noneMatch(open::contains)) {
        repairStore.amend().followUpsTaken.put(partition, stored.remove(partition));
        underWay.remove(partition);
        lastFollowUp = own.isEmpty() ? lastFollowUp : now;
      }
    }
  }

  /** Whether waiting would gather no more of some partition's follow-ups. */
  private boolean hasFullPage() {
    return reports.partitions().stream()
        .map(reports::of)
        .anyMatch(report -> report != null && followUpChars(report) >= Quota.PAGE_BYTES);
  }

  private static long followUpChars(Report report) {
    return report.followUps().stream().mapToLong(Ruling.Verdict::chars).sum();
  }

  private boolean followUp(long now) {
    var verdicts = new ArrayList<Ruling.Verdict>();
    var askers = new ArrayList<Integer>();
    var made = new ArrayList<Long>();
    Quota room = Quota.ofBytes(Quota.PAGE_BYTES);
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      long taken = repairStore.coordinatorState().followUpsTaken.getOrDefault(partition, 0L);
      if (!room.isSpent() && report != null && asks(partition, report)) {
        // A report starts past what was taken if the coordinator has lost that.
        int skipped = (int) Math.max(0, taken - report.firstFollowUp());
        verdicts.addAll(report.followUps().subList(skipped, report.followUps().size()));
        askers.add(partition);
        room.spend(followUpChars(report));
        repairStore
            .amend()
            .followUpsUnderWay
            .put(partition, report.firstFollowUp() + report.followUps().size());
      }
    }
    lastPageWasFull = room.isSpent();
    // A partition that went back may not know what has expired, and take those callers for lost.
    long horizon = repairStore.coordinatorState().horizon;
    verdicts.removeIf(verdict -> verdict.action().position().clock() < horizon);
    // Only within one repair do an action's verdicts keep their order. So the last one's pays.
    var causes = new HashMap<ActionId, Long>();
    for (Ruling.Verdict verdict : verdicts) {
      if (verdict.choice() != Ruling.Choice.ASK) {
        causes.put(verdict.action(), verdict.seen()); // See OutboxHost.requestVerdict.
      }
    }
    var byPayer = new TreeMap<Long, List<Ruling.Verdict>>();
    for (Ruling.Verdict verdict : verdicts) {
      Repair cause = repairStore.find(causes.getOrDefault(verdict.action(), 0L));
      long payer = cause == null ? 0 : repairStore.payerOf(cause).id;
      byPayer.computeIfAbsent(payer, _ -> new ArrayList<>()).add(automatic(verdict));
    }
    for (var own : byPayer.entrySet()) {
      Repair repair = repairStore.create(Repair.Kind.FOLLOW_UP, List.of(), AUTOMATIC, now);
      if (own.getKey() != 0) {
        repairStore.charge(repair, repairStore.findOrThrow(own.getKey()));
      }
      repairStore.addDecisions(repair, own.getValue(), 0);
      repairStore.approve(repair);
      made.add(repair.id);
      repairStore.amend().followUpsMeanwhile.add(repair.id);
    }
    askers.forEach(partition -> underWay.put(partition, made));
    lastFollowUp = made.isEmpty() ? lastFollowUp : now;
    return !made.isEmpty();
  }

  /** What a receiver answers is offered to the result's action, and overrules nobody. */
  private Ruling.Verdict automatic(Ruling.Verdict asked) {
    return switch (asked.choice()) {
      case ASK -> asked;
      case RETRY -> Ruling.Verdict.retry(asked.action());
      default ->
          new Ruling.Verdict(
              asked.action(),
              Ruling.Choice.ANSWERED,
              asked.input(),
              repairStore.verdicts().earlierOneIsAPersons(asked.action()) ? 1 : 0);
    };
  }
}
