package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;

/** Builds the coordinator's indexes for a store from before them. */
public final class StoredRepairs {
  private StoredRepairs() {}

  /** It holds one repair at a time. */
  public static void index(Staging staging) {
    var deciders = new Deciders(staging);
    var doneByEpoch = Redos.doneByEpoch(staging);
    byte[] stored;
    for (long id = 1; (stored = staging.store().get(Spaces.REPAIRS, Keys.of(id))) != null; id++) {
      Repair repair = Repair.CODEC.decode(stored);
      repair.orders.stream()
          .filter(order -> order.command().equals("decide") || order.command().equals("amend"))
          .forEach(order -> deciders.add(order.principal(), repair.id));
      if (repair.doneMicros != 0) {
        doneByEpoch.put(repair.epoch, repair.id);
      }
    }
  }
}
