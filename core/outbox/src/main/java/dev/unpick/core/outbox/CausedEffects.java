package dev.unpick.core.outbox;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The effects that wait for a repair's approval, though it has not changed them. It has caused
 * their actions: changed calls, postings and results.
 */
final class CausedEffects {
  private final EffectSets<Long> waiting;
  private final StateTable<Long, Map<String, Long>> counts;

  CausedEffects(Staging staging, int partition) {
    waiting =
        new EffectSets<>(
            staging, OutboxStore.HOLDS, Tables.OutboxHolds.CAUSED, partition, Encoder::number);
    counts =
        staging.table(
            OutboxStore.HOLDS,
            Tables.OutboxHolds.CAUSED_COUNTS,
            (Long repair) -> Keys.of(repair),
            new Codec<>(
                (out, all) -> out.map(all, Encoder::text, Encoder::number),
                in -> in.map(Decoder::text, Decoder::number)));
  }

  /** Call it once an entry has its new stage. */
  void filed(Entry entry, Stage before) {
    boolean waits = entry.stage() == Stage.WITHHELD && entry.listings.isEmpty();
    if (entry.causedBy != 0
        && (waits || before == Stage.WITHHELD)
        && waiting.set(entry.causedBy, entry.id, waits) != waits) {
      var requested =
          entry.listings.isEmpty() ? entry.subject() : entry.listings.getFirst().subject();
      Map<String, Long> byKind = countsByKind(entry.causedBy);
      byKind.merge(requested.kind(), waits ? 1L : -1L, Long::sum);
      byKind.values().remove(0L);
      counts.put(entry.causedBy, byKind.isEmpty() ? null : byKind);
    }
  }

  List<EffectId> page(long repair, @Nullable EffectId after, int limit) {
    return waiting.page(repair, after, limit);
  }

  Map<String, Long> countsByKind(long repair) {
    return new TreeMap<>(Objects.requireNonNullElse(counts.get(repair), Map.of()));
  }
}
