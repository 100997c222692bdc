package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.DecisionRecord;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.Handler;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Running an action again on the right values, with its own input. */
final class RerunTest {
  private static void assertCorrectedOnce(Refunds shop, String customer) {
    assertThat(shop.unpick.decisions()).isEmpty();
    assertThat(shop.payments(customer)).containsExactly(20_000L, -20_000L, 2000L);
    assertThat(shop.corrections(customer)).singleElement().asString().endsWith("paid 2000");
  }

  @Test
  void aGroupIsRerunOnThePlan() {
    var shop = new Refunds();
    shop.overpay("ann");
    shop.overpay("bob");
    RepairView plan = shop.unpick.plan("bot");
    String group =
        shop.operator.decisionGroups(new DecisionFilter(plan.id(), null, null)).getFirst().id();

    shop.operator.decide(DecisionOrder.ofGroup("rerun", "sound", group).onPlan(plan.id()));
    shop.unpick.apply(plan);

    assertCorrectedOnce(shop, "ann");
    assertCorrectedOnce(shop, "bob");
    assertThat(shop.operator.decided(plan.id(), Paging.first(9)).items())
        .extracting(DecisionRecord::choice)
        .containsExactly("rerun", "rerun");
  }

  @Test
  void reopeningARerunAsksAgain() {
    var shop = new Refunds();
    shop.overpay("ann");
    shop.unpick.revoke("bot");
    shop.answer("rerun");

    shop.operator.reopen(2, "too quick");
    shop.unpick.settle();

    assertThat(shop.unpick.get(shop.paid, "ann")).isEqualTo(11_000);
    assertThat(shop.onlyGroup().cause()).isEqualTo("cited-read-changed");
  }

  static IntStream pauses() {
    return IntStream.range(0, 40).map(step -> 7 * step);
  }

  @ParameterizedTest
  @MethodSource("pauses")
  void aFactIsRerunOnWhatItsDeciderSaw(int pauseMillis) {
    var shop = new Refunds(approval -> approval.fact().ignoringReceipts());
    shop.overpay("ann");
    shop.unpick.revoke("bot");
    assertThat(shop.onlyGroup().cause()).isEqualTo("fact-changed");
    shop.unpick.cluster().timeline().runFor(Duration.ofMillis(pauseMillis));

    shop.answer("rerun");

    assertCorrectedOnce(shop, "ann");
  }

  @Test
  void nobodyIsAskedAboutAHandlerThatIgnoresReceipts() {
    var shop = new Refunds(Handler::ignoringReceipts);
    shop.overpay("ann");

    shop.unpick.revoke("bot");

    assertCorrectedOnce(shop, "ann");
  }

  @Test
  void anEditCannotBeRerun() {
    var shop = new Refunds();
    shop.unpick.as("bot").set(shop.price, "tea", 10_000L);
    Actor clerk = shop.unpick.as("clerk");
    clerk.read(shop.price, "tea");
    clerk.set(shop.price, "tea", 10_001L);
    shop.unpick.revoke("bot");

    assertThatThrownBy(() -> shop.answer("rerun")).hasMessageContaining("[keep, undo, replace]");
  }
}
