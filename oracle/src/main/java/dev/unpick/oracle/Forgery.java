package dev.unpick.oracle;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;

/** Alters a store's record of repairs, to show that a check notices. */
public final class Forgery {
  private Forgery() {}

  /** The change that takes all of an action's revisions out of the index. */
  public static Batch.Put forgetting(Store store, Position action) {
    RevisionPage page = RevisionPage.of(store, action);
    page.remove(action, action.successor());
    return new Batch.Put(
        Spaces.REVISION_INDEX, Keys.of(page.until()), RevisionPage.CODEC.encode(page));
  }
}
