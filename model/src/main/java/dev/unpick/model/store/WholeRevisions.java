package dev.unpick.model.store;

import dev.unpick.model.Position;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Revised actions as 0.3.0 stored them: each whole, with all its revisions, under its position.
 * Nothing writes them any more. Later entries come on top, and they expire with their actions.
 */
public final class WholeRevisions {
  private WholeRevisions() {}

  public static @Nullable Revised get(StoreReader store, Position position) {
    byte[] bytes = store.get(Spaces.REVISED, Keys.of(position));
    return bytes == null ? null : HistoryCodec.REVISED.decode(bytes);
  }

  static Iterator<Store.Entry> after(StoreReader store, Position position) {
    return store.entries(Spaces.REVISED, Keys.of(position.successor()), null, 64);
  }
}
