package dev.unpick.core.coordinator;

import dev.unpick.core.control.Report;
import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.review.ReviewMessage.Counts;
import dev.unpick.core.review.ReviewMessage.Outcome;
import dev.unpick.core.review.ReviewMessage.Request;
import dev.unpick.core.review.ReviewScope;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs one kind of {@link Review} whenever an outbox wants it and the last is out of date. The
 * partitions search among themselves, and this only counts their packets. Both store their part, so
 * only a loss of history makes a review begin again. See journal/stored-reviews.md.
 */
final class EffectReviews {
  private static final long ASK_AGAIN_MICROS = 200_000;

  /** So it asks a thousand partitions a second at most. They send their counts unasked. */
  private static final long ASK_AGAIN_MICROS_PER_PARTITION = 1_000;

  private static final long POLL_MICROS = 50_000;
  private static final long LONGEST_REST_MICROS = 5_000_000;

  /** Until then, a new leader may only have a stored report of a partition that is well. */
  private static final long FIRST_REPORT_MICROS = 1_000_000;

  /**
   * What reviews need of the coordinator.
   *
   * @param silentSince by silent partition
   */
  record Host(
      Staging staging,
      RepairStore repairStore,
      Reports reports,
      Outputs outputs,
      Map<Integer, Long> silentSince) {}

  private record Briefed(long serial, Request request, long at) {}

  private final Review.Kind kind;
  private final Host host;
  private final Reports reports;
  private final Map<Integer, Long> silentSince;
  private final long tenure;
  private final Register<ReviewState> stored;
  private final ReviewState state;

  /** By partition. Those of earlier reviews stay until they are replaced. */
  private final StateTable<Integer, Counts> storedCounts;

  private final Map<Integer, Briefed> briefed = new HashMap<>();
  private LeadCounts counts = new LeadCounts();
  private OutageSurvey survey;

  /** The partitions that the last outcome of the open review has done without. */
  private Set<Integer> doneWithout = Set.of();

  private long startedAt;
  private long endedAt;
  private long polledAt;

  EffectReviews(Review.Kind kind, Host host, long now) {
    this.kind = kind;
    this.host = host;
    reports = host.reports;
    silentSince = host.silentSince;
    tenure = now;
    startedAt = now;
    endedAt = now;
    boolean ofSteps = kind == Review.Kind.STEPS;
    stored =
        host.staging.register(
            Spaces.CONTROL,
            ofSteps ? Tables.Control.REVIEW_OF_STEPS : Tables.Control.REVIEW_OF_DECISIONS,
            Codec.json(ReviewState.class),
            new ReviewState());
    state = stored.get();
    storedCounts =
        host.staging.table(
            Spaces.CONTROL,
            ofSteps ? Tables.Control.LEADS_OF_STEPS : Tables.Control.LEADS_OF_DECISIONS,
            partition -> Keys.of(partition.longValue()),
            Counts.BINARY);
    survey = new OutageSurvey(reports);
    if (state.isOpen) {
      state.asked.forEach(counts::expect);
      for (int partition : reports.partitions()) {
        Counts last = storedCounts.get(partition);
        if (last != null && isOpen(last.link())) {
          counts.take(partition, last);
        }
      }
    }
  }

  private @Nullable ReviewScope open() {
    return state.isOpen ? state.scope : null;
  }

  private boolean isOpen(long link) {
    ReviewScope open = open();
    return open != null && open.link() == link;
  }

  private void save() {
    state.serial++;
    stored.set(state);
  }

  /**
   * Does what is due.
   *
   * @param epoch the last whose changes may leave once they are reviewed
   * @param stoppable see {@link ReviewScope#stoppable}
   * @param resultsAreIn whether no follow-up is under way or about to be
   */
  void run(long epoch, Map<Long, Long> stoppable, boolean resultsAreIn, long now) {
    forgetAfterALoss();
    hearFromPresumed();
    hearFromAwaited(now);
    List<Integer> wanting = wanting(epoch);
    boolean mayStart = !state.isOpen || awaitsOnlyTheAbsent(now);
    if (!wanting.isEmpty()
        && epoch > 0
        && mayStart
        && isOutdated(epoch, stoppable, resultsAreIn && hasRested(now))) {
      start(epoch, stoppable, now);
    }
    if (state.isOpen) {
      advance(now);
    }
    for (int partition : wanting) {
      if (isUntold(partition)) {
        briefIfDue(partition, Request.NOTHING, patienceWith(wanting), now);
      }
    }
  }

