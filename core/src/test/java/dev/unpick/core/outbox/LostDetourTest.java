package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.effect;
import static dev.unpick.core.outbox.Rig.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Run;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two lost repairs changed an effect and changed it back, and any number of their steps had left.
 */
class LostDetourTest {
  private final Map<String, String> holds = new HashMap<>();
  private final Set<String> done = new HashSet<>();

  @ParameterizedTest
  @CsvSource({"9,5", "9,", ",5"})
  void truthfulWordsLeaveTheReceiverRight(@Nullable String stands, @Nullable String meanwhile) {
    for (var kind : List.of(Rig.MAIL, Rig.SMS, Rig.CHARGE, Rig.LABEL)) {
      for (int steps = 0; steps <= 4; steps++) {
        new LostDetourTest()
            .play(
                stands == null ? null : effect(kind, "ann", stands),
                meanwhile == null ? null : effect(kind, "ann", meanwhile),
                steps);
      }
    }
  }

  private void play(Run.@Nullable Effect stands, Run.@Nullable Effect meanwhile, int steps) {
    var lost = new Rig();
    var rig = new Rig();
    EffectId id = rig.request(stands);
    lost.request(stands);
    deliver(rig, 1);
    lost.soon().forEach(attempt -> lost.answer(attempt, Outcome.done("{}")));
    lost.repair(id, meanwhile);
    int more = deliver(lost, steps);
    lost.repair(id, stands);
    deliver(lost, more);

    for (int round = 0; round < 40; round++) {
      rig.outbox.mayHaveChangedBack(rig.action(id), stands, meanwhile, 1, rig.now);
      rig.commit();
      rig.after(Duration.ofMinutes(30)).forEach(attempt -> rig.answer(attempt, receive(attempt)));
      rig.runResults();
      for (EffectView asked : rig.parked()) {
        rig.resolve(
            done.contains(rig.keyInDoubt(asked.id())) ? Resolution.HAPPENED : Resolution.LOST,
            asked);
      }
      rig.restart();
    }

    assertThat(rig.outbox.onTheirWay()).isEmpty();
    assertThat(holds.values())
        .as("%s after %d steps", stands, steps)
        .containsExactlyElementsOf(stands == null ? List.of() : List.of(text(stands.payload())));
    rig.repair = 1;
    rig.repair(id, null);
    deliver(rig, 1);
    assertThat(holds).isEmpty();
  }

  /** Returns how many of the steps are left. */
  private int deliver(Rig from, int steps) {
    int left = steps;
    for (int round = 0; round < 4 && left > 0; round++) {
      for (Attempt attempt : from.soon()) {
        from.answer(attempt, receive(attempt));
        left--;
      }
    }
    return left;
  }

  private Outcome receive(Attempt attempt) {
    if (attempt.verb() == Attempt.Verb.LOOK_UP) {
      return done.contains(attempt.key()) ? Outcome.done("{}") : Outcome.notFound();
    }
    assertThat(done.add(attempt.key())).as("%s is new", attempt).isTrue();
    String said = text(attempt.payload());
    if (attempt.amends().isEmpty()) {
      holds.put(attempt.key(), said);
    } else {
      assertThat(holds.remove(attempt.amends().getFirst())).as("%s", attempt).isNotNull();
      if (said.contains(">") && !said.endsWith("null")) {
        holds.put(attempt.amends().getFirst(), said.replaceFirst(".*>", ""));
      }
    }
    return Outcome.done("{}");
  }
}
