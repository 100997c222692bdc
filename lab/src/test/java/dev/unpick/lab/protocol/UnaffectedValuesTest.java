package dev.unpick.lab.protocol;

import static dev.unpick.lab.protocol.Shelves.EDITION;
import static dev.unpick.lab.protocol.Shelves.NOTE;
import static dev.unpick.lab.protocol.Shelves.SHELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.lab.protocol.Shelves.Visit;
import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.oracle.UnaffectedValues;
import dev.unpick.oracle.UnaffectedValues.Sighting;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An agent creates a row. Much later a handler, which would have created it too, sets a note. */
final class UnaffectedValuesTest {
  private final TestCluster unpick = TestCluster.of(Shelves.catalog(), Settings.defaults("test"));
  private final Group partition = unpick.cluster().group(1);

  @BeforeEach
  void writeHistory() {
    unpick.settleAfterEachWrite(false);
    unpick.as("agent").insert(SHELF, "shared", Map.of("edition", 7));
    for (int other = 0; other < 500; other++) {
      unpick.as("agent").insert(SHELF, "other" + other, Map.of());
    }
    unpick.as("ann").call(Shelves.SIGN, new Visit("shared", 1));
  }

  @Test
  void theNoteIsThereAtEveryMomentOfTheRepair() {
    var seen = new ArrayList<Cells>();
    var get = new Command.Get(SHELF.name(), "shared", List.of());
    partition.holdRepair(true);
    RepairView repair = unpick.startRevoking("agent");
    partition.holdRepair(false);

    // More often than the leader takes a turn, so that no state of it goes unseen.
    var shown = new ArrayList<RepairView.State>();
    for (int round = 0; round < 100_000 && !shown.contains(RepairView.State.DONE); round++) {
      partition.submit(get, reply -> seen.add(((Reply.Read) reply).receipt().values()));
      unpick
          .cluster()
          .coordinator()
          .submit(
              new Control.Show(repair.id()),
              reply -> shown.add(((Reply.Repairs) reply).repairs().getFirst().state()));
      unpick.cluster().timeline().runFor(Duration.ofNanos(50_000));
    }

    assertThat(seen.stream().distinct()).allMatch(Cells::exists).hasSize(2);
    assertThat(seen)
        .extracting(row -> row.get(NOTE.number()))
        .containsOnly(new Value.Text("visit 1"));
    assertThat(seen.getFirst().get(EDITION.number()).as(EDITION)).isEqualTo(7);
    assertThat(unpick.get(EDITION, "shared")).isNull();
    Shelves.assertOracleAgrees(unpick);
  }

  @Test
  void theCheckerAllowsEitherVersionOfTheRowAndNothingBetween() {
    Receipt recorded = unpick.as("bob").readRow(SHELF, "shared").receipt();
    List<RepairView> repairs = List.of(unpick.revoke("agent"));
    Cells repaired = unpick.as("bob").readRow(SHELF, "shared").receipt().values();

    assertThat(wrong(recorded, recorded.values(), 0, repairs)).isEmpty();
    assertThat(wrong(recorded, repaired, 0, repairs)).isEmpty();
    assertThat(wrong(recorded, Cells.EMPTY, 0, repairs)).hasSize(1);
    assertThat(wrong(recorded, repaired.with(0, Value.Missing.ABSENT), 0, repairs)).hasSize(1);
    Cells otherNote = repaired.with(NOTE.number(), new Value.Text("visit 2"));
    assertThat(wrong(recorded, otherNote, 0, repairs)).hasSize(1);
    assertThat(wrong(recorded, recorded.values(), 1, repairs)).hasSize(1);
  }

  private List<String> wrong(Receipt read, Cells cells, int done, List<RepairView> repairs) {
    var values = new UnaffectedValues();
    long mask = cells.exists() ? read.mask() : Cells.EXISTENCE;
    var receipt = new Receipt(1, read.row(), read.clock(), mask, cells, 0, false);
    values.seen(Sighting.of(receipt, done, 1));
    return values.wrong(List.of(partition.store()), repairs);
  }
}
