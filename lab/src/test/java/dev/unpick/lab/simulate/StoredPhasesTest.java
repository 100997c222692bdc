package dev.unpick.lab.simulate;

import static dev.unpick.lab.simulate.StoredPhases.CARD;
import static dev.unpick.lab.simulate.StoredPhases.TAKEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 wrote these files. If this fails, mend the code: they stand for users' disks. */
final class StoredPhasesTest {
  private final TestCluster unpick = new StoredPhases().unpick;

  private void restart(String name) throws IOException {
    try (var file = getClass().getResourceAsStream("/stored/eb0069d9/" + name + ".gz")) {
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

  @Test
  void eachRepairGoesOnFromItsPhase() throws IOException {
    List<RepairView> repairs = upgrade("phases");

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

  @Test
  void aPartitionWhoseLeadersAllCrashedRecovers() throws IOException {
    RepairView revocation = unpick.finish(upgrade("crash-loop").getLast());
    unpick.as("clerk").call(StoredPhases.TAKE, new StoredPhases.Count("till", 5));

    assertThat(revocation.id()).isEqualTo(2);
    assertTaken("till", 6);
  }

  @Test
  void anAttemptThatWasEndingAloneGoesOnWithoutACoordinator() throws IOException {
    restart("ending-alone");
    unpick.cluster().coordinator().stop(0);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    for (int till = 0; till < StoredPhases.MANY_TILLS; till++) {
      assertThat(unpick.exists(StoredPhases.TILLS, "till-" + till)).isFalse();
    }
  }

  @Test
  void aPlanNoLongerUndoesWorkByItsDate() throws IOException {
    unpick.finish(upgrade("dated-plan").getFirst());

    assertTaken("till", 5);
    assertThat(unpick.decisions()).hasSize(1);
  }
}
