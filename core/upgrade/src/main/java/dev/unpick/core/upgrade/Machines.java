package dev.unpick.core.upgrade;

import dev.unpick.core.Machine;
import dev.unpick.core.Settings;
import dev.unpick.core.coordinator.Coordinator;
import dev.unpick.core.coordinator.CoordinatorLeader;
import dev.unpick.core.machine.Partition;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.partition.Workers;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Store;

/** Opens the machine that a group and the format of its store call for. */
public final class Machines {
  private Machines() {}

  /**
   * Starts leading a group. The store holds every batch that earlier leaders committed.
   *
   * @param term higher than that of every earlier machine of this group
   * @throws IllegalStateException if the catalog contradicts what the store was written with, or
   *     the store has a later format
   */
  public static Machine open(
      int group, Catalog catalog, Settings settings, Store store, long term, long now) {
    return open(group, catalog, settings, store, term, now, Workers.INLINE);
  }

  /**
   * A coordinator that only answers questions about a store, in its first drain. Its batches must
   * not be applied.
   */
  public static Machine reader(Catalog catalog, Settings settings, Store coordinator, long now) {
    ValueFormat.requireLeadable(coordinator);
    return ValueFormat.isOutdated(coordinator)
        ? open(Catalog.COORDINATOR, catalog, settings, coordinator, 0, now)
        : Coordinator.reader(catalog, settings, coordinator, now);
  }

  /** Starts leading a group, with somewhere else than its own thread to run a repair's jobs. */
  public static Machine open(
      int group,
      Catalog catalog,
      Settings settings,
      Store store,
      long term,
      long now,
      Workers workers) {
    ValueFormat.requireLeadable(store);
    if (!ValueFormat.isOutdated(store)) {
      return group == Catalog.COORDINATOR
          ? new CoordinatorLeader(catalog, settings, store, term, now)
          : new Partition(Parts.open(group, term, catalog, settings, store, workers), now);
    }
    var conversion = new Staging(store, term, settings.cacheEntries());
    Upgrade.stage(group, catalog, conversion);
    return new Upgrading(
        conversion, start -> open(group, catalog, settings, store, term, start, workers));
  }
}
