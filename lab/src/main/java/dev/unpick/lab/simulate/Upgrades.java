package dev.unpick.lab.simulate;

import dev.unpick.core.state.TopologyStore;
import dev.unpick.model.api.Command;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.model.topology.Upgrade.Stage;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Plays the nodes' part in upgrades: has repairs come to rest, and then cancels, or switches every
 * group within a moment. As nodes do, it goes only by what the coordinator has stored.
 */
final class Upgrades {
  private static final int POLL_MICROS = 20_000;
  private static final int SWITCH_MICROS = 150_000;

  private final Dice dice;
  private final MemoryCluster cluster;
  private final BooleanSupplier isCalm;
  private long serial;
  private int switching;
  private boolean hasSwitched;

  /** It orders none while the argument says so. */
  Upgrades(Dice dice, MemoryCluster cluster, BooleanSupplier isCalm) {
    this.dice = dice;
    this.cluster = cluster;
    this.isCalm = isCalm;
  }

  boolean isUnderWay() {
    Upgrade upgrade = TopologyStore.in(cluster.coordinator().store()).upgrade();
    return switching > 0 || (upgrade != null && upgrade.isOpen());
  }

  void poll() {
    cluster.timeline().after(POLL_MICROS, this::poll);
    ClusterTopology stored = TopologyStore.in(cluster.coordinator().store());
    Upgrade upgrade = stored.upgrade();
    if (switching > 0) {
      return;
    }
    if (upgrade == null || !upgrade.isOpen()) {
      hasSwitched = false;
      if (!isCalm.getAsBoolean() && dice.percent(10)) {
        save(stored, Upgrade.ordered(++serial, "next", "this").checkedAs("next"));
      }
    } else if (upgrade.stage() == Stage.RESTING) {
      boolean cancels =
          dice.percent(3)
              || (!cluster.partitions().stream().allMatch(Group::isUp) && dice.percent(30));
      save(stored, upgrade.in(cancels ? Stage.CANCELLED : Stage.SWITCHING, List.of()));
    } else if (hasSwitched) {
      save(stored, upgrade.in(Stage.DONE, List.of()));
    } else {
      hasSwitched = true;
      cluster.groups().forEach(this::switchSoon);
    }
  }

  private void save(ClusterTopology stored, Upgrade next) {
    cluster
        .coordinator()
        .submit(
            new Command.SaveTopology(stored.withUpgrade(next).next(0), stored.stamp()), _ -> {});
  }

  /** One that is down stays so, until whatever has taken it down ends. */
  private void switchSoon(Group group) {
    switching++;
    cluster
        .timeline()
        .after(
            dice.below(SWITCH_MICROS / 3),
            () -> {
              boolean wasUp = group.isUp();
              group.stop(dice.between(0, group.proposals().size()));
              cluster
                  .timeline()
                  .after(
                      dice.between(SWITCH_MICROS / 3, SWITCH_MICROS),
                      () -> {
                        switching--;
                        if (wasUp) {
                          group.start();
                        }
                      });
            });
  }
}
