package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.RepairView.State;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.Conditions;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A plan that takes long to draft, beside a stream of small repairs. */
final class TurnsTest extends ThreeDepots {
  private final List<RepairView> small = new ArrayList<>();
  private final Set<State> plansStates = EnumSet.noneOf(State.class);

  /** Each of its actions reads the last, and a slice of them takes the north 50 ms. */
  private RepairView largePlan() {
    unpick.settleAfterEachWrite(false);
    bot.set(north.value, "a", 9L);
    for (int i = 0; i < 3000; i++) {
      ann.call(north.bump, A);
    }
    cluster.setConditions(
        new Conditions() {
          @Override
          public long turnDelay(int group) {
            return group == group(north).number() ? 50_000 : 100;
          }
        });
    var all = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    return unpick.order(new Control.Revoke(unpick.author(), List.of(all), false));
  }

  private void stream(RepairView plan, int repairs, Runnable between) {
    for (int i = 0; i < repairs; i++) {
      small.add(unpick.startRevoking("idler" + i));
      pass(500);
      plansStates.add(stateOf(plan));
      between.run();
    }
  }

  @Test
  void thePlanBecomesReady_andTheSmallRepairsAreNotStarvedInTurn() {
    RepairView plan = largePlan();

    stream(plan, 40, () -> {});

    assertThat(plansStates).contains(State.PLANNED);
    assertThat(small.subList(0, 10)).allMatch(repair -> stateOf(repair) == State.DONE);
    unpick.apply(plan);
    assertThat(unpick.get(north.value, "a")).isEqualTo(3001);
  }

  @Test
  void aTurnEndsThoughTheCoordinatorKeepsFailingOver() {
    RepairView plan = largePlan();

    stream(plan, 40, cluster.coordinator()::restart);

    assertThat(stateOf(small.get(1))).isEqualTo(State.DONE);
    unpick.apply(plan);
  }

  @Test
  void aLoneRepairDoesNotWaitForAPlan() {
    RepairView plan = largePlan();

    assertThat(unpick.startRevoking("idler").state()).isEqualTo(State.APPLYING);
    unpick.apply(plan);
  }
}
