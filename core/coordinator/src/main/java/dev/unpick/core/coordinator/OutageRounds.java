package dev.unpick.core.coordinator;

import dev.unpick.core.control.Guarding;
import dev.unpick.core.control.Outage;
import dev.unpick.core.control.Report;
import dev.unpick.core.flow.Callees;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.flow.Reach;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets an epoch publish while silent partitions or {@link UnplacedCalls} hold it up, and holds a
 * round for each {@link GuardWidening}. A round trusts only the partitions that take part in it. It
 * is safe to take any partition for absent, so only {@link OwedSwitches} are stored.
 */
final class OutageRounds {
  /** Held cells can keep damaging free ones, and must not be sealed all the time for that. */
  private static final long UNSEALED_MICROS = 1_000_000;

  private static final int FEW_PARTITIONS = 200;
  private static final long GRACE_MICROS_PER_PARTITION = 5_000;
  private static final long LONGEST_GRACE_MICROS = 5_000_000;

  private final Catalog catalog;
  private final Reports reports;
  private final Repair repair;
  private final OwedSwitches owed;
  private final LongSupplier earliestClock;
  private final GuardWidening widening;
  private LiveBacklog backlog = new LiveBacklog();
  private @Nullable Outage outage;
  private Set<Integer> deferred = Set.of();
  private Guarding.Awaited awaited = Guarding.Awaited.NONE;
  private long rounds;
  private long order;
  private long switchedAt;
  private long neededAt;
  private Position frontier = Position.START;

  // The last reach, and the flows and calls that it is from.
  private @Nullable Reach reach;
  private Map<Integer, Flows> surveyed = Map.of();
  private Callees unplaced = Callees.NONE;

  /** The supplier gives the clock value before which the repair changes nothing. */
  OutageRounds(
      Catalog catalog,
      Reports reports,
      Repair repair,
      OwedSwitches owed,
      LongSupplier earliestClock) {
    this.catalog = catalog;
    this.reports = reports;
    this.repair = repair;
    this.owed = owed;
    this.earliestClock = earliestClock;
    widening = new GuardWidening(reports, repair.epoch());
  }

  /** Null unless a round is under way. */
  @Nullable Outage outage() {
    return outage;
  }

  /** What a partition is to be told. */
  @Nullable Outage outageFor(int partition) {
    Outage unfinished = owed.of(repair.epoch(), partition);
    if (unfinished != null) {
      return unfinished;
    }
    return outage == null || outage.absent().contains(partition) ? null : outage;
  }

  /**
   * A partition runs no action before its first directive, and that has the rounds which it missed.
   *
   * @param briefed it has confirmed such a directive
   */
  Guarding guardingFor(int partition, boolean briefed) {
    List<Outage> missed =
        briefed
            ? List.of()
            : owed.cleared(repair.epoch()).stream()
                .filter(it -> !it.absent().contains(partition))
                .toList();
    boolean takesPart = outage != null && !outage.absent().contains(partition);
    return new Guarding(missed, takesPart ? deferred : Set.of(), awaited);
  }

  /** Whether a round holds up the partitions that are catching up. */
  boolean defersAny() {
    return outage != null && !deferred.isEmpty();
  }

  boolean haveEnded() {
    return outage == null && owed.isEmpty();
  }

  /** That of the present partitions, in a round. */
  Position frontier() {
    return frontier;
  }

  /** Whether a partition may have published under a clearance. */
  boolean hasCleared() {
    return !owed.cleared(repair.epoch()).isEmpty();
  }

  /** The tables and fields that could still change in present partitions, or null if any could. */
  @Nullable List<String> heldFields() {
    if (reach == null) {
      return null;
    }
    var names = new ArrayList<String>();
    for (Deployment service : catalog.services()) {
      for (int table = 0; table < service.service().tables().size(); table++) {
        long cells = reach.fieldsOf(service.name()).cells(table);
        for (long rest = Cells.has(cells, 0) ? Cells.EXISTENCE : cells;
            rest != 0;
            rest &= rest - 1) {
          names.add(service.cellName(table, Cells.first(rest)));
        }
      }
    }
    return names;
  }

  /**
   * The floor is the frontier of all partitions. No round waits for a silent partition, whether or
   * not that is what holds the epoch up.
   *
   * @param heldUp by silent partitions, or by calls that have stalled
   * @param ending the seal of the whole repair holds
   */
  void advance(Set<Integer> silent, boolean heldUp, boolean ending, Position floor, long now) {
    owed.settle(repair.epoch(), (it, round) -> stageOf(it, round) == Outage.Stage.SWITCHED);
    if (!heldUp || neededAt == 0) {
      neededAt = heldUp ? now : 0;
    }
    boolean needed = heldUp && Math.abs(now - neededAt) >= graceMicros();
    if (!needed || !silent.equals(awaited.partitions())) {
      awaited =
          needed
              ? new Guarding.Awaited(new TreeSet<>(silent), since(floor))
              : Guarding.Awaited.NONE;
    }
    widenGuards(silent, heldUp, ending, now);
    needed |= widening.isOn();
    var absent = new TreeSet<>(widening.behind());
    absent.removeAll(silent);
    deferred = new TreeSet<>(absent);
    absent.addAll(silent);
    // A newer cluster file has partitions whose services are unknown here.
    needed &= reports.partitions().size() <= catalog.partitionCount();
    if (outage == null || !outage.absent().equals(absent) || !needed) {
      outage = needed ? begin(absent, floor, now) : null;
      reach = null;
    }
    Outage round = outage;
    if (round == null) {
      return;
    }
    frontier =
        Frontier.without(absent, reports, repair, true, Frontier.DRAFTING, this::lowMark)
            .position();
    backlog.observe(frontier, reports);
    outage = round.sealed() ? whileSealed(round, now) : whileUnsealed(round, now);
  }

