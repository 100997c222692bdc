package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.effect;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.review.Review;
import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Lead;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A round of netting has the same outcome whether or not later repairs are published before it. */
final class LateRoundsTest {
  private static final int SEEDS = 300;

  @Test
  void aStoppedRepairSendsNothing() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var story = new Story(seed);
      List<Run.@Nullable Effect> before = story.effects;
      story.rig.outbox.withhold(List.of(1L));
      story.publish(story.anyEffects());
      story.publish(before);
      story.endInSilence();
    }
  }

  @Test
  void norDoRepairsThatOnlyMoveEffects() {
    for (int seed = 0; seed < SEEDS; seed++) {
      var story = new Story(seed);
      story.rig.outbox.withhold(List.of(1L + story.random.nextInt(3)));
      for (int repair = 0; repair < 3; repair++) {
        var moved = new ArrayList<Run.@Nullable Effect>(story.effects);
        Collections.shuffle(moved, story.random);
        story.publish(moved);
      }
      story.endInSilence();
    }
  }

  @Test
  void aReviewFreesWhatItCovers_thoughLaterRepairsHaveEnded() {
    var rig = new Rig();
    EffectId answered = rig.delivered(effect(MAIL, "ann", "hello"));
    EffectId other = rig.delivered(effect(MAIL, "bob", "hello"));
    var sources = Map.of(answered.action().position(), new Lead.Source("1-1", false, false));
    review(rig, 1, sources);
    rig.repair(answered, null);
    assertThat(rig.soon()).isEmpty();
    rig.repair(other, null);

    review(rig, 1, Map.of());

    assertThat(rig.soon()).extracting(Attempt::effect).containsExactly(answered);
  }

  private static void review(Rig rig, long epoch, Map<Position, Lead.Source> sources) {
    var review = new Review(epoch, List.of(), Review.Extent.WHOLE, sources, Map.of(), Map.of());
    rig.outbox.holds().reviewed(Review.Kind.DECISIONS, review);
  }

  @Test
  void aMessageThatMovesToAnActionWhichHasLostItAgainWaitsForThatActionsDecision() {
    var rig = new Rig();
    Run.Effect mail = effect(MAIL, "ann", "hello");
    EffectId giver = rig.delivered(mail);
    EffectId taker = rig.request(null);
    var sources = Map.of(taker.action().position(), new Lead.Source("1-1", false, false));
    rig.outbox
        .holds()
        .reviewed(
            Review.Kind.DECISIONS,
            new Review(2, List.of(), Review.Extent.WHOLE, sources, Map.of(), Map.of()));
    rig.outbox.withhold(List.of(++rig.repair));
    rig.revise(giver, null);
    rig.revise(taker, mail);
    rig.finish();
    rig.repair(taker, null);
    rig.outbox.withhold(List.of());

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.view(taker).status()).isEqualTo(Status.PENDING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noEarlierQuestionReversesAPaymentForAStoppedRepair(boolean roundIsLate) {
    var rig = new Rig();
    Run.Effect payment = effect(CHARGE, "ann", "1");
    EffectId paid = rig.delivered(payment);
    EffectId late = rig.request(null);
    assertThat(rig.after(Duration.ofDays(1))).isEmpty();
    rig.repair(late, effect(CHARGE, "ann", "2"));
    assertThat(rig.soon()).isEmpty();

    rig.repair(paid, null);
    rig.outbox.withhold(List.of(rig.repair));
    if (!roundIsLate) {
      assertThat(rig.soon()).isEmpty();
    }
    rig.repair(paid, payment);
    rig.outbox.withhold(List.of());

    assertThat(rig.soon()).isEmpty();
    assertThat(rig.parked()).map(EffectView::id).containsExactly(late);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noLaterRoundReversesWhatAWithheldRepairHasHandedOver(boolean handedOn) {
    var rig = new Rig();
    Run.Effect bobs = effect(CHARGE, "bob", "1");
    EffectId giver = rig.delivered(effect(CHARGE, "ann", "1"));
    EffectId taker = rig.delivered(bobs);
    EffectId third = rig.request(null);
    rig.outbox.withhold(List.of(++rig.repair));
    rig.revise(giver, null);
    rig.revise(taker, effect(CHARGE, "ann", "2"));
    rig.finish();
    assertThat(rig.soon()).isEmpty();

    rig.repair++;
    rig.revise(taker, handedOn ? null : bobs);
    rig.revise(third, handedOn ? effect(CHARGE, "ann", "2") : null);
    rig.finish();

    assertThat(rig.soon()).isEmpty();
    rig.outbox.withhold(List.of());
    assertThat(rig.soon()).hasSize(handedOn ? 2 : 1);
  }

  private static final class Story {
    private final Rig rig = new Rig();
    private final int seed;
    private final Random random;
    private final List<EffectId> ids = new ArrayList<>();
    private List<Run.@Nullable Effect> effects;

    Story(int seed) {
      this.seed = seed;
      random = new Random(seed);
      effects = anyEffects();
      effects.forEach(it -> ids.add(it == null ? rig.request(null) : rig.delivered(it)));
    }

    List<Run.@Nullable Effect> anyEffects() {
      var all = new ArrayList<Run.@Nullable Effect>();
      for (int action = 0; action < 4; action++) {
        int value = random.nextInt(4);
        all.add(value == 0 ? null : effect(seed % 2 == 0 ? CHARGE : MAIL, "ann", "v" + value));
      }
      return all;
    }

    /** Earlier repairs' rounds may run at any point of it. */
    void publish(List<Run.@Nullable Effect> right) {
      rig.repair++;
      for (int action = 0; action < ids.size(); action++) {
        if (random.nextInt(4) == 0) {
          assertThat(rig.soon()).as("seed " + seed).isEmpty();
        }
        rig.revise(ids.get(action), right.get(action));
      }
      rig.finish();
      effects = right;
    }

    void endInSilence() {
      rig.outbox.withhold(List.of());
      rig.outbox.releaseCorrections(rig.repair);
      assertThat(rig.soon()).as("seed " + seed).isEmpty();
      assertThat(rig.outbox.onTheirWay()).as("seed " + seed).isEmpty();
      assertThat(rig.parked()).as("seed " + seed).isEmpty();
    }
  }
}
