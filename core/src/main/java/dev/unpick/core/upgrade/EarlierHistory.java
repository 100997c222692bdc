package dev.unpick.core.upgrade;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;

/**
 * Marks where the history of format 1 ends. Its records are indexed under fewer terms, and a pass
 * over them all would make the stop as long as the history.
 */
final class EarlierHistory implements Conversion {
  private static final char TAG = '<';

  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    if (group != Catalog.COORDINATOR) {
      staging.register(Spaces.META, TAG, Codec.NUMBER, 0L).set(clockCeiling(staging.store()));
    }
  }

  /** No action of format 1 has a later clock value. It is 0 in a store that never had any. */
  static long lastClock(Store store) {
    return number(store, TAG);
  }

  /** The bound on the clock values that a partition has issued so far. */
  static long clockCeiling(Store store) {
    return number(store, 'c');
  }

  private static long number(Store store, char tag) {
    byte[] stored = store.get(Spaces.META, new byte[] {(byte) tag});
    return stored == null ? 0 : Codec.NUMBER.decode(stored);
  }
}
