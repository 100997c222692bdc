package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fix by hand that cited its counter is a decision, and is listed only once that is gone. */
final class CitedFixTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;
  private final Actor clerk = unpick.as("clerk");

  private ActionId fix() {
    return clerk.call(Depot.CHARGE, new Depot.Charge("ann", 30, "first", List.of())).action();
  }

  private void assertLists(RepairView repair, ActionId fix) {
    assertThat(unpick.show(repair).questions())
        .flatMap(unpick::listed)
        .map(QuestionItem::action)
        .contains(fix);
  }

  @Test
  void aFixIsListedOnceItsDecisionLapses_ifWhatItFixedStaysUndone() {
    depot.charge("till", 30);
    clerk.read(Depot.OWED, "ann");
    depot.charge("bot", -30);
    ActionId fix = fix();
    unpick.revoke("till", "bot");

    assertLists(unpick.reinstate("till"), fix);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -5})
  void orOnceAnAmendmentThatOffsetItIsTakenBack(long amount) {
    depot.charge("bot", -30);
    ActionId sale = depot.charge("till", amount);
    clerk.read(Depot.OWED, "ann");
    ActionId fix = fix();
    unpick.revoke("bot");
    unpick.amend(Depot.change(sale, "amount", amount - 30), Depot.change(fix, "note", "second"));

    assertLists(unpick.amend(Depot.change(sale, "amount", amount)), fix);
  }
}
