package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.Network;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A fourth depot joins, while the coordinator may still have the old cluster file. */
final class NewServiceTest extends ThreeDepots {
  private final Depot west = new Depot("west", new HashMap<>());
  private final Catalog older = cluster.catalog();

  private void addTheWest() {
    var newer = new Catalog();
    older.services().forEach(each -> newer.add(each.service(), each.partitions()));
    cluster.deploy(newer.add(west.service(), 1));
  }

  @Test
  void itServesNobodyUntilItKnowsWhoIsRevoked() {
    unpick.revoke("bot");
    addTheWest();
    Network.Hold unknown = cut(cluster.coordinator(), group(west));

    assertRefused(Problem.UNAVAILABLE, () -> bot.insert(west.bin, "a", Map.of()));

    unknown.drop();
    assertRefused(Problem.REVOKED, () -> bot.insert(west.bin, "a", Map.of()));
    ann.insert(west.bin, "a", Map.of());
  }

  @Test
  void aCoordinatorWithTheOldFileDoesNotFinishARepairWithoutIt() {
    addTheWest();
    bot.insert(west.bin, "a", Map.of());
    group(west).stop(0);
    cluster.coordinator().lagBehind(older);
    cluster.coordinator().restart();

    RepairView repair = unpick.startRevoking("bot");
    pass(2000);
    assertThat(unpick.show(repair).notBlocked()).hasSize(1);
    assertThat(stateOf(repair)).isEqualTo(RepairView.State.APPLYING);

    group(west).start();
    unpick.finish(repair);
    assertThat(unpick.exists(west.bin, "a")).isFalse();
  }
}
