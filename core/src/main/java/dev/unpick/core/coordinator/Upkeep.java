package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.state.Staging;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the coordinator does between repairs: follow-ups, releasing corrections, and retention. */
final class Upkeep {
  private static final Control.Author AUTOMATIC =
      new Control.Author("$unpick", "Results of compensations, or code that was missing", "");
  private static final long FOLLOW_UP_MICROS = 250_000;

  /** A follow-up outdates every plan, so it waits longer while somebody may be reading one. */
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
  private long lastFollowUp;

  Upkeep(Staging staging, Docket docket, Reports reports, Duration retention, long now) {
    this.docket = docket;
    this.reports = reports;
    retentionMicros = retention.toNanos() / 1000;
    uptime = new Uptime(staging, retentionMicros, now);
  }

  void run(long now) {
    Books books = docket.books();
    // No follow-up can end during an outage. A second correction is better than none at all.
    if (hasOutage(now) && books.released != books.lastDone) {
      docket.amend().released = books.lastDone;
    }
    if (docket.applying() != null) {
      lastFollowUp = now;
      return;
    }
    if (Math.abs(now - lastFollowUp)
            >= (books.open.isEmpty() ? FOLLOW_UP_MICROS : FOLLOW_UP_BESIDE_PLANS_MICROS)
        && followUp(now)) {
      return;
    }
    if (!reports.all(report -> report.lastDone() == books.lastDone)) {
      return;
    }
    if (!books.changedEffects.isEmpty()) {
      docket.amend().changedEffects.clear();
    }
    boolean resultsAreIn =
        reports.all(report -> report.awaitedResults() == 0 && report.followUps().isEmpty());
    if (resultsAreIn && books.released != books.lastDone) {
      docket.amend().released = books.lastDone;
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
            reports.least(Report::pinClock));
    // A verdict that is still to be taken would fall below the horizon, and be dropped. So would
    // what the stop of a withheld repair has to bring back.
    if (books.open.isEmpty()
        && books.withheld.isEmpty()
        && reports.all(report -> report.followUps().isEmpty())
        && horizon > firstClock
        && horizon - books.horizon > retentionMicros / RETENTION_STEPS) {
      docket.amend().horizon = horizon;
    }
  }

  private boolean hasOutage(long now) {
    for (int partition : reports.partitions()) {
      if (reports.isSilent(partition, now)) {
        silentSince.putIfAbsent(partition, now);
      } else {
        silentSince.remove(partition);
      }
    }
    return silentSince.values().stream().anyMatch(since -> Math.abs(now - since) >= OUTAGE_MICROS);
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
      Repair repair = docket.create(List.of(), "follow-up", AUTOMATIC, now);
      docket.addDecisions(repair, verdicts.stream().map(Upkeep::automatic).toList(), 0);
      docket.approve(repair);
    }
    return !verdicts.isEmpty();
  }

  /** What a receiver answers is offered to the result's action, and overrules nobody. */
  private static Ruling.Verdict automatic(Ruling.Verdict asked) {
    return asked.isRetry()
        ? asked
        : new Ruling.Verdict(asked.action(), Ruling.Choice.ANSWERED, asked.input(), 0);
  }
}
