package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resume has lost what became of an amendment whose outside effects awaited approval. */
final class LostStopsTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itStandsOnceItIsApprovedAgain(boolean wasStopped) {
    shop.sell("clerk", "a");
    var sale = unpick.as("clerk").call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "P"));
    shop.ledger.holdRepair(true);
    var undo = List.of(Ruling.Verdict.cancel(sale.action()));
    RepairView repair = unpick.order(new Control.Amend(unpick.author(), null, undo, false));
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 0L));
    shop.ledger.holdRepair(false);
    unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
    unpick.settle();
    Group.Point withheld = shop.coordinator.point();
    if (wasStopped) {
      unpick.await(
          unpick.order(new Control.Stop(unpick.author(), repair.id())), RepairView.State.STOPPED);
    } else {
      unpick.apply(repair);
    }
    unpick.settle();
    shop.coordinator.resumeFrom(withheld);
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(2));

    unpick.apply(repair);
    unpick.advance(Duration.ofSeconds(2));

    assertThat(List.of(shop.sold(), shop.posted())).containsOnly("a");
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).isEmpty();
  }
}
