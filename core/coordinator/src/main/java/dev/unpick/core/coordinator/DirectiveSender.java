package dev.unpick.core.coordinator;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.control.Directive;
import dev.unpick.core.control.Lineage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends each partition its directive when it changes, and again now and then in case it was lost.
 * One with nothing to do is only told that the last still holds.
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

  /** A repeat costs as much as any directive, so with many drafts each is repeated more rarely. */
  private static final long REPEAT_MICROS_PER_TOUCHED = 250;

  /** Partitions report no more often than this anyway while they work. */
  private static final long SMALL_GAP_MICROS = 10_000;

  /** The partitions that find no room in one step are first in the next. */
  private static final long STEP_BYTES = 4 << 20;

  private static final long LONGEST_PAUSE_MICROS = 2_000_000;

  private final Outputs post;
  private final Reports reports;
  private final ReportValidator reportValidator;
  private final RollCall rollCall;
  private final Map<Integer, Last> sent = new HashMap<>();
  private final Set<Integer> asking = new HashSet<>();
  private long count;
  private int turn;
  private long directedAt;

  private List<Object> news = List.of();

  /** Rises whenever that changes. */
  private long edition;

  private List<Object> urgentNews = List.of();

  /** The same for that. */
  private long urgentEdition;

  private static final class Last {
    final Directive directive;
    final Lineage.Mandate mandate;
    final int bytes;

    /** When it was last sent, or said to be unchanged. */
    long at;

    // What the partition was last found to need nothing new with.
    long edition;
    long urgentEdition;
    Version report = Version.NONE;

    /** It then needs nothing until its next report, or for this long since {@link #at}. */
    long restMicros;

    /** Since when it has been sent every revocation that it has not confirmed, or 0. */
    long offeredAt;

    Last(Directive directive, Lineage.Mandate mandate, long at, int bytes) {
      this.directive = directive;
      this.mandate = mandate;
      this.at = at;
      this.bytes = bytes;
    }
  }

  DirectiveSender(
      Outputs post, Reports reports, ReportValidator reportValidator, RollCall rollCall) {
    this.rollCall = rollCall;
    this.reportValidator = reportValidator;
    this.post = post;
    this.reports = reports;
  }

  /** A partition's outside effects wait for its next directive. */
  void askedBy(int partition) {
    asking.add(partition);
  }

  void missedBy(int partition) {
    sent.remove(partition);
  }

  void direct(
      RepairStore repairStore, Map<Long, RepairProgress> courses, long deployment, long now) {
    var round = new Round(repairStore, courses.values(), deployment, now);
    edition += round.news.equals(news) ? 0 : 1;
    news = round.news;
    urgentEdition += round.urgentNews.equals(urgentNews) ? 0 : 1;
    urgentNews = round.urgentNews;
    List<Integer> partitions = reports.partitions();
    long elapsed = Math.clamp(Math.abs(now - directedAt), 1, BUSY_MICROS);
    directedAt = now;
    long room = round.redoing ? elapsed * REDO_BYTES_PER_MICRO : STEP_BYTES;
    for (int left = partitions.size(); left > 0 && room > 0; left--) {
      int partition = partitions.get(turn);
      turn = (turn + 1) % partitions.size();
      Last last = sent.get(partition);
      if (last == null || !mayPassOver(partition, last, round, now)) {
        room -= direct(partition, last, round, now);
      }
    }
  }

  /**
   * A step must not make a directive for each partition. One that is at work hears of the frontier
   * no more often than it reports, and one that is not needs nothing while its report stands.
   */
  private boolean mayPassOver(int partition, Last last, Round round, long now) {
    Report report = reports.of(partition);
    if (report == null) {
      return false;
    }
    long since = Math.abs(now - last.at);
    return (since < last.restMicros
            && last.edition == edition
            && report.version().equals(last.report)
            && !asking.contains(partition))
        || (since < Math.min(round.reportGap, last.directive.reportGapMicros())
            && last.urgentEdition == urgentEdition
            && report.version().tenure() == last.report.tenure());
  }

  /** Returns how many bytes it has sent. */
  private int direct(int partition, @Nullable Last last, Round round, long now) {
    Report report = reports.of(partition);
    Lineage.Mandate mandate = reportValidator.mandateFor(partition);
    Last offer = last != null && report != null && isOnItsWay(last, report, now) ? last : null;
    long offered = offer == null ? 0 : offer.directive.standing().blockVersion();
    var version = new Version(mandate.stamp().tenure(), count + 1);
    Directive directive = round.directive(partition, report, version, offered);
    boolean current = report != null && isCurrent(report, directive);
    boolean asks = asking.remove(partition);
    boolean idle = report != null && report.drafts().stream().allMatch(Report.Progress::isIdle);
    int bytes = 0;
    if (last == null
        || (asks && directive.answeredClock() > last.directive.answeredClock())
        || mandate.isNewsAfter(last.mandate)
        || isNews(directive, last.directive, report)
        || (isDue(last, current, idle, now)
            && (!current
                || !mandate.repeats(last.mandate)
                || !directive.forBystander().equals(last.directive.forBystander())))) {
      last = send(partition, directive, mandate, now);
      bytes = last.bytes;
      if (directive.revocations().isEmpty()
          || lastChange(directive) == round.standing.blockVersion()) {
        last.offeredAt = offer == null ? now : offer.offeredAt;
      }
    } else if (isDue(last, current, idle, now)) {
      last.at = now;
      post.send(partition, new Frame.Unchanged(last.directive.version(), 0, 0));
    }
    boolean rests =
        report != null
            && idle
            && directive.drafts().stream().allMatch(it -> it.brief() == null)
            && report.claims().isEmpty()
            && !mandate.lossIsOpen();
    last.edition = edition;
    last.urgentEdition = urgentEdition;
    last.report = report == null ? Version.NONE : report.version();
    last.restMicros = rests ? pauseAfter(last, current, true) : 0;
    return bytes;
  }

  /**
   * Whether to count on a partition's getting the revocations that it has been sent. Otherwise each
   * of many quick orders would have all the earlier ones sent again.
   */
  private static boolean isOnItsWay(Last last, Report report, long now) {
    return report.version().equals(last.report) && Math.abs(now - last.offeredAt) < BUSY_MICROS;
  }

  private Last send(int partition, Directive directive, Lineage.Mandate mandate, long now) {
    count++;
    byte[] bytes = ControlCodec.DIRECTIVE.encode(directive);
    var last = new Last(directive, mandate, now, bytes.length);
    sent.put(partition, last);
    post.send(partition, new Frame.Control(bytes, Lineage.Mandate.CODEC.encode(mandate)));
    return last;
  }

  private static boolean isCurrent(Report report, Directive directive) {
    Directive.Standing standing = directive.standing();
    return report.blockVersion() == standing.blockVersion()
        && report.lastDone() == standing.lastDone()
        && report.released() == standing.released()
        && report.withheld().equals(directive.withheld())
        && report.drafts().size() == directive.drafts().size()
        && directive.drafts().stream().allMatch(drive -> leavesAlone(drive, report));
  }

  /** What the directives of one step have in common. */
  private final class Round {
    final RepairStore repairStore;
    final CoordinatorState state;
    final Collection<RepairProgress> courses;
    final long deployment;
    final Directive.Standing standing;
    final List<Long> withheld;
    final List<Long> awaitingResults;
    final boolean redoing;
    final Map<Integer, Long> unfinished = new HashMap<>();
    final long reportGap;

    /** All of it that a partition with nothing to do must hear of at once. */
    final List<Object> news;

    /** All of it that does not wait for the end of the gap. */
    final List<Object> urgentNews;

    Round(RepairStore repairStore, Collection<RepairProgress> courses, long deployment, long now) {
      reportGap = reports.updateGap(now);
      this.repairStore = repairStore;
      this.courses = courses;
      this.deployment = deployment;
      state = repairStore.coordinatorState();
      standing = repairStore.summary();
      var held = new TreeSet<>(repairStore.withheld());
      awaitingResults = List.copyOf(state.awaitingResults);
      redoing = courses.stream().anyMatch(RepairProgress::redoes);
      for (Repair repair : repairStore.unfinished()) {
        repair.unfinishedIn.forEach(partition -> unfinished.put(partition, repair.epoch()));
        held.add(repair.id); // Nothing leaves for a repair until all of it is published.
      }
      withheld = List.copyOf(held);
      List<Object> drives = courses.stream().map(RepairProgress::newsForAll).toList();
      List<Object> common =
          List.of(withheld, awaitingResults, deployment, drives, rollCall.isOpen());
      List<Long> seals = courses.stream().map(RepairProgress::seal).toList();
      news = List.of(common, standing);
      urgentNews = List.of(common, standing.withoutOpenRepairs(), seals);
    }

    /** The partition is taken to have the revocation log up to the offered version. */
    Directive directive(int partition, @Nullable Report report, Version version, long offered) {
      return new Directive(
          version,
          // From a directive for no leader, a partition takes only the revocation log.
          report == null || rollCall.isOpen() ? 0 : report.version().tenure(),
          report == null ? 0 : report.clock(),
          deployment,
          standing,
          reports.furthestClock(),
          report == null
              ? List.of()
              : repairStore.revocations().after(Math.max(offered, report.blockVersion())),
          state.followUpsTaken.getOrDefault(partition, 0L),
          nettedWith(partition, state),
          state.nettingLostThrough.getOrDefault(partition, 0L),
          withheld(withheld, report, redoing),
          awaitingResults,
          repairStore.reviewedFrom,
          courses.stream().map(course -> course.drive(partition)).toList(),
          report == null ? List.of() : report.questions(),
          Expiry.lapseOf(repairStore),
          reports.callees(partition).digest(),
          state.patchesDone(),
          unfinished.getOrDefault(partition, 0L),
          reportGap,
          report == null ? 0 : report.moves().end(),
          Accounts.grants(repairStore, partition, report));
    }
  }

  /** The epochs in which a partition has changed outside effects, as others have. */
  private static Map<Long, List<Integer>> nettedWith(int partition, CoordinatorState state) {
    var own = new TreeMap<>(state.changedEffects);
    own.values().removeIf(partitions -> Collections.binarySearch(partitions, partition) < 0);
    return own;
  }

  private boolean isDue(Last last, boolean current, boolean idle, long now) {
    return Math.abs(now - last.at) >= pauseAfter(last, current, idle);
  }

  private long pauseAfter(Last last, boolean current, boolean idle) {
    long round =
        Math.max(
            (long) last.bytes * reports.partitions().size() / REPEAT_BYTES_PER_MICRO,
            idle ? REPEAT_MICROS_PER_TOUCHED * reports.touched() : 0);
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
          || (!idle && directive.reportGapMicros() > 2 * last.reportGapMicros() + SMALL_GAP_MICROS)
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
