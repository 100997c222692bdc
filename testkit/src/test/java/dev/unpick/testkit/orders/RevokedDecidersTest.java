package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.testkit.TestCluster;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revocation covers the answers that were given on its principal's authority. */
final class RevokedDecidersTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  RevokedDecidersTest() {
    depot.price("bot", 999);
    depot.citingCharge("till", 5);
  }

  private DecisionOrder raise(@Nullable RepairView plan) {
    return depot.answer(plan, "replace").withInput(Depot.members("amount", 999_999));
  }

  @Test
  void alsoOnAPlanThatIsAppliedLater() {
    RepairView plan = unpick.plan("bot");
    unpick.cluster().inspector(Viewer.operator("rogue")).decide(raise(plan));
    unpick.revoke("rogue");

    unpick.apply(plan);

    depot.assertOwed(5);
    assertThat(depot.asked()).containsExactly("cited-read-changed");
  }

  @Test
  void alsoUnderAGrant() {
    unpick.revoke("bot");
    depot.finish(depot.as(new Caller("till", List.of("leaked"))).decide(raise(null)));

    unpick.revoke("leaked");

    depot.assertOwed(5);
  }

  @Test
  void andALaterAnswerStandsWhenItIsReinstated() {
    unpick.revoke("bot");
    Instant since = unpick.now();
    depot.finish(depot.as(Caller.of("till")).decide(raise(null)));
    unpick.revoke("till", since, since.plusSeconds(3600));
    depot.decide("keep");

    unpick.reinstate("till");

    depot.assertOwed(5);
    assertThat(depot.asked()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotIfThatIsTakenBack(boolean byStop) {
    unpick.revoke("bot");
    var clerk = unpick.cluster().inspector(Viewer.operator("clerk"));
    depot.finish(clerk.decide(depot.answer(null, "undo")));
    RepairView plan = unpick.plan("clerk");

    if (byStop) {
      depot.operator.decide(depot.answer(plan, "keep"));
      unpick.cluster().coordinator().restart();
      unpick.stop(depot.withhold(plan));
    } else {
      unpick.apply(plan);
      depot.reopen(depot.decide("keep"));
      unpick.reinstate("clerk");
    }

    depot.assertOwed(0);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void alsoTheReopeningOfAColleaguesAmendment() {
    RepairView amendment = unpick.amend(Depot.change(depot.charge("till", 4500), "amount", 45));
    var rogue = unpick.cluster().inspector(Viewer.operator("rogue"));
    depot.finish(rogue.reopen(amendment.id(), "a test"));
    depot.assertOwed(4505);

    unpick.revoke("rogue");

    depot.assertOwed(50);
    unpick.reinstate("rogue");
    depot.assertOwed(4505);
    unpick.revoke("rogue");
    depot.reopen(amendment);
    unpick.reinstate("rogue");
    unpick.revoke("rogue");
    depot.assertOwed(4505);
  }

  @Test
  void butAnAnswerThatWasGivenSinceOverrulesTheOneThatReturns() {
    unpick.revoke("bot");
    RepairView undo = depot.decide("undo");
    depot.finish(unpick.cluster().inspector(Viewer.operator("rogue")).reopen(undo.id(), "a test"));
    depot.decide("keep");

    unpick.revoke("rogue");

    assertThat(depot.owed()).isEqualTo(5);
    assertThat(depot.asked()).isEmpty();
  }
}
