package dev.unpick.core.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.coordinator.VerdictIndex;
import dev.unpick.core.state.Staging;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import java.util.HashMap;
import java.util.Objects;

/** Indexes the verdicts of finished repairs, as far as their actions have not expired. */
final class PublishedVerdicts implements Conversion {
  private static final Codec<JsonNode> JSON = Codec.json(JsonNode.class);

  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    byte[] stored = staging.store().get(Spaces.META, new byte[] {'B'});
    if (group != Catalog.COORDINATOR || stored == null) {
      return;
    }
    JsonNode books = JSON.decode(stored);
    var index = new VerdictIndex(staging);
    var lastOrders = new HashMap<ActionId, Long>();
    for (long id = 1; id <= books.path("lastRepair").asLong(); id++) {
      JsonNode repair =
          JSON.decode(Objects.requireNonNull(staging.store().get(Spaces.REPAIRS, Keys.of(id))));
      long order = repair.path("order").asLong();
      for (JsonNode ruling : repair.path("rulings")) {
        if (repair.path("doneMicros").asLong() != 0
            && Json.MAPPER.convertValue(ruling, Ruling.class) instanceof Ruling.Verdict verdict
            && verdict.action().position().clock() >= books.path("horizon").asLong()
            && lastOrders.merge(verdict.action(), order, Math::max) == order) {
          index.published(verdict.action(), id);
        }
      }
    }
  }
}
