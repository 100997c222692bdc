package dev.unpick.testkit.inspect;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Items are handed on 20 times, and undoing each step puts the next in doubt. */
final class CascadeTest {
  private static final long STEPS = 20;
  private static final List<String> ITEMS = List.of("lamp", "desk", "vase", "rug");

  record Handover(String item, String from, String to) {}

  private final Table item = Table.of("depot", "item");
  private final Field<String> holder = item.text("holder");
  private final Endpoint<Handover> hand = new Endpoint<>("depot", "hand", Handover.class, "item");
  private final TestCluster test =
      TestCluster.of(
          Service.named("depot").tables(item).handler(Handler.of(hand, 1, this::hand)).build());
  private final Inspector inspector = Teashop.inspect(test);

  private void hand(Context context, Handover in) {
    Row row = context.row(item, in.item());
    if (!in.from().equals(row.get(holder))) {
      throw new Rejection(in.from() + " does not hold it");
    }
    row.set(holder, in.to());
  }

  @BeforeEach
  void handTheItemsOn() {
    test.settleAfterEachWrite(false);
    for (String name : ITEMS) {
      test.as("owner").insert(item, name, Map.of("holder", "owner"));
      test.as("thief").set(holder, name, "p0");
      for (int step = 0; step < STEPS; step++) {
        test.as("p" + step).call(hand, new Handover(name, "p" + step, "p" + (step + 1)));
      }
    }
  }

  @Test
  void oneOrderDraftsAPlanThatUndoesEveryStep_alsoUnderNewLeaders() {
    test.revoke("thief");
    RepairView plan = cascade(null);
    assertThatThrownBy(() -> test.apply(plan)).hasMessageContaining("still following");
    test.cluster().timeline().runFor(Duration.ofMillis(50));
    assertThat(test.show(plan).state()).isEqualTo(RepairView.State.DRAFTING);
    test.cluster().groups().forEach(Group::restart);

    test.await(plan, RepairView.State.PLANNED);

    assertThat(inspector.summary(plan.id()).actions().undone()).isEqualTo(STEPS * ITEMS.size());
    assertThat(test.get(holder, "lamp")).isEqualTo("p" + STEPS);
    assertApplyingReturnsEveryItem(plan);
  }

  @Test
  void aRevocationsOwnPlanCanFollowIt() {
    RepairView plan = cascade(test.plan("thief").id());

    assertApplyingReturnsEveryItem(test.await(plan, RepairView.State.PLANNED));
  }

  @Test
  void onlyAnUndoOfAGroupCascades() {
    var order = DecisionOrder.of("undo", "stolen", List.of("1-1")).cascading();

    assertThatThrownBy(() -> inspector.decide(order)).hasMessageContaining("undo of a group");
  }

  private RepairView cascade(@Nullable Long plan) {
    String group = inspector.decisionGroups(new DecisionFilter(plan, null, null)).getFirst().id();
    var order = DecisionOrder.ofGroup("undo", "stolen", group).onPlan(plan).cascading();
    return test.order(new Control.Show(requireNonNull(inspector.decide(order).repair())));
  }

  private void assertApplyingReturnsEveryItem(RepairView plan) {
    test.apply(plan);
    assertThat(ITEMS).allMatch(name -> "owner".equals(test.get(holder, name)));
    assertThat(test.decisions()).isEmpty();
  }
}
