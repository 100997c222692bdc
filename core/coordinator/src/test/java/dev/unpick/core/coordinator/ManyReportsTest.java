package dev.unpick.core.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One thread keeps up with a repair that keeps every partition busy. */
final class ManyReportsTest {
  private static final long SECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(ints = {2_000, 10_000})
  void theWorkOfASecondDoesNotGrowWithThePartitions(int partitions) {
    var cluster = new BusyCluster(partitions);
    cluster.allocatedBytes = 0;
    cluster.messages = 0;
    cluster.directives = 0;

    RepairView repair = revoke(cluster);
    while (repair.state() != RepairView.State.DONE) {
      cluster.runFor(SECOND / 4);
      repair = cluster.order(new Control.Show(repair.id()));
      assertThat(repair.outage()).isNull();
      assertThat(cluster.now - repair.createdMicros()).isLessThan(30 * SECOND);
    }

    long micros = cluster.now - repair.createdMicros();
    assertThat(cluster.messages * SECOND / micros).isLessThan(25_000);
    assertThat(cluster.directives * SECOND / micros).isLessThan(20_000);
    assertThat(cluster.allocatedBytes * SECOND / micros).isLessThan(600_000_000);
  }

  @Test
  void aCoordinatorThatIsBehindTakesNobodyForAbsent_butStillFindsALostNode() {
    var cluster = new BusyCluster(2_000);
    cluster.pace = 0;
    RepairView repair = revoke(cluster);

    for (int second = 0; second < 3; second++) {
      cluster.pace = second % 2;
      cluster.runFor(SECOND);
      assertThat(cluster.order(new Control.Show(repair.id())).outage()).isNull();
    }
    assertThat(cluster.unreadMicros()).isGreaterThan(SECOND);

    cluster.lostNodes.add(3);
    cluster.pace = 20;
    cluster.runFor(3 * SECOND);
    assertThat(requireNonNull(cluster.order(new Control.Show(repair.id())).outage()).absent())
        .hasSize(100);
  }

  private static RepairView revoke(BusyCluster cluster) {
    var all = List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE));
    return cluster.order(new Control.Revoke(new Control.Author("ann", "wrong", ""), all, true));
  }
}
