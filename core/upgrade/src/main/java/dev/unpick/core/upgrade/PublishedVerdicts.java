package dev.unpick.core.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.coordinator.VerdictIndex;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Indexes the verdicts of finished repairs, as far as their actions have not expired. */
final class PublishedVerdicts {
  private static final Codec<JsonNode> JSON = Codec.json(JsonNode.class);

  /** A batch ends with the repair that takes it past so many repairs and rulings. */
  private static final int BATCH_ITEMS = 10_000;

  private final Staging staging;
  private final VerdictIndex index;
  private final long horizon;
  private final Map<Long, Long> orders = new HashMap<>();

  private PublishedVerdicts(Staging staging, long horizon) {
    this.staging = staging;
    this.horizon = horizon;
    index = new VerdictIndex(staging);
  }

  /** Returns whether more is left for another batch. */
  static boolean convertSome(int group, Staging staging) {
    byte[] stored = staging.store().get(Spaces.META, new byte[] {Tables.Meta.COORDINATOR_STATE});
    if (group != Catalog.COORDINATOR || stored == null) {
      return false;
    }
    JsonNode coordinatorState = JSON.decode(stored);
    var verdicts = new PublishedVerdicts(staging, coordinatorState.path("horizon").asLong());
    Register<Long> converted =
        staging.register(Spaces.META, Tables.Meta.VERDICTS_CONVERTED, Codec.NUMBER, 0L);
    long id = converted.get();
    for (int items = 0; id < coordinatorState.path("lastRepair").asLong(); ) {
      if (items >= BATCH_ITEMS) {
        converted.set(id);
        return true;
      }
      items += 1 + verdicts.convert(++id);
    }
    return false;
  }

  /** Returns how many rulings the repair has. */
  private int convert(long id) {
    JsonNode repair = read(id);
    long order = repair.path("order").asLong();
    orders.put(id, order);
    for (JsonNode ruling : repair.path("rulings")) {
      if (repair.path("doneMicros").asLong() != 0
          && Json.MAPPER.convertValue(ruling, Ruling.class) instanceof Ruling.Verdict verdict
          && verdict.action().position().clock() >= horizon
          && order >= orderOf(index.repairOf(verdict.action()))) {
        index.published(verdict.action(), id);
      }
    }
    return repair.path("rulings").size();
  }

  private long orderOf(long id) {
    return id == 0 ? 0 : orders.computeIfAbsent(id, _ -> read(id).path("order").asLong());
  }

  private JsonNode read(long id) {
    return JSON.decode(Objects.requireNonNull(staging.store().get(Spaces.REPAIRS, Keys.of(id))));
  }
}
