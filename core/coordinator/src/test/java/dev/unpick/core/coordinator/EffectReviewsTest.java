package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Output;
import dev.unpick.core.control.MovePage;
import dev.unpick.core.control.Report;
import dev.unpick.core.control.ReviewStatus;
import dev.unpick.core.control.Version;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.review.Review;
import dev.unpick.core.review.ReviewMessage;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.SearchStep;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Service;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EffectReviewsTest {
  private static final int PARTITIONS = 500;
  private static final int STEPS_EACH = 3;
  private static final long MICROS_PER_ANSWER = 5_000;

  private record Asked(int partition, ReviewMessage.Step message) {}

  private final Outputs outputs = new Outputs(Catalog.COORDINATOR);
  private final Queue<Asked> underWay = new ArrayDeque<>();
  private int ended;

  @Test
  void aCoordinatorThatIsSlowToReadAnswersDoesNotBuryItselfInRepeats() {
    long now = 1_000_000;
    var reviews = new EffectReviews(Review.Kind.STEPS, allWithSources(now), outputs, Map.of(), now);

    for (int answers = 0; answers < 3 * STEPS_EACH * PARTITIONS && ended == 0; answers++) {
      now += MICROS_PER_ANSWER;
      reviews.run(2, Map.of(), true, now);
      collect();
      Asked next = underWay.poll();
      if (next != null) {
        reviews.receive(next.partition, answer(next.message), now);
      }
    }

    assertThat(ended).isEqualTo(PARTITIONS);
  }

  @Test
  void stepsAreSearchedOnlyForWhatIsReleased() {
    long now = 1_000_000;
    var reviews = new EffectReviews(Review.Kind.STEPS, allWithSources(now), outputs, Map.of(), now);

    for (long released : new long[] {0, 2}) {
      reviews.run(released, Map.of(), true, now);
      collect();

      assertThat(underWay.stream().map(it -> it.message.scope().epoch()).distinct())
          .isEqualTo(released == 0 ? List.of() : List.of(released));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSearchEndsThoughRepairsKeepComing_andTheNextIsForTheLatest(Review.Kind kind) {
    long now = 1_000_000;
    Reports reports = allWithSources(now);
    var reviews = new EffectReviews(kind, reports, outputs, Map.of(), now);
    long epoch = 0;

    for (int answers = 0; answers < 3 * STEPS_EACH * PARTITIONS && ended == 0; answers++) {
      epoch += 2;
      reviews.run(epoch, Map.of(), true, now);
      collect();
      assertThat(reviews.earliestEpoch(epoch)).isEqualTo(2);
      Asked next = underWay.poll();
      if (next != null) {
        reviews.receive(next.partition, answer(next.message), now);
      }
    }
    assertThat(ended).isEqualTo(PARTITIONS);

    report(reports, new Version(now, 1), now);
    reviews.run(epoch, Map.of(), true, now);
    collect();
    assertThat(underWay.element().message.scope().epoch()).isEqualTo(epoch);
  }

  private void collect() {
    outputs.stamp(_ -> new Envelope(Catalog.COORDINATOR, List.of()).stamps());
    for (Output output : outputs.drain(null).outputs()) {
      var send = (Output.Send) output;
      for (Frame frame : Envelope.CODEC.decode(send.message()).frames()) {
        ReviewMessage message = ReviewMessage.CODEC.decode(((Frame.Review) frame).bytes());
        if (message instanceof ReviewMessage.Step step) {
          underWay.add(new Asked(send.group(), step));
        }
        ended += message instanceof ReviewMessage.End ? 1 : 0;
      }
    }
  }

  private static ReviewMessage answer(ReviewMessage.Step asked) {
    int number = asked.step().number();
    var state = number + 1 < STEPS_EACH ? SearchStep.State.BUSY : SearchStep.State.IDLE;
    return new ReviewMessage.Stepped(
        asked.scope(), new SearchStep.Result(number, state, List.of()));
  }

  private static Reports allWithSources(long now) {
    var catalog = new Catalog().add(Service.named("shop").build(), PARTITIONS);
    var reports = new Reports(new Staging(new MemoryStore(), 1, 16), catalog);
    report(reports, Version.NONE, now);
    return reports;
  }

  /** Every partition says which review it goes by. */
  private static void report(Reports reports, Version review, long now) {
    var part = new ReviewStatus.Part(true, review);
    var status = new ReviewStatus(0, part, part, 0);
    var report =
        new Report(
            new Version(1, 1 + review.count()),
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
            List.of());
    reports.partitions().forEach(partition -> reports.take(partition, report, now));
  }
}
