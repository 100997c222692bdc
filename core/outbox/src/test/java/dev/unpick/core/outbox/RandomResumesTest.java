package dev.unpick.core.outbox;

import static dev.unpick.core.outbox.Rig.effect;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.OutboxCommand.Resolution;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Run;
import dev.unpick.sdk.EffectKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader goes on sending, and repairing, after its last surviving replica has fallen behind.
 * Whatever repairs follow the resume, truthful words must leave each receiver right, with nothing
 * done twice.
 */
class RandomResumesTest {
  private static final List<EffectKind<Rig.Note>> KINDS = List.of(Rig.SMS, Rig.CHARGE, Rig.LABEL);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiversEndUpHoldingWhatIsRight(boolean repairsAreLost) {
    for (int seed = 0; seed < Integer.getInteger("outbox.seeds", 300); seed++) {
      var lost = new Story(seed);
      var resumed = new Story(seed);
      try {
        for (int step = 0; step < 15; step++) {
          lost.step(true);
          resumed.step(true);
        }
        for (int step = lost.random.nextInt(12); step > 0; step--) {
          lost.step(repairsAreLost);
        }
        resumed.resumeAfter(lost, repairsAreLost);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + "\n" + String.join("\n", resumed.trail), e);
      }
    }
  }

  private static final class Story {
    private final Rig rig = new Rig();
    private final SplittableRandom random;
    private final List<EffectId> ids = new ArrayList<>();
    private List<String> trail = new ArrayList<>();
    private Map<String, Run.Effect> holds = new TreeMap<>();
    private Set<String> done = new HashSet<>();

    Story(int seed) {
      random = new SplittableRandom(seed);
      for (int action = 0; action < 2; action++) {
        ids.add(rig.request(anyEffect()));
      }
    }

    void resumeAfter(Story lost, boolean repairsAreLost) {
      trail = lost.trail;
      holds = lost.holds;
      done = lost.done;
      trail.add("resumed");
      rig.now = lost.rig.now;
      rig.resume();
      int statedAt = random.nextInt(20);
      for (int step = 0; step < 10; step++) {
        if (step == statedAt) {
          stateWhatStands();
        }
        step(true);
      }
      if (repairsAreLost) {
        // Only a repair brings up an effect that nothing but a lost one had changed.
        repairAll(() -> effect(KINDS.get(random.nextInt(3)), "ann", "last"));
      }
      for (int round = 0;
          round < 200 && !(rig.outbox.onTheirWay().isEmpty() && rig.parked().isEmpty());
          round++) {
        deliver(Duration.ofMinutes(9));
        answerQuestions();
      }
      assertThat(holds.values())
          .containsExactlyInAnyOrderElementsOf(
              ids.stream().flatMap(id -> rig.action(id).run().effects().stream()).toList());
    }

    private void stateWhatStands() {
      trail.add("stated " + holds);
      for (EffectKind<?> kind : KINDS) {
        var own = new TreeMap<>(holds);
        own.values().removeIf(it -> !it.kind().equals(kind.name()));
        assertThat(rig.state(kind, Rig.holdings(own, Holdings.Others.EMPTY)))
            .isInstanceOf(Reply.Accepted.class);
      }
    }

    private void repairAll(Supplier<Run.@Nullable Effect> forms) {
      rig.repair++;
      for (EffectId id : ids) {
        Run.Effect right = forms.get();
        trail.add("repair " + id + " " + right);
        rig.revise(id, right);
      }
      rig.finish();
      // People go by keys here, and those are the same in both histories only after netting.
      deliver(Duration.ofSeconds(2));
    }

    void step(boolean mayRepair) {
      int choice = random.nextInt(4);
      if (choice == 0 && mayRepair) {
        repairAll(this::anyEffect);
      } else if (choice == 1) {
        answerQuestions();
      } else {
        deliver(Duration.ofSeconds(2));
      }
    }

    private Run.@Nullable Effect anyEffect() {
      return random.nextInt(4) == 0
          ? null
          : effect(KINDS.get(random.nextInt(3)), "ann", "v" + random.nextInt(2));
    }

    private void deliver(Duration wait) {
      for (Attempt attempt : rig.after(wait)) {
        int luck = random.nextInt(7);
        boolean arrives = luck != 0 && luck != 2;
        Outcome outcome = arrives ? receive(attempt) : Outcome.notSent("It is down", 0);
        trail.add(attempt + " " + luck);
        rig.answer(attempt, luck == 1 || luck == 2 ? Outcome.unknown("No answer came") : outcome);
      }
      rig.runResults();
    }

    private Outcome receive(Attempt attempt) {
      if (attempt.verb() == Attempt.Verb.LOOK_UP) {
        return done.contains(attempt.key()) ? Outcome.done("{}") : Outcome.notFound();
      }
      if (!done.add(attempt.key())) {
        assertThat(attempt.kind()).as("what is repeated").isNotEqualTo("sms");
      } else if (attempt.amends().isEmpty()) {
        holds.put(
            attempt.key(),
            new Run.Effect("it", attempt.kind(), attempt.reference(), attempt.payload()));
      } else {
        assertThat(holds.remove(attempt.amends().getFirst())).as("%s", attempt).isNotNull();
      }
      return Outcome.done("{}");
    }

    /** A key is that effect's which has it on record, or else the one's whose token it has. */
    private Map<String, Run.Effect> standingOf(EffectId asked) {
      var owners = new TreeMap<String, EffectId>();
      for (EffectId id : ids) {
        holds.keySet().stream()
            .filter(it -> it.contains(id.token()))
            .forEach(it -> owners.put(it, id));
      }
      OutboxStore book = rig.book();
      for (EffectId id :
          Stream.concat(ids.stream(), book.queues.open(16, null, 99).stream()).toList()) {
        Entry entry = book.findOrDelivered(id);
        if (entry.held != null || entry.implied) {
          owners.put(entry.sendKey("rig", entry.heldOperation), id);
        }
        if (entry.operation != null && entry.operation.step == Operation.Step.SEND) {
          owners.put(entry.key("rig", entry.operation.number), id);
        }
      }
      var own = new TreeMap<>(holds);
      own.keySet().removeIf(it -> !asked.equals(owners.get(it)));
      return own;
    }

    private void answerQuestions() {
      for (EffectView asked : rig.parked()) {
        if (asked.resolutions().contains(Resolution.HOLDS)) {
          String held = Rig.holdings(standingOf(asked.id()), null);
          trail.add(asked.id() + " holds " + held);
          rig.resolve(Resolution.HOLDS, asked, held);
          continue;
        }
        Resolution word =
            asked.cause() != Cause.OUTCOME_UNKNOWN
                ? Resolution.SEND
                : done.contains(rig.keyInDoubt(asked.id())) ? Resolution.HAPPENED : Resolution.LOST;
        trail.add(word + " " + asked.id());
        rig.resolve(word, asked);
      }
    }
  }
}
