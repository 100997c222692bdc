package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.Conditions;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Things that happen between the start of a job, its merge and the commit of that. Each repetition
 * has its own seed for those delays. In the simulator's busy histories, something else nearly
 * always brings the action back into the queue.
 */
final class SlowJobsTest extends ThreeDepots {
  private static final int MEAN_MILLIS = 10;

  private SplittableRandom random = new SplittableRandom(0);

  @BeforeEach
  void slowDown(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    cluster.setConditions(
        new Conditions() {
          @Override
          public long jobDelay(int group) {
            return delayMicros();
          }

          @Override
          public long turnDelay(int group) {
            return delayMicros() / 2;
          }

          @Override
          public long commitDelay(int group) {
            return delayMicros();
          }
        });
  }

  @RepeatedTest(100)
  void aNoticeReachesALookUpThatOnlyADraftHasMade() {
    bot.set(north.value, "a", 0L);
    bot.set(east.value, "a", 1000L);
    ann.call(east.forward, via(south));
    ann.call(north.fetchIfPositive, via(south));

    unpick.revoke("bot");

    assertThat(unpick.get(north.copy, "a")).isEqualTo(1);
  }

  @RepeatedTest(30)
  void aTablesFirstReaderIsToldOfAChangeThatWasBeingDrafted() {
    bot.set(north.value, "a", 1000L);
    RepairView plan = startPlanning();

    ann.call(south.fetch, via(north));
    unpick.finish(approve(plan));

    assertThat(unpick.get(south.copy, "a")).isEqualTo(1);
  }

  @RepeatedTest(30)
  void aNumberThatAPlanPreviewedIsNotGivenTwice() {
    bot.set(north.value, "a", 0L);
    ann.call(north.numberIfPositive, A);

    unpick.finish(approve(startPlanning()));
    ann.call(north.numberIfPositive, B);

    assertThat(unpick.get(north.copy, "a")).isEqualTo(1);
    assertThat(unpick.get(north.copy, "b")).isEqualTo(2);
  }

  private RepairView startPlanning() {
    var revoke = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    RepairView plan = unpick.order(new Control.Revoke(unpick.author(), List.of(revoke), false));
    pass(random.nextInt(10 * MEAN_MILLIS));
    return plan;
  }

  private RepairView approve(RepairView plan) {
    return unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
  }

  private long delayMicros() {
    return 1 + (long) (random.nextExponential() * MEAN_MILLIS * 1000);
  }
}
