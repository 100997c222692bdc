package dev.unpick.core.upgrade;

import dev.unpick.core.coordinator.Deciders;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;

/** Indexes who has given decisions and amendments, so that a revocation finds those too. */
final class EarlierDeciders implements Conversion {
  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    if (group == Catalog.COORDINATOR) {
      Deciders.indexStored(staging);
    }
  }
}
