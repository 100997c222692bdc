package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.coordinator.OrdersAfterCut;
import dev.unpick.core.loss.LaterOrders;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.RestoreStatus;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A resumed coordinator waits for a partition that stays down, so the cluster is restored. */
final class RestoreWhileRebuildingTest extends RestoredBank {
  private final MemoryCluster cluster = unpick.cluster();
  private OrdersAfterCut beforeTheLoss;
  private long earlyCut;
  private RepairView lost;

  @BeforeEach
  void resumeAndRevoke() {
    earlyCut = cluster.timeline().now();
    beforeTheLoss = new OrdersAfterCut(cluster.coordinator().store());
    unpick.advance(Duration.ofSeconds(1));
    Group.Point point = cluster.coordinator().point();
    lost = unpick.plan("idler");
    cluster.group(2).stop(0);
    cluster.coordinator().resumeFrom(point);
    cluster.coordinator().start();
    assertThatThrownBy(() -> unpick.startRevoking("clerk")).hasMessageContaining("is saved");
    cluster.timeline().runFor(Duration.ofSeconds(2));
  }

  @Test
  void aRevocationThatWasSavedMeanwhileIsListed_andStillBlocks() {
    LaterOrders later = loseOrders(beforeTheLoss, earlyCut);
    cluster.groups().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(3));

    assertThat(later.revocations())
        .map(RestoreStatus.LaterRevocation::principal)
        .containsExactly("clerk");
    assertThatThrownBy(() -> request("pay", "day-1")).hasMessageContaining("REVOKED");
  }

  @Test
  void restoredToItsLastMoment_itGoesOnAndGetsItsBooksBack() {
    restoreTo(cluster.timeline().now());
    unpick.advance(Duration.ofSeconds(3));

    assertThat(unpick.show(lost).state()).isEqualTo(RepairView.State.PLANNED);
    assertThatThrownBy(() -> request("pay", "day-1")).hasMessageContaining("REVOKED");
  }
}
