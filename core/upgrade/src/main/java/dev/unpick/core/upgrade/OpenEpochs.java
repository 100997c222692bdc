package dev.unpick.core.upgrade;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;

/**
 * Drops the open epochs of format 1, whose repairs the coordinator has drafted again. That release
 * published an action at a time, so rows and history agree wherever it was stopped.
 */
final class OpenEpochs implements Conversion {
  private static final byte[] OPEN = {Tables.Meta.OPEN_EPOCHS};

  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    byte[] open = staging.store().get(Spaces.META, OPEN);
    if (group != Catalog.COORDINATOR && open != null) {
      Codec.NUMBERS.decode(open).forEach(epoch -> staging.drop(Spaces.ofEpoch(epoch)));
      staging.put(Spaces.META, OPEN, null);
    }
  }
}