  private static long patienceWith(List<Integer> partitions) {
    return Math.max(ASK_AGAIN_MICROS, partitions.size() * ASK_AGAIN_MICROS_PER_PARTITION);
  }

  private void forgetAfterALoss() {
    // No page has the partitions' counts, so any resume of the coordinator loses them.
    CoordinatorState books = host.repairStore.coordinatorState();
    long losses = books.losses + books.lineage;
    if (state.losses != losses) {
      state.losses = losses;
      state.scope = null;
      state.isOpen = false;
      state.outcome = null;
      state.presumedEmpty.clear();
      state.passedOver.clear();
      save();
    }
  }

  /** A partition that is heard again says whether it has sources after all. */
  private void hearFromPresumed() {
    for (int partition : state.isOpen ? present(state.presumedEmpty) : List.<Integer>of()) {
      state.presumedEmpty.remove(partition);
      if (hasSources(partition)) {
        state.asked.add(partition);
        counts.expect(partition);
      }
      save();
    }
    for (int partition : present(state.passedOver)) {
      if (!hasSources(partition)) {
        state.passedOver.remove(partition);
        save();
      }
    }
  }

  private void hearFromAwaited(long now) {
    for (int partition : present(state.awaitedSince.keySet())) {
      long since = Objects.requireNonNull(state.awaitedSince.remove(partition));
      state.longestAbsence = Math.max(state.longestAbsence, Math.abs(now - since));
      save();
    }
  }

  private List<Integer> present(Set<Integer> partitions) {
    return partitions.isEmpty()
        ? List.of()
        : partitions.stream().filter(it -> !silentSince.containsKey(it)).toList();
  }

  private boolean hasSources(int partition) {
    Report report = reports.of(partition);
    return report == null || partOf(report).hasSources() || owesItsPart(partition);
  }

  /** Whether it has yet to publish its part of a repair that is done elsewhere. */
  private boolean owesItsPart(int partition) {
    return host.repairStore.unfinished().stream()
        .anyMatch(it -> it.unfinishedIn.contains(partition));
  }

  private ReviewStatus.Part partOf(Report report) {
    return kind == Review.Kind.STEPS ? report.reviews().steps() : report.reviews().decisions();
  }

  private List<Integer> wanting(long epoch) {
    var wanting = new ArrayList<Integer>();
    for (int partition : reports.partitions()) {
      Report report = reports.of(partition);
      if (report != null && report.reviews().wants(epoch) && !silentSince.containsKey(partition)) {
        wanting.add(partition);
      }
    }
    return wanting;
  }

  private boolean isOutdated(long epoch, Map<Long, Long> stoppable, boolean mayLookAgain) {
    ReviewScope last = state.scope;
    return last == null
        || epoch != last.epoch()
        || !stoppable.equals(last.stoppable())
        || (!state.isOpen && (!present(state.passedOver).isEmpty() || mayHaveRoomNow()))
        || (mayLookAgain && stepsEnded() != state.stepsEnded);
  }

  /** A new leader may have more memory than the one that gave the search up. */
  private boolean mayHaveRoomNow() {
    return state.gaveUp.entrySet().stream().anyMatch(it -> tenureOf(it.getKey()) != it.getValue());
  }

  private long tenureOf(int partition) {
    Report report = reports.of(partition);
    return report == null ? 0 : report.version().tenure();
  }

  /** Steps end all the time, so there is a rest after each search. */
  private boolean hasRested(long now) {
    return Math.abs(now - endedAt)
        >= Math.min(2 * Math.abs(endedAt - startedAt), LONGEST_REST_MICROS);
  }

