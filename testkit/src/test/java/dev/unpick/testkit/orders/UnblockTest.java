package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.revocation.RevocationLog;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.model.view.Backlogs;
import dev.unpick.testkit.Network;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UnblockTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  private static boolean unblocks(Batch batch) {
    return batch.puts().stream()
        .filter(put -> put.space() == Spaces.META && put.key()[0] == Tables.Meta.REVOCATION_LOG)
        .map(put -> RevocationLog.Change.CODEC.decode(Objects.requireNonNull(put.value())))
        .anyMatch(change -> change.states().stream().anyMatch(it -> !it.isBlocked()));
  }

  private List<Backlogs.OfRepair> waits() {
    var ask = new Query.ShowRepairWaits(List.of());
    return ((Query.RepairWaits) unpick.cluster().call(unpick.cluster().coordinator(), ask)).waits();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsNotDoneWhileAPartitionStillRefusesThePrincipal(boolean reinstates) {
    depot.charge("bot", 5);
    unpick.revoke("bot");
    var holds = new ArrayList<Network.Hold>();
    unpick
        .cluster()
        .onCommit(
            (group, batch) -> {
              if (group == Catalog.COORDINATOR && unblocks(batch)) {
                holds.add(unpick.cluster().network().hold((from, _) -> from == group));
              }
            });

    RepairView order =
        unpick.order(
            reinstates
                ? new Control.Reinstate(unpick.author(), "bot", true)
                : new Control.Unblock(unpick.author(), List.of("bot")));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> depot.charge("bot", 7)).hasMessageContaining("revoked");
    assertThat(unpick.show(order).state()).isEqualTo(RepairView.State.APPLYING);
    holds.forEach(Network.Hold::release);
    unpick.await(order, RepairView.State.DONE);
    depot.charge("bot", 7);
    depot.assertOwed(reinstates ? 12 : 7);
  }

  @Test
  void aReleasedReinstatementNamesThePartitionThatItWaitsFor() {
    depot.charge("bot", 5);
    unpick.revoke("bot");
    RepairView order = depot.withhold(() -> depot.reinstatement("bot"));
    assertThat(order.state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);

    Network.Hold outage = unpick.cluster().network().hold((from, to) -> from == 1 || to == 1);
    unpick.order(new Control.Apply(unpick.author(), order.id(), null));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(6));

    assertThat(unpick.show(order).state()).isEqualTo(RepairView.State.APPLYING);
    assertThat(unpick.show(order).holdingUp())
        .extracting(RepairView.Holdup::partition)
        .containsExactly("shop/0");
    assertThat(waits())
        .singleElement()
        .matches(wait -> wait.seconds() >= 5 && wait.detail().contains("shop/0"));
    outage.release();
    assertThat(unpick.await(order, RepairView.State.DONE).holdingUp()).isEmpty();
    assertThat(waits()).isEmpty();
  }
}
