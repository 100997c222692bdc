package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.model.api.RepairView;
import org.junit.jupiter.api.Test;

/** Work that is entered again while it is undone counts twice after a reinstatement. */
final class ReenteredWorkTest {
  private final Depot depot = new Depot();

  @Test
  void itIsListedAlsoIfItCreatedItsRow() {
    var fee = new Depot.Payment("ann", 30);
    depot.unpick.as("owner").delete(Depot.ACCOUNTS, "ann");
    depot.unpick.as("bot").call(Depot.FEE, fee);
    depot.unpick.revoke("bot");
    depot.unpick.as("clerk").call(Depot.FEE, fee);

    RepairView repair = depot.unpick.reinstate("bot");

    assertThat(depot.owed()).isEqualTo(60);
    KnownBug.stillBreaks(() -> assertThat(repair.openQuestions()).hasSize(1));
  }
}
