package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/** What the coordinator does between repairs: follow-ups, releasing corrections, and retention. */
final class Upkeep {
  private static final Control.Author AUTOMATIC =
      new Control.Author(
          "$unpick",
          "Results of compensations, code that was missing, or calls whose caller was lost",
          "");
  private static final long FOLLOW_UP_MICROS = 250_000;

  /** A follow-up outdates every plan, so they are rarer while somebody may be reading one. */
  private static final long FOLLOW_UP_BESIDE_PLANS_MICROS = 60_000_000;

  /** Corrections wait this long for a silent partition, which is far longer than an election. */
  private static final long OUTAGE_MICROS = 30_000_000;

  /** The horizon moves in this many steps over one period of retention. */
  private static final int RETENTION_STEPS = 720;

  private final Docket docket;
  private final Reports reports;
  private final long retentionMicros;
  private final Uptime uptime;
  private final Map<Integer, Long> silentSince = new HashMap<>();
  private long lastApplied;
  private long lastFollowUp;

  Upkeep(Staging staging, Docket docket, Reports reports, Duration retention, long now) {
    this.docket = docket;
    this.reports = reports;
    retentionMicros = retention.toNanos() / 1000;
    uptime = new Uptime(staging, retentionMicros, now);
  }

  void run(long now) {
    Books books = docket.books();
    releaseInOutage(now);
    Repair applying = docket.applying();
    if (applying != null) {
      lastApplied = now;
      lastFollowUp =
          applying.kind == Repair.Kind.FOLLOW_UP && applying.redo == null ? now : lastFollowUp;
      return;
    }
    if (Math.abs(now - lastApplied) >= FOLLOW_UP_MICROS
        && (docket.open().isEmpty()
            || Math.abs(now - lastFollowUp) >= FOLLOW_UP_BESIDE_PLANS_MICROS)
        && followUp(now)) {
      return;
    }
    if (!reports.all(report -> report.lastDone() == books.lastDone)) {
      return;
    }
    if (!books.changedEffects.isEmpty()) {
      docket.amend().changedEffects.clear();
    }
    boolean resultsAreIn = reports.all(this::hasItsResults);
    if (resultsAreIn) {
      release(reports.partitions().stream().map(reports::of).filter(Objects::nonNull).toList());
    }
    if (resultsAreIn
        && books.settled != books.lastDone
        && reports.all(report -> report.released() == books.lastDone && report.unanswered() == 0)) {
      docket.amend().settled = books.lastDone;
    }
    long firstClock = reports.least(Report::firstClock);
    long due = uptime.dueBefore(now, books.horizon, firstClock);
    // The partitions' clocks have a say, so that this node's alone cannot expire everything.
    long horizon =
        Math.min(
            Math.min(due, reports.furthestClock() - retentionMicros),
            Math.min(reports.least(Report::pinClock), docket.questions().pinClock()));
    // A verdict that is still to be taken would fall below the horizon, and be dropped. So would
    // what the stop of a withheld repair has to bring back.
    if (docket.open().isEmpty()
        && docket.withheld().isEmpty()
        && reports.all(report -> report.followUps().isEmpty())
        && horizon > firstClock
        && horizon - books.horizon > retentionMicros / RETENTION_STEPS) {
      docket.amend().horizon = horizon;
      docket.questions().expireBefore(horizon);
    }
  }

  /**
   * No follow-up can end during an outage. If one is due, corrections wait for it as they would for
   * a slow receiver. After that a second correction is better than none at all.
   */
  private void releaseInOutage(long now) {
    var heard = new ArrayList<Report>();
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report == null || reports.isSilent(partition, now)) {
        silentSince.putIfAbsent(partition, now);
      } else {
        silentSince.remove(partition);
        heard.add(report);
      }
    }
    long outage =
        silentSince.values().stream().mapToLong(since -> Math.abs(now - since)).max().orElse(0);
    if (outage >= Outbox.RESULT_PATIENCE_MICROS) {
      release(List.of());
    } else if (outage >= OUTAGE_MICROS
        && heard.stream().allMatch(this::hasItsResults)
        && docket.approved().stream().noneMatch(Repair::isAutomatic)) {
      release(heard);
    }
  }

  private boolean hasItsResults(Report report) {
    return report.lastDone() == docket.books().lastDone
        && report.awaitedResults() == 0
        && report.followUps().isEmpty();
  }

  /** Lets all corrections leave, but for those of repairs whose results these still await. */
  private void release(List<Report> heard) {
    Books books = docket.books();
    var awaiting = new TreeSet<Long>();
    heard.forEach(report -> awaiting.addAll(report.awaitingResults()));
    List<Long> meanwhile =
        books.followUpsMeanwhile.stream().filter(id -> awaiting.lower(id) != null).toList();
    awaiting.addAll(meanwhile);
    if (books.released != books.lastDone
        || !meanwhile.equals(books.followUpsMeanwhile)
        || !List.copyOf(awaiting).equals(books.awaitingResults)) {
      Books amended = docket.amend();
      amended.released = books.lastDone;
      amended.awaitingResults = new ArrayList<>(awaiting);
      amended.followUpsMeanwhile = new ArrayList<>(meanwhile);
    }
  }

  private boolean followUp(long now) {
    var verdicts = new ArrayList<Ruling.Verdict>();
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      long taken = docket.books().followUpsTaken.getOrDefault(partition, 0L);
      // A report that starts past what was taken answers a later coordinator than this one.
      if (report != null
          && report.firstFollowUp() <= taken
          && report.firstFollowUp() + report.followUps().size() > taken) {
        verdicts.addAll(
            report
                .followUps()
                .subList((int) (taken - report.firstFollowUp()), report.followUps().size()));
        docket
            .amend()
            .followUpsTaken
            .put(partition, report.firstFollowUp() + report.followUps().size());
      }
    }
    if (!verdicts.isEmpty()) {
      Repair repair = docket.create(Repair.Kind.FOLLOW_UP, List.of(), AUTOMATIC, now);
      docket.addDecisions(repair, verdicts.stream().map(Upkeep::automatic).toList(), 0);
      docket.approve(repair);
      docket.amend().followUpsMeanwhile.add(repair.id);
    }
    return !verdicts.isEmpty();
  }

  /** What a receiver answers is offered to the result's action, and overrules nobody. */
  private static Ruling.Verdict automatic(Ruling.Verdict asked) {
    return asked.isRetry() || asked.choice() == Ruling.Choice.ASK
        ? asked
        : new Ruling.Verdict(asked.action(), Ruling.Choice.ANSWERED, asked.input(), 0);
  }
}
