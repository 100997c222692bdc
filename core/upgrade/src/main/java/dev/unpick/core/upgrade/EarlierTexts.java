package dev.unpick.core.upgrade;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Limits;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;

/** Format 1 does not say how long its texts are, so they count as being at their limit. */
final class EarlierTexts implements Conversion {
  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    if (group != Catalog.COORDINATOR) {
      staging
          .register(Spaces.META, Tables.Meta.LONGEST_TEXT, Codec.NUMBER, 0L)
          .set((long) Limits.VALUE_CHARS);
    }
  }
}
