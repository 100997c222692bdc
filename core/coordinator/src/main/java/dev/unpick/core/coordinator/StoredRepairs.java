package dev.unpick.core.coordinator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;

/** Builds the coordinator's indexes for a store from before them. */
public final class StoredRepairs {
  private StoredRepairs() {}

  /** It holds one repair at a time. */
  public static void index(Staging staging) {
    var deciders = new AuthorIndex(staging, Tables.Control.REPAIRS_BY_DECIDER);
    var doneByEpoch = Redos.doneByEpoch(staging);
    byte[] stored;
    for (long id = 1; (stored = staging.store().get(Spaces.REPAIRS, Keys.of(id))) != null; id++) {
      JsonNode repair = Codec.json(JsonNode.class).decode(stored);
      for (JsonNode order : repair.path("orders")) {
        if (List.of("decide", "amend").contains(order.path("command").asText())) {
          deciders.add(order.path("principal").asText(), id);
        }
      }
      if (repair.path("doneMicros").asLong() != 0) {
        doneByEpoch.put(repair.path("epoch").asLong(), id);
      }
    }
  }
}
