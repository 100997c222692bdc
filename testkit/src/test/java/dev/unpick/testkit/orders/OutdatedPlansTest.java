package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Amendment;
import dev.unpick.testkit.Network;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An order does no more than its author was shown, and a repair shows what became of it. */
final class OutdatedPlansTest {
  private static final Control.Author CHIEF = new Control.Author("chief", "a test", "");

  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;
  private final ActionId small = depot.charge("bot", 5);
  private final ActionId large = depot.charge("bot", 900);

  private RepairView applyAsShown(RepairView plan) {
    return unpick.order(
        new Control.Apply(unpick.author(), plan.id(), null, plan.orders().size(), plan.draft()));
  }

  private RepairView chiefRevokes(String principal) {
    var all = List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE));
    return unpick.order(new Control.Revoke(CHIEF, all, true));
  }

  @Test
  void anApprovalIsRefusedOnceAnotherRepairHasMadeThePlanGrow() {
    RepairView amendment = unpick.amend(Amendment.undo(large));
    RepairView shown = unpick.plan("bot");
    depot.reopen(amendment);
    RepairView grown = unpick.await(shown, RepairView.State.PLANNED);

    assertThatThrownBy(() -> applyAsShown(shown)).hasMessageContaining("grow since you read it");
    assertThat(depot.owed()).isEqualTo(905);
    assertThat(depot.card().stream().mapToLong(it -> it).sum())
        .as("the plan holds the new charge")
        .isEqualTo(5);
    unpick.finish(applyAsShown(grown));
    depot.assertOwed(0);
  }

  @Test
  void aRevocationWhoseApprovalLapsesDoesNotOutliveALaterReinstatement() {
    RepairView amendment = unpick.amend(Amendment.undo(large));
    RepairView shown = unpick.plan("bot");
    Network.Hold silence = unpick.cluster().network().hold((_, _) -> true);
    unpick.order(new Control.Reopen(unpick.author(), amendment.id()));
    applyAsShown(shown);
    RepairView reinstatement = unpick.order(new Control.Reinstate(unpick.author(), "bot", true));
    silence.release();

    unpick.finish(reinstatement);

    assertThat(unpick.show(shown).orders()).anyMatch(order -> order.command().equals("lapse"));
    assertThat(unpick.show(shown).state()).isEqualTo(RepairView.State.DISCARDED);
  }

  @Test
  void itsPrincipalStaysBlockedIfTheLaterOrderLeavesSomeOfItToDo() {
    RepairView amendment = unpick.amend(Amendment.undo(large));
    RepairView shown = unpick.plan("bot");
    Network.Hold silence = unpick.cluster().network().hold((_, _) -> true);
    unpick.order(new Control.Reopen(unpick.author(), amendment.id()));
    applyAsShown(shown);
    RepairView unblocking = unpick.order(new Control.Unblock(unpick.author(), List.of("bot")));

    silence.release();
    RepairView grown = unpick.await(shown, RepairView.State.PLANNED);

    assertThat(unpick.show(unblocking).state()).isEqualTo(RepairView.State.DISCARDED);
    unpick.finish(applyAsShown(grown));
    depot.assertOwed(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApprovalLapsesIfThatHappensWhileItWaits(boolean newCoordinator) {
    RepairView amendment = unpick.amend(Amendment.undo(large));
    RepairView shown = unpick.plan("bot");
    Network.Hold silence = unpick.cluster().network().hold((_, _) -> true);
    unpick.order(new Control.Reopen(unpick.author(), amendment.id()));
    applyAsShown(shown);
    if (newCoordinator) {
      unpick.cluster().coordinator().restart();
    }
    silence.release();

    RepairView grown = unpick.await(shown, RepairView.State.PLANNED);

    assertThat(grown.hasLapsed()).isTrue();
    assertThat(depot.owed()).isEqualTo(905);
    unpick.finish(applyAsShown(grown));
    depot.assertOwed(0);
  }

  @Test
  void anApprovalOutlastsARepairThatLeavesItNoLarger() {
    RepairView shown = unpick.plan("bot");
    unpick.amend(Amendment.undo(small));

    unpick.finish(applyAsShown(shown));

    depot.assertOwed(0);
  }

  @Test
  void anApprovalCoversWhatLiveTrafficAdds() {
    depot.price("bot", 999);
    RepairView shown = unpick.plan("bot");
    depot.place();

    unpick.finish(applyAsShown(shown));

    depot.assertOwed(70);
  }

  @Test
  void aColleaguesAmendmentIsNeitherDiscardedNorAppliedUnseen() {
    ActionId other = depot.charge("till", 7);
    RepairView shown = unpick.plan("bot");
    depot.plan(shown, Amendment.undo(other));

    assertThatThrownBy(
            () -> unpick.order(new Control.Discard(CHIEF, shown.id(), shown.orders().size())))
        .hasMessageContaining("has been added to");
    assertThatThrownBy(() -> chiefRevokes("bot")).hasMessageContaining("has been added to");
  }

  @Test
  void aRevocationEndsAPlanToReinstate_whichThenHoldsNoEffect() {
    RepairView first = depot.withhold(() -> depot.revocation("bot"));
    RepairView plan = unpick.await(depot.reinstatement("bot"), RepairView.State.PLANNED);
    unpick.order(new Control.Apply(unpick.author(), first.id(), null));

    unpick.revoke("bot", unpick.now().minusSeconds(3600), unpick.now());

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DISCARDED);
    assertThat(unpick.show(plan).orders().getLast().reason()).contains("has revoked bot since");
    depot.assertOwed(0);
  }

  private List<String> reversals(RepairView repair) {
    return unpick.show(repair).reversals().stream()
        .map(each -> each.repair() + " " + each.what())
        .toList();
  }

  @Test
  void aRepairNamesItsReopening_unlessThatWasStopped() {
    RepairView amendment = unpick.amend(Amendment.undo(large));
    RepairView stopped =
        depot.withhold(() -> unpick.order(new Control.Reopen(unpick.author(), amendment.id())));
    unpick.stop(stopped);
    assertThat(reversals(amendment)).isEmpty();
    assertThat(reversals(stopped)).containsExactly("3 took it back");

    depot.reopen(amendment);

    assertThat(reversals(amendment)).containsExactly("4 took its decisions back");
  }

  @Test
  void itAlsoNamesTheRevocationOfItsAuthor_andAReinstatement() {
    RepairView amendment = unpick.amend(Amendment.undo(large));
    RepairView revocation = unpick.finish(chiefRevokes("operator"));
    unpick.finish(unpick.order(new Control.Reinstate(CHIEF, "operator", true)));

    assertThat(reversals(amendment))
        .containsExactly(
            "2 revoked an author of its decisions, or of their reopening", "3 reinstated operator");
    assertThat(reversals(revocation)).containsExactly("3 reinstated operator");
  }
}
