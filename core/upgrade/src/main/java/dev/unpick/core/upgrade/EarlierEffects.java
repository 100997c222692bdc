package dev.unpick.core.upgrade;

import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;

/** Tells a partition's outbox which of its effects have only a partial record. */
final class EarlierEffects implements Conversion {
  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    if (group != Catalog.COORDINATOR) {
      Outbox.upgraded(staging);
    }
  }
}
