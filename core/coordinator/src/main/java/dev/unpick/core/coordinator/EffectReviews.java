package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.review.ClusterSearch;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.model.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Runs one kind of {@link Review} whenever an outbox wants it and the last is out of date. Nothing
 * is stored, so a new leader starts another.
 */
final class EffectReviews {
  /**
   * A step or its answer can take the coordinator milliseconds. With hundreds under way, each would
   * be overdue before its answer was read, and their repeats would leave time for nothing else.
   */
  private static final int STEPS_UNDER_WAY = 64;

  private static final long RESEND_MICROS = 200_000;

  /** While answers keep coming, one that is missing is more likely queued than lost. */
  private static final long BUSY_RESEND_MICROS = 2_000_000;

  private static final long LONGEST_REST_MICROS = 5_000_000;

  /** Until then, a new leader may only have a stored report of a partition that is well. */
  private static final long FIRST_REPORT_MICROS = 1_000_000;

  private final Review.Kind kind;
  private final Reports reports;
  private final Outputs outputs;
  private final Map<Integer, Long> silentSince;
  private final Map<Integer, Sent> sent = new HashMap<>();
  private ReviewMessage.Scope scope;
  private ClusterSearch search = new ClusterSearch(List.of());

  /** Those that were silent at the start, and had last reported no sources. */
  private final Set<Integer> presumedEmpty = new HashSet<>();

  private OutageSurvey survey;
  private boolean forgotten;

  /** Repairs may come faster than searches end, so none gives way before its outcome is known. */
  private boolean isOver = true;

  private long stepsEnded;
  private long startedAt;
  private long busyUntil;

  private record Sent(ReviewMessage message, long at) {}

  EffectReviews(
      Review.Kind kind,
      Reports reports,
      Outputs outputs,
      Map<Integer, Long> silentSince,
      long now) {
    this.silentSince = silentSince;
    this.kind = kind;
    this.reports = reports;
    this.outputs = outputs;
    survey = new OutageSurvey(reports);
    scope = new ReviewMessage.Scope(new Version(now, 0), kind, -1, 0, Map.of());
  }

  /**
   * Does what is due.
   *
   * @param epoch the last whose changes may leave once they are reviewed
   * @param stoppable see {@link ReviewMessage.Scope#stoppable}
   * @param resultsAreIn whether no follow-up is under way or about to be
   */
  void run(long epoch, Map<Long, Long> stoppable, boolean resultsAreIn, long now) {
    Set<Integer> wanting = wanting(epoch);
    long ended = kind == Review.Kind.STEPS ? stepsEnded() : 0;
    // Steps end all the time, so there is a rest after each search.
    boolean hasRested =
        Math.abs(now - busyUntil)
            >= Math.min(2 * Math.abs(busyUntil - startedAt), LONGEST_REST_MICROS);
    isOver |= search.unanswered().isEmpty() && (isSpoilt() || areTold(wanting));
    if (!wanting.isEmpty()
        && epoch > 0
        && isOver
        && (epoch != scope.epoch()
            || !stoppable.equals(scope.stoppable())
            || isSpoilt()
            || (ended != stepsEnded && resultsAreIn && hasRested))) {
      stepsEnded = ended;
      start(epoch, stoppable, now);
    }
    advance(now);
    if (search.unanswered().isEmpty() && !search.isLost() && scope.epoch() >= 0) {
      announce(wanting, now);
    }
  }

  private boolean areTold(Set<Integer> partitions) {
    return partitions.stream()
        .map(reports::of)
        .allMatch(report -> report != null && partOf(report).last().equals(scope.id()));
  }

  /** No review that is under way, or yet to come, is for an epoch before the one returned. */
  long earliestEpoch(long latest) {
    return isOver ? latest : scope.epoch();
  }

