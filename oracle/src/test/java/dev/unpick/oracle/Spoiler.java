package dev.unpick.oracle;

import dev.unpick.model.ActionId;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a store behind its machine's back. */
record Spoiler(Store store) {
  void put(int space, byte[] key, byte @Nullable [] value) {
    var put = new Batch.Put(space, key, value);
    store.apply(
        new Batch(store.lastBatch() + 1, store.lastBatch(), List.of(put), List.of(), List.of(), 0));
  }

  Action recorded(ActionId action) {
    return new Archive(store).actions(action.position().clock() - 1, 1).getFirst();
  }

  void revise(ActionId action, Revision... revisions) {
    var revised = new Revised(recorded(action), List.of(revisions), null);
    Batch.Put forgotten = Forgery.forgetting(store, action.position());
    put(forgotten.space(), forgotten.key(), forgotten.value());
    put(Spaces.REVISED, Keys.of(action.position()), HistoryCodec.REVISED.encode(revised));
  }
}
