package dev.unpick.testkit;

import static dev.unpick.testkit.CrmAndSales.CREDIT;
import static dev.unpick.testkit.CrmAndSales.CUSTOMERS;
import static dev.unpick.testkit.CrmAndSales.SALES;
import static dev.unpick.testkit.CrmAndSales.TERMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An approval covers a plan as it was shown, also if a service was down then. */
final class PlansInOutagesTest {
  private final TestCluster unpick = CrmAndSales.withoutCalls();
  private final Group sales = unpick.cluster().group(SALES);
  private final ActionId related;
  private final ActionId unrelated;

  PlansInOutagesTest() {
    unpick.as("ann").insert(CUSTOMERS, "c", Map.of("credit", 900));
    related = unpick.as("ann").set(CREDIT, "c", 1L).action();
    unrelated = unpick.as("ann").insert(CUSTOMERS, "d", Map.of()).action();
    unpick.as("bot").set(CREDIT, "c", 9L);
  }

  private RepairView orderAndWait(Control order) {
    RepairView repair = unpick.order(order);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(8));
    return unpick.show(repair);
  }

  private RepairView plan() {
    var all = new Ruling.Revoke("bot", 0, Long.MAX_VALUE);
    return orderAndWait(new Control.Revoke(unpick.author(), List.of(all), false));
  }

  private void undo(ActionId action) {
    var undo = new Ruling.Verdict(action, Ruling.Choice.UNDO, "", 0);
    RepairView other = orderAndWait(new Control.Decide(unpick.author(), null, List.of(undo)));
    assertThat(other.state()).isEqualTo(RepairView.State.DONE);
  }

  private void apply(RepairView read) {
    orderAndWait(
        new Control.Apply(
            unpick.author(), read.id(), null, read.orders().size(), read.draft(), null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatAnotherRepairHasChangedIsRefused(boolean back) {
    sales.stop(0);
    RepairView read = plan();
    undo(related);
    if (back) {
      sales.start();
      unpick.await(read, RepairView.State.PLANNED);
    }

    assertThatThrownBy(() -> apply(read)).hasMessageContaining("Read it again");

    apply(unpick.show(read));
    assertThat(unpick.get(CREDIT, "c")).isEqualTo(900);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApprovalThatComesBeforeTheNextDraftLapsesOnlyIfThatDiffers(boolean differs) {
    sales.stop(0);
    RepairView read = plan();
    var undo = new Ruling.Verdict(differs ? related : unrelated, Ruling.Choice.UNDO, "", 0);
    unpick.order(new Control.Decide(unpick.author(), null, List.of(undo)));

    apply(read);

    assertThat(unpick.get(CREDIT, "c")).isEqualTo(differs ? 9 : 1);
    assertThat(unpick.show(read).orders().getLast().command())
        .isEqualTo(differs ? "lapse" : "apply");
  }

  @Test
  void aDraftInAnOutageDoesNotOutdateAWholeOne() {
    unpick.as("bot").insert(TERMS, "odd", Map.of("days", 1));
    RepairView read = plan();
    sales.stop(0);
    undo(unrelated);
    sales.start();
    unpick.await(read, RepairView.State.PLANNED);

    apply(read);

    assertThat(unpick.get(CREDIT, "c")).isEqualTo(1);
  }

  @Test
  void oneThatWasReadBeforeTheOutageAndAnotherRepairMustBeReadAgain() {
    RepairView read = plan();
    sales.stop(0);
    undo(unrelated);

    assertThatThrownBy(() -> apply(read)).hasMessageContaining("Read it again");

    apply(unpick.show(read));
    assertThat(unpick.get(CREDIT, "c")).isEqualTo(1);
  }

  @Test
  void ifThatShowsOnlyAfterItsApprovalItLapses_andHoldsNobodyUp() {
    RepairView read = plan();
    sales.stop(0);
    var undo = new Ruling.Verdict(unrelated, Ruling.Choice.UNDO, "", 0);
    unpick.order(new Control.Decide(unpick.author(), null, List.of(undo)));
    apply(read);

    undo(related);

    assertThat(unpick.show(read).orders().getLast().command()).isEqualTo("lapse");
    apply(unpick.show(read));
    assertThat(unpick.get(CREDIT, "c")).isEqualTo(900);
  }

  @Test
  void norDoesOneThatIsOnlySlowToBeDraftedAgain() {
    unpick.as("bot").insert(TERMS, "odd", Map.of("days", 1));
    RepairView read = plan();
    sales.holdRepair(true);
    undo(unrelated);
    apply(read);
    unpick.settleAfterEachWrite(false);

    undo(unpick.as("ann").insert(CUSTOMERS, "e", Map.of()).action());

    assertThat(unpick.show(read).state()).isEqualTo(RepairView.State.WAITING);
    sales.holdRepair(false);
    unpick.finish(read);
    assertThat(unpick.get(CREDIT, "c")).isEqualTo(1);
  }
}
