package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.CHARGE;
import static dev.unpick.core.outbox.Rig.LABEL;
import static dev.unpick.core.outbox.Rig.MAIL;
import static dev.unpick.core.outbox.Rig.POSTING;
import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Attempt.Verb;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Status;
import dev.unpick.sdk.EffectKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random requests, repairs, holds, crashes, lost and repeated reports, and honest people. In the
 * end each receiver must hold exactly what is right, having acted on no key twice.
 */
class RandomOutboxTest {
  private static final int SEEDS = Integer.getInteger("outbox.seeds", 300);
  private static final List<EffectKind<Rig.Note>> KINDS = List.of(MAIL, LABEL, CHARGE, POSTING);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void receiversEndUpHoldingWhatIsRight(boolean effectsMove) {
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        new Story(seed, effectsMove).play();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed, e);
      }
    }
  }

  private static final class Story {
    private final Rig rig = new Rig();
    private final Random random;
    private final boolean effectsMove;
    private final List<EffectId> ids = new ArrayList<>();
    private final List<Attempt> onTheirWay = new ArrayList<>();
    private final List<Runnable> reports = new ArrayList<>();
    private final Map<String, Long> actedAt = new HashMap<>();
    private final Map<String, String> holds = new HashMap<>();
    private final Map<String, Status> statuses = new HashMap<>();
    private boolean calm;

    Story(int seed, boolean effectsMove) {
      this.effectsMove = effectsMove;
      random = new Random(seed);
    }

    void play() {
      for (int step = 0; step < 300; step++) {
        step();
        checkStatuses();
      }
      calm = true;
      rig.underRepair.clear();
      rig.finish();
      rig.outbox.releaseCorrections(rig.repair);
      for (int round = 0; round < 200 && !rig.outbox.pin().equals(Position.END); round++) {
        dispatch(Duration.ofMinutes(2));
        decide();
        rig.runResults();
        checkStatuses();
      }
      rig.runResults();
      assertThat(rig.outbox.pin()).isEqualTo(Position.END);
      assertThat(rig.outbox.unanswered() + rig.outbox.awaitedResults()).isZero();
      assertThat(statuses.values()).allMatch(status -> status.rank() == 2);
      assertThat(holds.values())
          .containsExactlyInAnyOrderElementsOf(
              ids.stream()
                  .flatMap(id -> rig.action(id).run().effects().stream())
                  .map(
                      right -> right.kind() + " " + right.reference() + " " + text(right.payload()))
                  .toList());
    }

    private void step() {
      switch (random.nextInt(14)) {
        case 0 -> ids.add(rig.request(anyEffect(ids.size())));
        case 1, 2 -> {
          if (!ids.isEmpty()) {
            rig.finish();
            rig.repair++;
            random
                .ints(3, 0, ids.size())
                .distinct()
                .forEach(n -> rig.revise(ids.get(n), anyEffect(n)));
            if (random.nextInt(4) > 0) {
              rig.finish();
            }
          }
        }
        case 3 -> rig.outbox.releaseCorrections(rig.repair);
        case 4 -> {
          rig.underRepair.clear();
          ids.stream()
              .filter(_ -> random.nextInt(4) == 0)
              .forEach(id -> rig.underRepair.add(id.action().position()));
        }
        case 5 -> rig.restart();
        case 6, 7 -> arrive();
        case 8, 9 -> {
          if (!reports.isEmpty()) {
            int n = random.nextBoolean() ? reports.size() - 1 : random.nextInt(reports.size());
            (random.nextInt(3) == 0 ? reports.get(n) : reports.remove(n)).run();
          }
        }
        case 10 -> rig.runResults();
        case 11 -> decide();
        default -> dispatch(Duration.ofSeconds(random.nextInt(20) == 0 ? 900 : 1));
      }
    }

    /** Effects move only between actions that share a reference. */
    private Run.@Nullable Effect anyEffect(int action) {
      String prefix = effectsMove ? "r" : "r" + action + ".";
      EffectKind<Rig.Note> kind = random.nextBoolean() ? MAIL : KINDS.get(random.nextInt(4));
      return random.nextInt(4) == 0
          ? null
          : effect(kind, prefix + random.nextInt(2), "v" + random.nextInt(3));
    }

    private void dispatch(Duration wait) {
      onTheirWay.addAll(rig.after(wait));
    }

    private void arrive() {
      for (Attempt attempt : onTheirWay) {
        Outcome outcome = receive(attempt);
        reports.add(() -> rig.answer(attempt, outcome));
        if (calm || random.nextBoolean()) {
          reports.removeLast().run();
        }
      }
      onTheirWay.clear();
    }

    private Outcome receive(Attempt attempt) {
      int luck = calm ? 9 : random.nextInt(10);
      Long acted = actedAt.get(attempt.key());
      if (attempt.notAfterMicros() < rig.now) {
        return Outcome.notStarted();
      }
      if (luck == 0) {
        return Outcome.notSent("down", 0);
      }
      if (luck == 1) {
        return Outcome.unknown("lost on the way there");
      }
      if (attempt.verb() == Verb.LOOK_UP) {
        return acted == null || luck == 2 ? Outcome.notFound() : Outcome.done("{}");
      }
      if (acted == null) {
        actedAt.put(attempt.key(), rig.now);
        act(attempt);
      } else {
        long lifetime =
            Retries.keyLifetimeMicros(
                Objects.requireNonNull(rig.catalog.ofPartition(1).effect(attempt.kind())));
        assertThat(rig.now - acted).as("the age of a repeated key").isLessThan(lifetime);
      }
      return luck == 3 ? Outcome.unknown("lost on the way back") : Outcome.done("{}");
    }

    private void act(Attempt attempt) {
      String to = attempt.kind() + " " + attempt.reference() + " ";
      String text = text(attempt.payload());
      if (attempt.amends().isEmpty()) {
        assertThat(holds.put(slot(attempt.key()), to + text)).isNull();
      }
      for (int n = 0; n < attempt.amends().size(); n++) {
        assertThat(actedAt).containsKey(attempt.amends().get(n));
        String slot = slot(attempt.amends().get(n));
        String[] change = text.split(",", -1)[n].replace("-", "").split(">", -1);
        assertThat(holds.remove(slot)).isEqualTo(to + change[0]);
        if (change.length == 2 && !change[1].equals("null")) {
          holds.put(slot, to + change[1]);
        }
      }
    }

    /** An effect that stays with its action may never stand twice, even under two keys. */
    private String slot(String key) {
      return effectsMove ? key : EffectId.tokenOf(key);
    }

    /** A person waits until nothing is on its way, and then asks the receiver. */
    private void decide() {
      arrive();
      // One word settles a whole merged correction, so the rest of the list may be stale by then.
      for (int round = 0; round < 99 && !rig.parked().isEmpty(); round++) {
        var words = new LinkedHashMap<EffectView, Resolution>();
        for (EffectView view : rig.parked()) {
          boolean happened =
              view.cause() == Cause.OUTCOME_UNKNOWN
                  && actedAt.containsKey(rig.keyInDoubt(view.id()));
          words.put(view, happened ? Resolution.HAPPENED : Resolution.SEND);
        }
        words.forEach((shown, word) -> rig.resolve(word, shown));
      }
    }

    private void checkStatuses() {
      if (calm || random.nextInt(10) == 0) {
        for (long repair = 1; repair <= rig.repair; repair++) {
          List<EffectView> views = rig.outbox.views().listed(repair, null, 99);
          for (EffectView view : views) {
            Status old = statuses.put(repair + " " + view.id(), view.status());
            assertThat(old == null || old == view.status() || old.rank() < view.status().rank())
                .isTrue();
          }
          long counted =
              rig.outbox.views().counts(repair).values().stream()
                  .flatMap(byStatus -> byStatus.values().stream())
                  .reduce(0L, Long::sum);
          assertThat(counted).isEqualTo(views.size());
        }
      }
    }
  }
}
