package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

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
    assertThat(repair.openQuestions()).hasSize(1);
  }

  @Test
  void alsoIfItsAmountDiffers() {
    depot.unpick.as("owner").delete(Depot.ACCOUNTS, "ann");
    depot.unpick.as("bot").call(Depot.FEE, new Depot.Payment("ann", 30));
    depot.unpick.revoke("bot");
    depot.unpick.as("clerk").call(Depot.FEE, new Depot.Payment("ann", 28));

    assertThat(depot.unpick.reinstate("bot").openQuestions()).hasSize(1);
  }

  @Test
  void aRowThatStillStartsAfreshCountsNothingTwice() {
    var fee = new Depot.Payment("ann", 30);
    var refund = new Depot.Payment("ann", -30);
    depot.unpick.as("bot").call(Depot.FEE, refund);
    depot.unpick.as("owner").delete(Depot.ACCOUNTS, "ann");
    depot.unpick.as("clerk").call(Depot.FEE, fee);
    depot.unpick.as("bot").call(Depot.FEE, refund);

    assertThat(depot.unpick.revoke("bot").openQuestions()).isEmpty();
    assertThat(depot.owed()).isEqualTo(30);
  }
}
