package dev.unpick.lab.simulate;

import static dev.unpick.lab.simulate.StoredPhases.CARD;
import static dev.unpick.lab.simulate.StoredPhases.TAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earlier releases wrote these. If this fails, mend the code: they stand for users' disks. */
final class StoredPhasesTest {
  private final TestCluster unpick = new StoredPhases().unpick;

  private void restart(String name) throws IOException {
    try (var file = getClass().getResourceAsStream("/stored/" + name + ".gz")) {
      StoredRepair.read(Objects.requireNonNull(file)).restartIn(unpick.cluster());
    }
  }

  /** Returns the repairs, oldest first. It reads them before any partition has been heard. */
  private List<RepairView> upgrade(String name) throws IOException {
    restart(name);
    var silence = unpick.cluster().network().hold((_, _) -> true);
    List<RepairView> repairs = unpick.repairs();
    silence.release();
    return repairs.stream().sorted(Comparator.comparingLong(RepairView::id)).toList();
  }

  private void assertTaken(String till, long amount) {
    assertThat(Objects.requireNonNullElse(unpick.get(TAKEN, till), 0L)).as(till).isEqualTo(amount);
    assertThat(
            unpick.receivers().sent(CARD).stream()
                .filter(sent -> sent.key().equals(till))
                .mapToLong(StoredPhases.Count::count)
                .sum())
        .as("the card of " + till)
        .isEqualTo(amount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"eb0069d9", "44460707", "0.7.0"})
  void eachRepairGoesOnFromItsPhase(String release) throws IOException {
    List<RepairView> repairs = upgrade(release + "/phases");

    assertThat(repairs)
        .extracting(repair -> repair.state().toString())
        .containsExactly(
            "done",
            "done",
            "discarded",
            "needs-approval",
            "stopped",
            "done",
            "stopping",
            "waiting",
            "waiting",
            "applying",
            "waiting",
            "waiting");
    assertThat(repairs.getFirst().reversals())
        .extracting(RepairView.Reversal::repair)
        .containsExactly(2L);

    unpick.finish(repairs.getLast());

    assertThat(unpick.show(repairs.get(10)).order())
        .isLessThan(unpick.show(repairs.get(8)).order());
    assertThat(unpick.show(repairs.get(6)).state()).isEqualTo(RepairView.State.STOPPED);
    assertThat(unpick.receivers().sent(CARD))
        .doesNotContain(new StoredPhases.Count("withheld", -5));
    List.of("reopened", "discarded", "stopped", "stopping", "plan")
        .forEach(till -> assertTaken(till, 5));

    for (long waiting : List.of(4L, 8L)) {
      unpick.finish(unpick.order(new Control.Apply(StoredRepair.OPERATOR, waiting, null)));
    }

    List.of("withheld", "plan", "second", "starting", "first")
        .forEach(till -> assertTaken(till, 0));
  }

  /** The test kit numbers its idempotency keys from 1, as it did for the stored orders. */
  private void skipStoredKeys() {
    Stream.generate(unpick::author).limit(10).forEach(_ -> {});
  }

  @Test
  void erasuresOutlastAnOpenPlan_andEndOnTheirDate() throws IOException {
    RepairView plan = upgrade("0.7.0/erasure").getFirst();
    skipStoredKeys();
    unpick.advance(Duration.ofSeconds(5));
    unpick.apply(unpick.show(plan));

    assertTaken("plain", 2);
    assertThat(unpick.receivers().sent(CARD).stream().filter(it -> it.count() < 0)).hasSize(1);
    assertThat(unpick.exists(StoredPhases.TILLS, "secret-early")).isFalse();
    assertThat(unpick.exists(StoredPhases.TILLS, "secret-late")).isFalse();

    unpick.questions().forEach(unpick::close);
    unpick.advanceTo(unpick.erasure(2).goneMicros());
    assertThat(unpick.placesOf("secret")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"44460707", "0.7.0"})
  void noCardIsChargedOrRefundedTwiceAfterALoss(String release) throws IOException {
    restart(release + "/effects-and-loss");
    skipStoredKeys();
    unpick.revoke("bot");
    unpick.advance(Duration.ofHours(1));

    var operator = unpick.cluster().inspector(Viewer.operator("operator"));
    for (Decision asked : Page.all(paging -> operator.decisions(DecisionFilter.OPEN, paging))) {
      if (asked.effect() != null) {
        boolean arrived = List.of("due", "revoked").contains(asked.effect().reference());
        operator.decide(
            DecisionOrder.of(
                arrived ? "happened" : "send", "As the bank says", List.of(asked.id())));
      }
    }
    assertThat(unpick.questions())
        .extracting(Question::kind)
        .containsExactly(Question.Kind.HISTORY_LOST);
    unpick.close(unpick.questions().getFirst());
    unpick.advance(Duration.ofHours(1));

    List.of("kept", "due", "later").forEach(till -> assertTaken(till, 5));
    List.of("bot", "revoked").forEach(till -> assertTaken(till, 0));
    assertThat(unpick.exists(StoredPhases.TILLS, "lost")).isFalse();
    assertThat(unpick.receivers().sent(CARD)).doesNotHaveDuplicates();
  }

  @Test
  void aPartitionWhoseLeadersAllCrashedRecovers() throws IOException {
    RepairView revocation = unpick.finish(upgrade("eb0069d9/crash-loop").getLast());
    unpick.as("clerk").call(StoredPhases.TAKE, new StoredPhases.Count("till", 5));

    assertThat(revocation.id()).isEqualTo(2);
    assertTaken("till", 6);
  }

  @Test
  void anAttemptThatWasEndingAloneGoesOnWithoutACoordinator() throws IOException {
    restart("eb0069d9/ending-alone");
    unpick.cluster().coordinator().stop(0);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    for (int till = 0; till < StoredPhases.MANY_TILLS; till++) {
      assertThat(unpick.exists(StoredPhases.TILLS, "till-" + till)).isFalse();
    }
  }

  @Test
  void aPlanNoLongerUndoesWorkByItsDate() throws IOException {
    unpick.finish(upgrade("eb0069d9/dated-plan").getFirst());

    assertTaken("till", 5);
    assertThat(unpick.decisions()).hasSize(1);
  }
}
