package dev.unpick.core.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to its adjustments, a provider's books come to the right amount in the end. */
final class RandomAdjustmentsTest {
  private static final int SEEDS = 400;

  private final EffectKind<Rig.Note> kind =
      EffectKind.through("charge", "charge", Rig.Note.class)
          .reversedBy(note -> note(-amount(note)))
          .adjustedBy((sent, right) -> note(amount(right) - amount(sent)));

  private static Rig.Note note(long amount) {
    return new Rig.Note(Long.toString(amount));
  }

  private static long amount(Rig.Note note) {
    return Long.parseLong(note.text());
  }

  @Test
  void throughRepairsRefusalsLostAnswersAndLateFailures() {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Story(seed, false).play();
    }
  }

  /** The provider knows only its total, whichever entry is asked. */
  @Test
  void andThroughResumes() {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Story(seed, true).play();
    }
  }

  @ParameterizedTest
  @CsvSource({"1982, 250", "250, 250", "0, 250", "900, 250", "1982, 100", "250, 100"})
  void aTotalAfterABouncedAdjustmentCountsOnce(long total, long right) {
    var story = new Story(0, true);
    story.repairTo(1982);
    story.finish();
    story.compensations.clear();
    story.repairTo(250);
    story.finish();
    story.failOne();
    assertThat(story.books).isEqualTo(1982);

    story.resume(total);
    if (right != 250) {
      story.repairTo(right);
    }

    story.finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {250, 600})
  void anAdjustmentThatBouncesAfterSuchAnAnswerCountsForItsOwnAmount(long total) {
    var story = new Story(0, true);
    story.repairTo(250);
    story.resume(total);
    story.compensations.put(story.rig.outbox.views().repairOf(story.charge), total - 1000);
    story.finish();

    story.failOne();

    assertThat(story.books).isNotEqualTo(250);
    story.finish();
  }

  private final class Story {
    private final Rig rig = new Rig();
    private final Random random;
    private final List<String> trail = new ArrayList<>();
    private final EffectId charge;
    private long books = 1000;
    private long right = 1000;
    private boolean lastArrived;

    /** By repair, the compensation that the provider carried out for it. */
    private final TreeMap<Long, Long> compensations = new TreeMap<>();

    private final boolean resumes;
    private String lastKey;

    Story(int seed, boolean resumes) {
      this.resumes = resumes;
      random = new Random(seed);
      trail.add("seed " + seed);
      rig.catalog = Rig.catalog(kind);
      rig.restart();
      charge = rig.delivered(Rig.effect(kind, "ann", "1000"));
      lastKey = charge.key("rig", 0);
    }

    void play() {
      for (int step = 0; step < 20; step++) {
        switch (random.nextInt(7)) {
          case 0, 1 -> repair();
          case 2 -> answerQuestions();
          case 3 -> failOne();
          case 4 -> {
            if (resumes) {
              resume(random.nextBoolean() ? books : 100L * random.nextInt(12));
            } else {
              rig.restart();
            }
          }
          default -> rig.soon().forEach(attempt -> receive(attempt, random.nextInt(6)));
        }
      }
      if (resumes) {
        repairTo(1250); // Nobody is asked about an effect that has no work.
      }
      finish();
    }

    /** Lost steps have brought the provider's books to a total. */
    void resume(long total) {
      trail.add("resume at " + total);
      books = total;
      rig.resume();
    }

    void finish() {
      for (int round = 0; round < 8; round++) {
        answerQuestions();
        rig.soon().forEach(attempt -> receive(attempt, 5));
      }
      assertThat(rig.parked()).as("%s", trail).isEmpty();
      assertThat(books).as("%s", trail).isEqualTo(right);
    }

    private void repair() {
      repairTo(100L * random.nextInt(12));
    }

    void repairTo(long amount) {
      right = amount;
      trail.add("right " + right);
      rig.repair(charge, right == 0 ? null : Rig.effect(kind, "ann", Long.toString(right)));
    }

    private void receive(Attempt attempt, int luck) {
      boolean isOwn = attempt.effect().equals(charge);
      boolean arrives = !isOwn || luck > 1;
      long amount = Long.parseLong(Rig.text(attempt.payload()));
      trail.add(attempt.effect().name() + " " + amount + " luck " + luck);
      books += arrives ? amount : 0;
      lastKey = isOwn && arrives ? attempt.key() : lastKey;
      lastArrived = isOwn ? arrives : lastArrived;
      if (isOwn && luck > 2 && !attempt.amends().isEmpty()) {
        compensations.put(rig.outbox.views().repairOf(charge), amount);
      }
      rig.answer(
          attempt,
          !isOwn || luck > 2
              ? Outcome.done("")
              : luck == 0 ? Outcome.refused("no") : Outcome.unknown("silence"));
    }

    private void answerQuestions() {
      for (EffectView shown : rig.parked()) {
        EffectView question = resumes ? rig.outbox.views().awaiting(shown.id()) : shown;
        if (question == null) {
          continue;
        }
        if (question.resolutions().contains(OutboxCommand.Resolution.HOLDS)) {
          Map<String, Run.Effect> total =
              books == 0 ? Map.of() : Map.of(lastKey, Rig.effect(kind, "ann", "" + books));
          Reply reply =
              rig.resolve(OutboxCommand.Resolution.HOLDS, question, Rig.holdings(total, null));
          trail.add("holds %d %s %s".formatted(books, question.id().name(), reply));
          continue;
        }
        var word =
            question.cause() != Cause.OUTCOME_UNKNOWN
                ? OutboxCommand.Resolution.SEND
                : lastArrived ? OutboxCommand.Resolution.HAPPENED : OutboxCommand.Resolution.LOST;
        trail.add(word + " " + question.id().name());
        rig.resolve(word, question);
      }
    }

    private void failOne() {
      var failed = compensations.pollFirstEntry();
      EffectView shown = failed == null ? null : rig.outbox.views().find(failed.getKey(), charge);
      if (failed != null
          && shown != null
          && rig.resolve(
                  OutboxCommand.Resolution.FAILED, shown, "{\"repair\":" + failed.getKey() + "}")
              instanceof Reply.Accepted) {
        trail.add("failed " + failed.getValue());
        books -= failed.getValue();
      }
    }
  }
}
