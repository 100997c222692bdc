package dev.unpick.core.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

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
      new Story(seed).play();
    }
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

    Story(int seed) {
      random = new Random(seed);
      trail.add("seed " + seed);
      rig.catalog = Rig.catalog(kind);
      rig.restart();
      charge = rig.delivered(Rig.effect(kind, "ann", "1000"));
    }

    void play() {
      for (int step = 0; step < 20; step++) {
        switch (random.nextInt(7)) {
          case 0, 1 -> repair();
          case 2 -> answerQuestions();
          case 3 -> failOne();
          case 4 -> rig.restart();
          default -> rig.soon().forEach(attempt -> receive(attempt, random.nextInt(6)));
        }
      }
      for (int round = 0; round < 8; round++) {
        answerQuestions();
        rig.soon().forEach(attempt -> receive(attempt, 5));
      }
      assertThat(rig.parked()).as("%s", trail).isEmpty();
      assertThat(books).as("%s", trail).isEqualTo(right);
    }

    private void repair() {
      right = 100L * random.nextInt(12);
      trail.add("right " + right);
      rig.repair(charge, right == 0 ? null : Rig.effect(kind, "ann", Long.toString(right)));
    }

    private void receive(Attempt attempt, int luck) {
      boolean isOwn = attempt.effect().equals(charge);
      boolean arrives = !isOwn || luck > 1;
      long amount = Long.parseLong(Rig.text(attempt.payload()));
      trail.add(attempt.effect().name() + " " + amount + " luck " + luck);
      books += arrives ? amount : 0;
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
      for (EffectView question : rig.parked()) {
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
