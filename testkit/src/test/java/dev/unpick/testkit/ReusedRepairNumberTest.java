package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Spaces;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A coordinator whose loss nobody has announced may give a lost repair's number to another. */
final class ReusedRepairNumberTest {
  private final Purchases shop = new Purchases();
  private final TestCluster unpick = shop.unpick;
  private final MemoryCluster cluster = unpick.cluster();

  @Test
  void whatTheLostOneHasYetToSendCanBeApproved_thoughTheOtherIsDiscarded() {
    shop.item("box", "EUR", 100);
    unpick.as("bot").set(shop.price, "box", 200L);
    shop.buy("cy", "box", "transfer");
    Group.Point point = cluster.coordinator().point();
    Group bank = cluster.partitionOf("bank", "cy");
    int before = bank.log().size();
    unpick.startRevoking("bot");
    cluster
        .timeline()
        .runUntil(
            () ->
                bank.log().stream()
                    .skip(before)
                    .flatMap(batch -> batch.puts().stream())
                    .anyMatch(put -> put.space() == Spaces.OUTBOX),
            Duration.ofSeconds(5));
    Network.Hold silence = cluster.network().hold((from, to) -> from == 0 || to == 0);
    cluster.coordinator().goBackTo(point);
    cluster.timeline().runFor(Duration.ofSeconds(4));
    cluster.coordinator().start();
    RepairView other = unpick.startRevoking("idler");
    unpick.order(new Control.Apply(unpick.author(), other.id(), 0L));
    unpick.order(new Control.Stop(unpick.author(), other.id()));
    silence.drop();
    shop.runFor(20);
    assertThat(shop.cents(shop.transfer)).containsExactly(200L);

    assertThat(unpick.show(other).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
    shop.apply("ann", unpick.show(other), 5L, null);
    shop.runFor(20);

    assertThat(shop.cents(shop.transfer)).containsExactly(200L, -200L, 100L);
    assertThat(unpick.show(other).state()).isEqualTo(RepairView.State.DISCARDED);
  }
}
