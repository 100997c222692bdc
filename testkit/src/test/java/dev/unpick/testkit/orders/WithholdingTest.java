package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class WithholdingTest {
  @Test
  void aLimitOfNonePublishesAPlansValuesAndWithholdsItsEffects() {
    var depot = new Depot();
    depot.price("bot", 900);
    depot.place();
    RepairView plan = depot.unpick.plan("bot");

    depot.unpick.order(new Control.Apply(depot.unpick.author(), plan.id(), 0L));
    depot.unpick.advance(Duration.ofSeconds(10));

    assertThat(depot.unpick.show(plan).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    assertThat(depot.owed()).isEqualTo(70);
    assertThat(depot.card()).containsExactly(900L);
    depot.approve(plan);
    depot.assertOwed(70);
  }
}