  /** Differs whenever another step has ended anywhere. */
  private long stepsEnded() {
    long digest = 0;
    for (int partition : kind == Review.Kind.STEPS ? reports.partitions() : List.<Integer>of()) {
      Report report = reports.of(partition);
      long ended = report == null ? 0 : report.reviews().stepsEnded();
      digest += ended == 0 ? 0 : Hashes.of(partition, ended);
    }
    return digest;
  }

  /** No review that is under way, or yet to come, is for an epoch before the one returned. */
  long earliestEpoch(long latest) {
    ReviewScope open = open();
    return open == null ? latest : open.epoch();
  }

  /** Whether all who want a review have reported one that no step has ended after. */
  boolean isCurrent(long epoch) {
    Outcome outcome = state.outcome;
    boolean isFresh = !state.isOpen && state.stepsEnded == stepsEnded();
    return reports.all(
        report ->
            !report.reviews().wants(epoch)
                || (isFresh && outcome != null && partOf(report).last().equals(outcome.id())));
  }

  private void start(long epoch, Map<Long, Long> stoppable, long now) {
    ReviewScope last = state.scope;
    state.scope =
        new ReviewScope(
            ReviewScope.linkOf(kind, tenure, state.serial),
            epoch,
            last != null && last.epoch() == epoch
                ? last.throughClock()
                : Math.max(now, reports.furthestClock()),
            stoppable);
    state.isOpen = true;
    state.stepsEnded = stepsEnded();
    state.asked.clear();
    state.gaveUp.clear();
    state.presumedEmpty.clear();
    for (int partition : reports.partitions()) {
      if (hasSources(partition)) {
        state.asked.add(partition);
      } else if (silentSince.containsKey(partition)) {
        state.presumedEmpty.add(partition);
      }
    }
    save();
    counts = new LeadCounts();
    state.asked.forEach(counts::expect);
    survey = new OutageSurvey(reports);
    doneWithout = Set.of();
    startedAt = now;
    polledAt = now;
    present(state.asked).forEach(partition -> brief(partition, Request.JOIN, now));
  }

  private void advance(long now) {
    boolean hasHeardEnough =
        state.presumedEmpty.stream().allMatch(it -> silence(it, now) >= FIRST_REPORT_MICROS);
    if (counts.isFull()) {
      close(Review.Extent.TOO_FAR, now);
    } else if (counts.isOver() && hasHeardEnough) {
      close(Review.Extent.WHOLE, now);
    } else if (Math.abs(now - polledAt) >= POLL_MICROS) {
      polledAt = now;
      List<Integer> awaited = present(counts.awaited());
      long patience = patienceWith(awaited);
      if (!hasHeardEnough || !doWithoutTheAbsent(now)) {
        awaited.forEach(partition -> briefIfDue(partition, Request.COUNT, patience, now));
      }
    }
  }

  private long silence(int partition, long now) {
    return Math.abs(now - silentSince.getOrDefault(partition, now));
  }

  private boolean isAbsent(int partition, long now) {
    return silence(partition, now) >= Maintenance.OUTAGE_MICROS;
  }

  private void close(Review.Extent extent, long now) {
    conclude(extent, Set.of());
    state.isOpen = false;
    state.awaitedSince.clear();
    state.longestAbsence = 0;
    endedAt = now;
    var joined = new TreeSet<>(state.asked);
    joined.addAll(counts.counted());
    present(joined).forEach(partition -> brief(partition, Request.NOTHING, now));
  }

  private void conclude(Review.Extent extent, Set<Integer> withinReach) {
    save();
    var id = new Version(tenure, state.serial);
    state.outcome = new Outcome(id, Objects.requireNonNull(state.scope), extent);
    state.withinReach = new TreeSet<>(withinReach);
    state.passedOver = new TreeSet<>(state.presumedEmpty);
    state.passedOver.removeAll(counts.counted());
  }

