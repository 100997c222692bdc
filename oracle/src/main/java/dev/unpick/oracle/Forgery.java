package dev.unpick.oracle;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.RevisionPage;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.List;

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

  /** The repairs as release 0.6.0 recorded them, without those that were withheld before each. */
  public static List<RepairView> withoutWithheld(List<RepairView> repairs) {
    return repairs.stream()
        .map(it -> Json.read(Json.write(it), ObjectNode.class).without("withheldBefore"))
        .map(it -> Json.read(it.toString(), RepairView.class))
        .toList();
  }

  /** Gives an action other revisions, in a store that no machine has open. */
  public static void replace(Store store, Revised forged) {
    Position action = forged.action().position();
    var put = new Batch.Put(Spaces.REVISED, Keys.of(action), HistoryCodec.REVISED.encode(forged));
    long last = store.lastBatch();
    store.apply(
        new Batch(
            last + 1, last, List.of(forgetting(store, action), put), List.of(), List.of(), 0));
  }
}
