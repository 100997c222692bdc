package dev.unpick.core.coordinator;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.revocation.RevocationLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each partition its directive when it changes, and again now and then in case it was lost.
 */
final class DirectiveSender {
  private static final long BUSY_MICROS = 100_000;
  private static final long QUIET_MICROS = 1_000_000;

  /**
   * After a restore each brief lists every partition. Links would drop most of a whole round, and
   * the rest would be repeated before their answers came. So the partitions take turns.
   */
  private static final long REDO_BYTES_PER_MICRO = 10;

  /**
   * A directive can list every partition too, in a revocation's cuts or among those that changed
   * effects. Repeating those any faster would leave no time to read the answers.
   */
  private static final long REPEAT_BYTES_PER_MICRO = 10;

  /** The partitions that find no room in one step are first in the next. */
  private static final long STEP_BYTES = 4 << 20;

  private static final long LONGEST_PAUSE_MICROS = 2_000_000;

  private final Outputs post;
  private final Reports reports;
  private final ReportValidator reportValidator;
  private final Map<Integer, Last> sent = new HashMap<>();
  private final Set<Integer> asking = new HashSet<>();
  private long count;
  private int turn;
  private long directedAt;

  private record Last(Directive directive, Lineage.Mandate mandate, long at, int bytes) {}

  DirectiveSender(Outputs post, Reports reports, ReportValidator reportValidator) {
    this.reportValidator = reportValidator;
    this.post = post;
    this.reports = reports;
  }

  /** A partition's outside effects wait for its next directive. */
  void askedBy(int partition) {
    asking.add(partition);
  }

  void direct(
      RepairStore repairStore, Map<Long, RepairProgress> courses, long deployment, long now) {
    CoordinatorState coordinatorState = repairStore.coordinatorState();
    RevocationLog revocations = repairStore.revocations();
    List<Long> withheld = repairStore.withheld();
    Directive.Standing standing = repairStore.summary();
    boolean redoing = courses.values().stream().anyMatch(RepairProgress::redoes);
    var unfinished = new HashMap<Integer, Long>();
    for (Repair repair : repairStore.unfinished()) {
      repair.unfinishedIn.forEach(partition -> unfinished.put(partition, repair.epoch()));
    }
    long furthestClock = reports.furthestClock();
    long reportGap = reports.updateGap();
    List<Integer> partitions = reports.partitions();
    long elapsed = Math.clamp(Math.abs(now - directedAt), 1, BUSY_MICROS);
    directedAt = now;
    long room = redoing ? elapsed * REDO_BYTES_PER_MICRO : STEP_BYTES;
    for (int left = partitions.size(); left > 0 && room > 0; left--) {
      int partition = partitions.get(turn);
      turn = (turn + 1) % partitions.size();
      Report report = reports.of(partition);
      boolean blocks = report != null && report.blockVersion() == revocations.version();
      List<Directive.Drive> drives =
          courses.values().stream().map(course -> course.drive(partition)).toList();
      boolean current =
          report != null
              && blocks
              && report.lastDone() == coordinatorState.lastDone
              && report.released() == coordinatorState.released
              && report.withheld().equals(withheld)
              && report.drafts().size() == drives.size()
              && drives.stream().allMatch(drive -> leavesAlone(drive, report));
      Lineage.Mandate mandate = reportValidator.mandateFor(partition);
      var directive =
          new Directive(
              new Version(mandate.stamp().tenure(), count + 1),
              report == null ? 0 : report.version().tenure(),
              report == null ? 0 : report.clock(),
              deployment,
              standing,
              furthestClock,
              report == null ? List.of() : revocations.after(report.blockVersion()),
              coordinatorState.followUpsTaken.getOrDefault(partition, 0L),
              coordinatorState.changedEffects,
              coordinatorState.nettingLostThrough.getOrDefault(partition, 0L),
              withheld(withheld, report, redoing),
              List.copyOf(coordinatorState.awaitingResults),
              drives,
              report == null ? List.of() : report.questions(),
              Expiry.lapseOf(repairStore),
              reports.callees(partition).digest(),
              coordinatorState.patchesDone(),
              unfinished.getOrDefault(partition, 0L),
              reportGap,
              report == null ? 0 : report.moves().end(),
              Accounts.grants(repairStore, partition, report));
      Last last = sent.get(partition);
      boolean asks = asking.remove(partition);
      if (last == null
          || (asks && directive.answeredClock() > last.directive.answeredClock())
          || mandate.isNewsAfter(last.mandate)
          || Math.abs(now - last.at) >= pauseAfter(last, current)
          || isNews(directive, last.directive, report)) {
        count++;
        byte[] bytes = ControlCodec.DIRECTIVE.encode(directive);
        sent.put(partition, new Last(directive, mandate, now, bytes.length));
        room -= bytes.length;
        post.send(partition, new Frame.Control(bytes, Lineage.Mandate.CODEC.encode(mandate)));
      }
    }
  }

  private long pauseAfter(Last last, boolean current) {
    long round = (long) last.bytes * reports.partitions().size() / REPEAT_BYTES_PER_MICRO;
    return Math.clamp(round, current ? QUIET_MICROS : BUSY_MICROS, LONGEST_PAUSE_MICROS);
  }

  /** Whether an epoch has nothing for a partition to do, and that has said so. */
  private static boolean leavesAlone(Directive.Drive drive, Report report) {
    Report.Progress progress = report.progress(drive.epoch());
    return progress != null
        && progress.isUntouched()
        && progress.applying() == drive.applying()
        && drive.brief() == null
        && drive.outage() == null
        && report.survey() == null
        && !drive.wideFence();
  }

  /** A partition that went back may lack the take-back of a repair that has been released since. */
  private static List<Long> withheld(List<Long> own, @Nullable Report report, boolean redoing) {
    return redoing && report != null
        ? Stream.concat(own.stream(), report.withheld().stream()).distinct().toList()
        : own;
  }

  private static long round(Directive.Drive drive) {
    return drive.outage() == null ? 0 : drive.outage().round();
  }

  private static long lastChange(Directive directive) {
    return directive.revocations().isEmpty() ? 0 : directive.revocations().getLast().version();
  }

  private static boolean isNews(Directive directive, Directive last, @Nullable Report report) {
    if (!directive.standing().equals(last.standing())
        || !directive.withheld().equals(last.withheld())
        || !directive.awaitingResults().equals(last.awaitingResults())
        || !directive.grants().equals(last.grants())
        || directive.movesCopied() > last.movesCopied()
        || directive.leader() != last.leader()
        || directive.deployment() != last.deployment()
        || directive.callees() != last.callees()
        || lastChange(directive) > lastChange(last)
        || directive.drafts().size() != last.drafts().size()) {
      return true;
    }
    for (int i = 0; i < last.drafts().size(); i++) {
      Directive.Drive drive = directive.drafts().get(i);
      Directive.Drive before = last.drafts().get(i);
      Report.Progress progress = report == null ? null : report.progress(drive.epoch());
      boolean idle = progress != null && progress.isIdle();
      if (drive.applying() != before.applying()
          || drive.wideFence() != before.wideFence()
          || drive.mayGuess() != before.mayGuess()
          || (!idle && drive.seal() != before.seal())
          || round(drive) != round(before)
          || (drive.brief() != null
              && (before.brief() == null
                  || before.brief().first() != drive.brief().first()
                  || before.brief().rulings() != drive.brief().rulings()))
          || (!idle
              && !(drive.frontier().equals(before.frontier())
                  && drive.drafted().equals(before.drafted())))) {
        return true;
      }
    }
    return false;
  }
}
