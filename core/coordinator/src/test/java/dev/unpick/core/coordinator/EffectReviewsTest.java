package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.control.MovePage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.control.Version;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.review.ReviewMessage.Brief;
import dev.unpick.core.review.ReviewMessage.Counts;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Service;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EffectReviewsTest {
  private static final int PARTITIONS = 500;
  private static final long MICROS_PER_STEP = 5_000;

  private final Catalog catalog = new Catalog().add(Service.named("shop").build(), PARTITIONS);
  private final MemoryStore store = new MemoryStore();
  private final Outputs outputs = new Outputs(Catalog.COORDINATOR);
  private final Map<Integer, Long> silentSince = new HashMap<>();

  /** The last that each partition has had. */
  private final Map<Integer, Brief> briefs = new HashMap<>();

  private Staging staging;
  private RepairStore repairStore;
  private Reports reports;
  private EffectReviews reviews;
  private long term;
  private long now = 1_000_000;
  private int sent;

  /** Starts a leader, on what the last has committed. Every partition has sources, and waits. */
  private void lead(Review.Kind kind) {
    now += MICROS_PER_STEP;
    staging = new Staging(store, ++term, 16);
    repairStore = new RepairStore(staging);
    reports = new Reports(staging, catalog);
    report(reports, 1, now);
    var host = new EffectReviews.Host(staging, repairStore, reports, outputs, silentSince);
    reviews = new EffectReviews(kind, host, now);
  }

  private void step(long epoch) {
    now += MICROS_PER_STEP;
    reviews.run(epoch, Map.of(), true, now);
    outputs.stamp(_ -> new Envelope(Catalog.COORDINATOR, List.of()).stamps());
    Ready ready = outputs.drain(staging.seal());
    if (ready.batch() != null) {
      assertThat(store.apply(ready.batch())).isTrue();
      staging.committed(ready.batch().id());
    }
    for (Output output : ready.outputs()) {
      var send = (Output.Send) output;
      for (Frame frame : Envelope.CODEC.decode(send.message()).frames()) {
        sent++;
        briefs.put(
            send.group(), (Brief) ReviewMessage.CODEC.decode(((Frame.Review) frame).bytes()));
      }
    }
  }

  private long link() {
    return briefs.get(1).open().link();
  }

  private void count(int partition, long link, Map<Integer, Long> to, Map<Integer, Long> from) {
    reviews.receive(partition, new Counts(link, false, to, List.of(), from), now);
  }

  private void countNothingFrom(int first, long link) {
    IntStream.rangeClosed(first, PARTITIONS).forEach(it -> count(it, link, Map.of(), Map.of()));
  }

  private long told() {
    return briefs.values().stream().filter(it -> it.outcome() != null).count();
  }

  @Test
  void aCoordinatorThatIsSlowToReadCountsDoesNotBuryItselfInRepeats() {
    lead(Review.Kind.STEPS);
    step(2);
    long link = link();

    for (int partition = 1; partition <= PARTITIONS; partition++) {
      count(partition, link, Map.of(), Map.of());
      step(2);
    }

    assertThat(told()).isEqualTo(PARTITIONS);
    assertThat(sent).isLessThan(7 * PARTITIONS);
  }

  @Test
  void stepsAreSearchedOnlyForWhatIsReleased() {
    lead(Review.Kind.STEPS);
    step(0);
    assertThat(briefs).isEmpty();

    step(2);

    assertThat(briefs.get(1).open().epoch()).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void aSearchEndsThoughRepairsAndLeadersKeepComing_andTheNextIsForTheLatest(Review.Kind kind) {
    lead(kind);
    long epoch = 2;
    step(epoch);
    long link = link();

    for (int partition = 1; partition <= PARTITIONS; partition++) {
      assertThat(reviews.earliestEpoch(epoch)).isEqualTo(2);
      if (partition % 50 == 0) {
        lead(kind);
      }
      count(partition, link, Map.of(), Map.of());
      step(epoch += 2);
    }
    step(epoch);

    assertThat(briefs.values())
        .hasSize(PARTITIONS)
        .allMatch(it -> it.outcome().scope().link() == link)
        .allMatch(it -> it.open().epoch() == 2 + 2 * PARTITIONS);
  }

  /** The sums are equal, but 2 has counted before the packet of 1 came, and 3 after 2 went on. */
  @Test
  void aSearchIsNotOverWhileAPacketIsUnaccountedFor() {
    lead(Review.Kind.DECISIONS);
    step(2);
    long link = link();
    countNothingFrom(2, link);
    count(1, link, Map.of(2, 1L), Map.of());
    count(3, link, Map.of(), Map.of(2, 1L));
    step(2);
    assertThat(told()).isZero();

    reviews.receive(2, new Counts(link, false, Map.of(3, 1L), List.of(3), Map.of(1, 1L)), now);
    step(2);
    assertThat(told()).isZero();

    count(2, link, Map.of(3, 1L), Map.of(1, 1L));
    step(2);
    assertThat(told()).isEqualTo(PARTITIONS);
  }

  @Test
  void aLongOutageGivesAPartialOutcome_andTheSameSearchEndsOnceItIsOver() {
    lead(Review.Kind.STEPS);
    step(2);
    long link = link();
    countNothingFrom(2, link);
    silentSince.put(1, now);
    now += Maintenance.OUTAGE_MICROS;
    step(2);
    assertThat(briefs.get(2).outcome().extent()).isEqualTo(Review.Extent.PARTIAL);

    silentSince.clear();
    silentSince.put(2, now - Maintenance.OUTAGE_MICROS);
    step(2);
    count(1, link, Map.of(), Map.of());
    step(2);

    assertThat(briefs.get(3).outcome().extent()).isEqualTo(Review.Extent.WHOLE);
  }

  /**
   * N6201. Partition 1 has answered the survey in the first outage, and is absent in the second.
   */
  @Test
  void aPartitionThatStillFollowsTheLeadsOfAnAbsentOneGetsNoWholeOutcome() {
    lead(Review.Kind.DECISIONS);
    step(2);
    long link = link();
    countNothingFrom(3, link);
    count(1, link, Map.of(2, 1L), Map.of());
    count(2, link, Map.of(), Map.of());

    for (int absent : List.of(2, 1)) {
      silentSince.clear();
      silentSince.put(absent, now);
      now += Maintenance.OUTAGE_MICROS;
      IntStream.rangeClosed(1, PARTITIONS)
          .filter(it -> it != absent)
          .forEach(it -> reviews.receive(it, new ReviewMessage.Surveyed(link, Flows.NONE), now));
      step(2);
    }
    assertThat(briefs.get(2).outcome().extent()).isEqualTo(Review.Extent.PARTIAL);

    count(2, link, Map.of(), Map.of(1, 1L));
    step(2);
    assertThat(briefs.get(2).outcome().extent()).isEqualTo(Review.Extent.WHOLE);
  }

  /** N6202. The new leader may have more memory. */
  @Test
  void aSearchThatWasGivenUpIsTriedAgainByANewLeader() {
    lead(Review.Kind.DECISIONS);
    step(2);
    reviews.receive(1, new Counts(link(), true, Map.of(), List.of(), Map.of()), now);
    step(2);
    assertThat(briefs.get(1).outcome().extent()).isEqualTo(Review.Extent.TOO_FAR);

    lead(Review.Kind.DECISIONS);
    now += 10_000_000;
    step(2);
    assertThat(briefs.get(1).open()).as("the same leader would give up again").isNull();

    report(reports, 2, now);
    now += 10_000_000;
    step(2);

    assertThat(briefs.get(1).open()).isNotNull();
  }

  @Test
  void aLossBeginsAnotherSearch_andNoEarlierOutcomeCounts() {
    lead(Review.Kind.DECISIONS);
    step(2);
    long link = link();
    countNothingFrom(1, link);
    step(2);
    assertThat(told()).isEqualTo(PARTITIONS);

    repairStore.amend().losses++;
    step(2);

    assertThat(told()).isZero();
    assertThat(link()).isNotEqualTo(link);
  }

  /** A leader of every partition says that it has sources, and waits. */
  private static void report(Reports reports, long tenure, long now) {
    var part = new ReviewStatus.Part(true, Version.NONE);
    var status = new ReviewStatus(0, part, part, 0, 0);
    var report =
        new Report(
            new Version(tenure, 1),
            now,
            0,
            2,
            2,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of(),
            List.of(),
            status,
            null,
            null,
            Map.of(),
            false,
            Map.of(),
            MovePage.NONE,
            false,
            List.of(),
            false);
    reports.partitions().forEach(partition -> reports.take(partition, report, now));
  }
}
