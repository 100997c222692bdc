package dev.unpick.lab.scenario;

import static dev.unpick.lab.scenario.Shop.PRICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.Group;
import org.junit.jupiter.api.Test;

/** Version 1 of the order handler fails to round bills up to a multiple of four. */
class PatchTest extends Scenario {
  private void deployTheFix() {
    unpick.deploy(Shop.service(), Office.service(2), Office.ledger());
  }

  @Test
  void onlyWhatDiffersIsRepairedWithOneCorrectionEach() {
    ActionId wrong = b.call(Office.ORDER, order("ann", Office.MAIL)).action();
    h.set(PRICE, "tea", 8L);
    b.call(Office.ORDER, order("bob", Office.MAIL));
    deployTheFix();
    b.call(Office.ORDER, order("cy", Office.MAIL));

    unpick.patch(Office.ORDER, 1, 2);

    assertThat(unpick.revised().keySet()).containsExactly(wrong);
    assertThat(inbox("ann")).containsExactly("Pay 10", "Not Pay 10: Pay 12");
    assertThat(inbox("bob")).containsExactly("Pay 8");
    assertThat(cluster.inspector(Viewer.operator("o")).why(wrong, null).ruling())
        .contains("patched version 1 of office.order");
  }

  @Test
  void aLaterRepairReplaysWithTheMendedCodeWhatThePatchLeftAlone() {
    a.set(PRICE, "tea", 8L);
    b.call(Office.ORDER, order("ann"));
    deployTheFix();
    unpick.patch(Office.ORDER, 1, 2);
    assertThat(unpick.revised()).isEmpty();
    cluster.groups().forEach(Group::restart);

    unpick.revoke("A");

    assertThat(unpick.get(Office.BALANCE, "ann")).isEqualTo(12);
  }

  @Test
  void workThatIsReinstatedComesBackMended() {
    a.call(Office.ORDER, order("ann"));
    unpick.revoke("A");
    deployTheFix();
    unpick.patch(Office.ORDER, 1, 2);

    unpick.reinstate("A");

    assertThat(unpick.get(Office.BALANCE, "ann")).isEqualTo(12);
  }

  @Test
  void aPatchThatIsStoppedIsTakenBackAndSendsNothing() {
    b.call(Office.ORDER, order("ann", Office.MAIL));
    deployTheFix();
    var order = new PatchOrder("office", "order", 1, 2, TimeRange.ALL);
    RepairView plan = cluster.inspector(Viewer.operator("operator")).patch(unpick.author(), order);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    unpick.await(plan, RepairView.State.NEEDS_APPROVAL);

    unpick.stop(plan);

    assertThat(unpick.get(Office.BALANCE, "ann")).isEqualTo(10);
    assertThat(inbox("ann")).containsExactly("Pay 10");
  }

  @Test
  void aPatchCannotStartInTheFuture() {
    deployTheFix();
    var tomorrow =
        new TimeRange((unpick.now().getEpochSecond() + 86_400) * 1_000_000, Long.MAX_VALUE);
    var order = new PatchOrder(Office.ORDER.service(), Office.ORDER.name(), 1, 2, tomorrow);
    var operator = unpick.cluster().inspector(Viewer.operator("olga"));

    assertThatThrownBy(() -> operator.patch(unpick.author(), order))
        .hasMessageContaining("starts in the future");
  }

  @Test
  void theMendedVersionMustBeDeployed() {
    assertThatThrownBy(() -> unpick.patch(Office.ORDER, 1, 2))
        .hasMessageContaining("Deploy version 2 first");
  }
}
