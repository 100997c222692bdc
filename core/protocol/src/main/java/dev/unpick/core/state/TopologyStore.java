package dev.unpick.core.state;

import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Rollout;
import dev.unpick.model.topology.Safeguards;
import dev.unpick.model.topology.Upgrade;
import java.util.function.BooleanSupplier;

/** The coordinator's copy of the topology. Of two changes to one version, the first holds. */
public final class TopologyStore {
  private final Register<ClusterTopology> stored;
  private final Safeguards own;

  public TopologyStore(Staging staging, Safeguards own) {
    this.own = own;
    stored = register(staging);
  }

  public static ClusterTopology in(Store coordinator) {
    return register(new Staging(coordinator, 0, 1)).get();
  }

  private static Register<ClusterTopology> register(Staging staging) {
    return staging.register(
        Spaces.CONTROL,
        Tables.Control.TOPOLOGY,
        Codec.json(ClusterTopology.class),
        ClusterTopology.NONE);
  }

  public Safeguards safeguards() {
    return own.stricterOf(stored.get().safeguards());
  }

  /** The serial of the last one, or 0. */
  public long deployment() {
    Rollout rollout = stored.get().rollout();
    return rollout == null ? 0 : rollout.serial();
  }

  /** Whether no repair may begin to publish, since the nodes are about to switch builds. */
  public boolean holdsRepairs() {
    Upgrade upgrade = stored.get().upgrade();
    return upgrade != null && upgrade.holdsRepairs();
  }

  /** An upgrade is decided only while repairs are at rest. */
  public Reply save(
      ClusterTopology offered, ClusterTopology.Stamp basedOn, BooleanSupplier areRepairsAtRest) {
    ClusterTopology.Stamp latest = stored.get().stamp();
    Upgrade before = stored.get().upgrade();
    Upgrade after = offered.upgrade();
    boolean decides =
        before != null
            && before.stage() == Upgrade.Stage.RESTING
            && after != null
            && after.stage() == Upgrade.Stage.SWITCHING
            && latest.equals(basedOn);
    if (offered.stamp().isAfter(latest)
        && !latest.isAfter(basedOn)
        && (!decides || areRepairsAtRest.getAsBoolean())) {
      stored.set(offered);
    }
    return new Reply.StoredTopology(stored.get());
  }

  /** A restored cluster has the nodes and the jars of its own cluster file. */
  public static void forget(Staging staging) {
    register(staging).set(ClusterTopology.NONE);
  }
}
