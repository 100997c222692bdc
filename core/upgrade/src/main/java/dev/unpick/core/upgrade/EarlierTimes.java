package dev.unpick.core.upgrade;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timestamps;
import dev.unpick.model.Catalog;

/** Has a partition look through its history for the times when its clock was set back. */
final class EarlierTimes implements Conversion {
  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    if (group != Catalog.COORDINATOR) {
      new Timestamps(staging).beginReading();
    }
  }
}
