package dev.unpick.core.upgrade;

import dev.unpick.core.coordinator.StoredRepairs;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;

/** Indexes the repairs, so that a revocation finds their decisions, and a redo their rulings. */
final class EarlierRepairs implements Conversion {
  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    if (group == Catalog.COORDINATOR) {
      StoredRepairs.index(staging);
    }
  }
}