  /**
   * In a long outage the partitions that the absent cannot lead to get their outcome. The search
   * stays open, and goes on when the absent are back. Returns whether only a survey is lacking.
   */
  private boolean doWithoutTheAbsent(long now) {
    if (silentSince.isEmpty() || !counts.isOverWithout(it -> isAbsent(it, now))) {
      return false;
    }
    Set<Integer> unfinished = counts.unfinished(it -> isAbsent(it, now));
    for (int partition : unfinished) {
      if (isAbsent(partition, now) && !state.awaitedSince.containsKey(partition)) {
        state.awaitedSince.put(partition, silentSince.get(partition));
        save();
      }
    }
    // A step's search also climbs to callers, which no survey follows.
    boolean isSurveyed = kind == Review.Kind.DECISIONS;
    List<Integer> unasked = isSurveyed ? present(survey.unanswered()) : List.of();
    unasked.forEach(partition -> briefIfDue(partition, Request.SURVEY, patienceWith(unasked), now));
    if (isSurveyed) {
      unfinished.addAll(survey.unanswered());
    }
    if (unasked.isEmpty() && !unfinished.equals(doneWithout)) {
      doneWithout = unfinished;
      var reached =
          isSurveyed ? survey.reachedFrom(unfinished) : new TreeSet<>(reports.partitions());
      boolean isFirst = state.outcome == null || !isOpen(state.outcome.scope().link());
      if (!isFirst) {
        reached.retainAll(state.withinReach);
      }
      if (isFirst || !reached.equals(state.withinReach)) {
        conclude(Review.Extent.WHOLE, reached);
        endedAt = now;
      }
    }
    return !unasked.isEmpty();
  }

  /**
   * A later review may do without the absent altogether, and holds nobody for longer. But while
   * partitions take turns to be away, each review would give way before it had got through them. So
   * it outwaits absences of up to twice the length of those that have ended.
   */
  private boolean awaitsOnlyTheAbsent(long now) {
    return state.outcome != null
        && isOpen(state.outcome.scope().link())
        && !counts.isOver()
        && counts.isOverWithout(
            it -> isAbsent(it, now) && silence(it, now) >= 2 * state.longestAbsence);
  }

  private @Nullable Outcome outcomeFor(int partition) {
    Outcome outcome = state.outcome;
    if (outcome == null || state.passedOver.contains(partition)) {
      return null;
    }
    return state.withinReach.contains(partition)
        ? new Outcome(outcome.id(), outcome.scope(), Review.Extent.PARTIAL)
        : outcome;
  }

  private boolean isUntold(int partition) {
    Report report = reports.of(partition);
    Outcome outcome = outcomeFor(partition);
    return report != null && outcome != null && !partOf(report).last().equals(outcome.id());
  }

  /** Any brief has the outcome, and a partition that has joined counts unasked. */
  private void briefIfDue(int partition, Request request, long patience, long now) {
    Briefed last = briefed.get(partition);
    if (last == null
        || Math.abs(now - last.at) >= patience
        || (request == Request.NOTHING && last.serial < outcomeSerial())
        || (request != Request.NOTHING && last.request == Request.NOTHING)) {
      brief(partition, request, now);
    }
  }

  private long outcomeSerial() {
    return state.outcome == null ? 0 : state.outcome.id().count();
  }

  private void brief(int partition, Request request, long now) {
    if (owesItsPart(partition)) {
      return; // Its search would miss the decisions of that part.
    }
    briefed.put(partition, new Briefed(state.serial, request, now));
    var brief =
        new ReviewMessage.Brief(
            kind,
            new Version(tenure, state.serial),
            host.repairStore.heededLosses().of(partition).foundAt(),
            outcomeFor(partition),
            open(),
            request);
    host.outputs.send(partition, brief.frame());
  }

  void receive(int partition, ReviewMessage message, long now) {
    forgetAfterALoss();
    switch (message) {
      case ReviewMessage.Question(long link) ->
          brief(partition, isOpen(link) ? Request.JOIN : Request.NOTHING, now);
      case Counts it when isOpen(it.link()) -> {
        if (counts.take(partition, it)) {
          storedCounts.put(partition, it);
        }
        if (it.isFull() && state.gaveUp.putIfAbsent(partition, tenureOf(partition)) == null) {
          save();
        }
      }
      case Counts _ -> brief(partition, Request.NOTHING, now);
      case ReviewMessage.Surveyed it when isOpen(it.link()) -> survey.take(partition, it.flows());
      case ReviewMessage.Surveyed _, ReviewMessage.Brief _ -> {}
    }
  }
}
