package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.TestCluster;
import org.junit.jupiter.api.Test;

/**
 * A clerk charges the price that a bot has spoilt. Only who was asked about that vouches for it.
 */
final class AmendedCitationsTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  private ActionId spoiltCharge() {
    depot.price("bot", 9000);
    return depot.citingCharge("clerk", 9000);
  }

  @Test
  void anAmendedNoteLeavesTheWriteToBeAskedAbout() {
    unpick.amend(Depot.change(spoiltCharge(), "note", "second"));

    unpick.revoke("bot");

    assertThat(depot.asked()).containsExactly("cited-read-changed");
    assertThat(depot.note()).isEqualTo("second");
  }

  @Test
  void soDoesOneThatWasPlannedBeforeTheQuestion() {
    RepairView plan = depot.plan(null, Depot.change(spoiltCharge(), "note", "second"));
    unpick.revoke("bot");

    unpick.apply(plan);

    assertThat(depot.asked()).containsExactly("cited-read-changed");
  }

  @Test
  void soDoesOneAfterAKeep() {
    ActionId charge = spoiltCharge();
    unpick.revoke("bot");
    long seen = unpick.decisions().getFirst().doubt().seen();
    unpick.decide(new Ruling.Verdict(charge, Ruling.Choice.KEEP, "", seen));
    assertThat(depot.asked()).isEmpty();

    unpick.amend(Depot.change(charge, "note", "second"));

    assertThat(depot.asked()).containsExactly("cited-read-changed");
  }

  @Test
  void anAmendmentAnswersAnOpenQuestion_andALaterOneDoesNotBringItBack() {
    ActionId charge = spoiltCharge();
    unpick.revoke("bot");

    unpick.amend(Depot.change(charge, "amount", 70));
    unpick.amend(Depot.change(charge, "note", "second"));

    assertThat(depot.asked()).isEmpty();
    depot.assertOwed(70);
  }

  @Test
  void orAQuestionOfThePlanThatItJoins() {
    ActionId charge = spoiltCharge();
    RepairView plan = unpick.plan("bot");

    depot.plan(plan, Depot.change(charge, "amount", 70));
    unpick.apply(plan);

    assertThat(depot.asked()).isEmpty();
    depot.assertOwed(70);
  }
}