  private Set<Integer> wanting(long epoch) {
    var wanting = new HashSet<Integer>();
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report != null && report.reviews().wants(epoch) && !silentSince.containsKey(partition)) {
        wanting.add(partition);
      }
    }
    return wanting;
  }

  /** Differs whenever another step has ended anywhere. */
  private long stepsEnded() {
    return reports.partitions().stream()
        .map(reports::of)
        .filter(Objects::nonNull)
        .mapToLong(report -> Hashes.of(report.version().tenure(), report.reviews().stepsEnded()))
        .sum();
  }

  /** Whether all who want a review have reported one that no step has ended after. */
  boolean isCurrent(long epoch) {
    boolean isFresh = stepsEnded == stepsEnded();
    return reports.all(
        report ->
            !report.reviews().wants(epoch)
                || (isFresh && partOf(report).last().equals(scope.id())));
  }

  private boolean isSpoilt() {
    return forgotten || search.isLost() || !silentSince.keySet().containsAll(search.skipped());
  }

  private void start(long epoch, Map<Long, Long> stoppable, long now) {
    var id = new Version(scope.id().tenure(), scope.id().count() + 1);
    scope =
        new ReviewMessage.Scope(
            id,
            kind,
            epoch,
            epoch == scope.epoch() ? scope.throughClock() : Math.max(now, reports.furthestClock()),
            stoppable);
    presumedEmpty.clear();
    var asked = new ArrayList<Integer>();
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report == null || partOf(report).hasSources()) {
        asked.add(partition);
      } else if (silentSince.containsKey(partition)) {
        asked.add(partition);
        presumedEmpty.add(partition);
      }
    }
    search = new ClusterSearch(asked);
    survey = new OutageSurvey(reports);
    forgotten = false;
    isOver = false;
    startedAt = now;
    busyUntil = now;
  }

  private ReviewStatus.Part partOf(Report report) {
    return kind == Review.Kind.STEPS ? report.reviews().steps() : report.reviews().decisions();
  }

  private void advance(long now) {
    for (int partition : search.unanswered().keySet()) {
      if (search.hasLedTo(partition)) {
        presumedEmpty.remove(partition);
      }
      long silence = Math.abs(now - silentSince.getOrDefault(partition, now));
      if (silence
          >= (presumedEmpty.contains(partition)
              ? FIRST_REPORT_MICROS
              : Maintenance.OUTAGE_MICROS)) {
        search.skip(partition);
      }
    }
    sendSteps(now);
  }

  private void sendSteps(long now) {
    search
        .oldestFirst()
        .filter(step -> !silentSince.containsKey(step.getKey()))
        .limit(STEPS_UNDER_WAY)
        .forEach(step -> send(step.getKey(), new ReviewMessage.Step(scope, step.getValue()), now));
  }

  private void announce(Set<Integer> wanting, long now) {
    boolean isWhole =
        search.skipped().stream()
            .allMatch(each -> presumedEmpty.contains(each) && !search.hasLedTo(each));
    // A step's search also climbs to callers, which no survey follows.
    boolean isSurveyed = !isWhole && kind == Review.Kind.DECISIONS;
    if (isSurveyed && !completeSurvey(now)) {
      return;
    }
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      boolean tookPart = search.hasAsked(partition);
      // One that wants nothing is told once, so that it frees its memory.
      Sent last = sent.get(partition);
      boolean isOwed =
          wanting.contains(partition)
              || (last != null && !(last.message instanceof ReviewMessage.End));
      if (isOwed && report != null && !partOf(report).last().equals(scope.id())) {
        boolean isOutOfReach = isWhole || (isSurveyed && !survey.reaches(partition));
        Review.Extent extent =
            search.isFull()
                ? Review.Extent.TOO_FAR
                : isOutOfReach ? Review.Extent.WHOLE : Review.Extent.PARTIAL;
        send(partition, new ReviewMessage.End(scope, extent, tookPart), now);
      }
    }
  }

  /** Returns whether all who can answer have. */
  private boolean completeSurvey(long now) {
    boolean complete = true;
    for (int partition : survey.unanswered()) {
      if (silentSince.containsKey(partition) || search.skipped().contains(partition)) {
        search.skip(partition);
      } else {
        send(partition, new ReviewMessage.Survey(scope), now);
        complete = false;
      }
    }
    return complete;
  }

  private void send(int partition, ReviewMessage message, long now) {
    Sent last = sent.get(partition);
    long patience = Math.abs(now - busyUntil) < RESEND_MICROS ? BUSY_RESEND_MICROS : RESEND_MICROS;
    if (last == null || !last.message.equals(message) || Math.abs(now - last.at) >= patience) {
      sent.put(partition, new Sent(message, now));
      outputs.send(partition, message.frame());
    }
  }

  void receive(int partition, ReviewMessage message, long now) {
    if (!message.scope().equals(scope)) {
      return;
    }
    forgotten |= message instanceof ReviewMessage.Forgotten;
    if (message instanceof ReviewMessage.Stepped stepped) {
      search.take(partition, stepped.result());
      busyUntil = now;
      sendSteps(now);
    } else if (message instanceof ReviewMessage.Surveyed surveyed) {
      survey.take(partition, surveyed.flows());
    }
  }
}
