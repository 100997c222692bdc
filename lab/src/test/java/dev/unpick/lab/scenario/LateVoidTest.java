package dev.unpick.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.Network;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * A void is refused, and goes through once somebody has it sent again, during a repair that is then
 * dropped.
 */
final class LateVoidTest extends Scenario {
  private String trackingAfterAVoidThatWaits(int days) {
    a.call(Office.ORDER, order("ann", Office.LABEL));
    assertThat(unpick.get(Office.TRACKING, "ann")).isEqualTo("T1");
    unpick.receivers().behave(Office.LABEL, _ -> Outcome.refused("The office is closed"));
    unpick.revoke("A");
    unpick.advance(Duration.ofDays(days));
    unpick.receivers().behave(Office.LABEL, this::carrier);

    b.set(Shop.PRICE, "tea", 11L);
    Group shop = cluster.partitionOf("shop", "tea");
    Network.Hold silence = cluster.network().hold((_, to) -> to == shop.number());
    RepairView other = unpick.startRevoking("B");
    resolve(effectsAwaitingDecision().getFirst(), OutboxCommand.Resolution.SEND);
    unpick.order(new Control.Stop(unpick.author(), other.id()));
    silence.release();

    unpick.advance(Duration.ofMinutes(1));
    assertThat(effectsAwaitingDecision()).isEmpty();
    return String.valueOf(unpick.get(Office.TRACKING, "ann"));
  }

  @Test
  void itsResultIsUndone() {
    assertThat(trackingAfterAVoidThatWaits(2)).isEqualTo("null");
  }

  @Test
  void alsoIfItHasWaitedForLongerThanHistoryIsKept() {
    historyHasExpired();
    String tracking = trackingAfterAVoidThatWaits(36);

    assertThat(tracking).isEqualTo("null");
  }
}