  private void widenGuards(Set<Integer> silent, boolean heldUp, boolean ending, long now) {
    List<Outage> cleared = owed.cleared(repair.epoch());
    if (ending || cleared.isEmpty()) {
      widening.end(now);
      return;
    }
    boolean wasOn = widening.isOn();
    widening.observe(cleared.getLast().absent(), silent, heldUp, now);
    if (widening.isOn() && !wasOn) {
      // The others may have fallen behind since the last round, and a seal must be short.
      order = 0;
      backlog = new LiveBacklog();
      outage = null;
    }
  }

  /**
   * Every partition takes part in a round, and again whenever one comes back. So where there are
   * many, a node's leaders first get the time to move.
   */
  private long graceMicros() {
    int many = reports.partitions().size() - FEW_PARTITIONS;
    return Math.clamp(many * GRACE_MICROS_PER_PARTITION, 0, LONGEST_GRACE_MICROS);
  }

  private Outage whileUnsealed(Outage round, long now) {
    List<Integer> present = presentIn(round);
    if (present.stream().anyMatch(it -> owed.of(repair.epoch(), it) != null)) {
      switchedAt = now;
    }
    Outage.Clearance clearance = clear(round, !frontier.equals(Position.START));
    boolean seals =
        clearance != null
            && Math.abs(now - switchedAt) >= UNSEALED_MICROS
            && (widening.isOn()
                || present.stream().anyMatch(it -> stageOf(it, round) == Outage.Stage.WANTS_SEAL));
    return seals ? next(round.absent(), round.since(), reach(round), now) : round.with(clearance);
  }

  private Outage whileSealed(Outage round, long now) {
    boolean atRest =
        Frontier.ofAll(
                round.absent(),
                reports,
                repair,
                "",
                (it, _) -> stageOf(it, round) == Outage.Stage.RESTS)
            .isAtEnd();
    order = atRest ? order : 0;
    Outage.Clearance clearance = clear(round, atRest);
    if (clearance == null) {
      return round;
    }
    if (!Objects.requireNonNull(round.bound()).includes(clearance.reach())) {
      // Requests that rely on the rest of it have been let in.
      return next(round.absent(), round.since(), clearance.reach(), now);
    }
    widening.end(now);
    owed.add(repair.epoch(), presentIn(round), round.with(clearance));
    return next(round.absent(), round.since(), null, now);
  }

  /** Null until the frontier has passed the moment at which all were first ready. */
  private Outage.@Nullable Clearance clear(Outage round, boolean ready) {
    if (order == 0 && ready) {
      order = reports.furthestClock();
    }
    boolean clears = order != 0 && frontier.clock() > order && backlog.isReplayed();
    return clears ? new Outage.Clearance(frontier, order, reach(round)) : null;
  }

  private List<Integer> presentIn(Outage round) {
    return reports.partitions().stream().filter(it -> !round.absent().contains(it)).toList();
  }

  /** A redo can change any action, and where no code declares anything, all is within reach. */
  private @Nullable Outage begin(Set<Integer> absent, Position floor, long now) {
    if (repair.redo != null || reports.partitions().size() == absent.size()) {
      return null;
    }
    long since = since(floor);
    return reports.partitions().stream().allMatch(it -> reports.callees(it).since(since).areAny())
        ? null
        : next(absent, since, null, now);
  }

  /** The repair changes nothing before this clock value any more. */
  private long since(Position floor) {
    return Math.max(earliestClock.getAsLong(), floor.clock());
  }

  /** A round is sealed if it has a bound. */
  private Outage next(Set<Integer> absent, long since, @Nullable Reach bound, long now) {
    boolean sealed = bound != null;
    long round = Hashes.of(Hashes.of(repair.epoch(), now), ++rounds);
    order = sealed ? 0 : order;
    return new Outage(round, absent, since, sealed, null, bound);
  }

  private Outage.@Nullable Survey surveyOf(int partition, @Nullable Outage round) {
    Report report = reports.of(partition);
    Outage.Survey survey = report == null ? null : report.survey();
    return survey != null && round != null && survey.round() == round.round() ? survey : null;
  }

  private Outage.Stage stageOf(int partition, Outage round) {
    Report.Progress progress = reports.of(partition, repair.epoch());
    return progress == null || surveyOf(partition, round) == null
        ? Outage.Stage.UNDECIDED
        : progress.stage();
  }

  private Position lowMark(int partition, Report.Progress unused) {
    Outage.Survey survey = surveyOf(partition, outage);
    return survey == null ? Position.START : survey.lowMark();
  }

  private Reach reach(Outage round) {
    var flows = new TreeMap<Integer, Flows>();
    for (int partition : presentIn(round)) {
      flows.put(partition, Objects.requireNonNull(surveyOf(partition, round)).flows());
    }
    Callees waiting = UnplacedCalls.inLanes(reports, repair.epoch(), presentIn(round));
    if (reach == null || !flows.equals(surveyed) || !waiting.equals(unplaced)) {
      surveyed = flows;
      unplaced = waiting;
      var present = new TreeMap<String, Flows>();
      flows.forEach((it, own) -> present.merge(catalog.ofPartition(it).name(), own, Flows::plus));
      var services = new TreeSet<String>();
      Callees called = waiting;
      for (int partition : round.absent()) {
        services.add(catalog.ofPartition(partition).name());
        called = called.plus(reports.callees(partition).since(round.since()));
      }
      reach = Reach.of(services, called, present);
    }
    return reach;
  }
}
