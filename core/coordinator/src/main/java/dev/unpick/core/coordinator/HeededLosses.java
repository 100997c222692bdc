package dev.unpick.core.coordinator;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.Objects;

/** The last loss of each partition that the coordinator has acted on. */
final class HeededLosses {
  /** A partition's last loss, and the repair that asks about it. Format 3 has none. */
  record Heeded(long foundAt, long redo) {
    private static final Heeded NONE = new Heeded(0, 0);
    private static final Codec<Heeded> CODEC =
        new Codec<>(
            (out, it) -> out.number(it.foundAt).number(it.redo),
            in -> new Heeded(in.number(), in.hasMore() ? in.number() : 0));
  }

  private final StateTable<Integer, Heeded> heeded;

  HeededLosses(Staging staging) {
    heeded =
        staging.table(
            Spaces.CONTROL,
            Tables.Control.HEEDED_REPORTS,
            id -> Keys.of(id.longValue()),
            Heeded.CODEC);
  }

  Heeded of(int partition) {
    return Objects.requireNonNullElse(heeded.get(partition), Heeded.NONE);
  }

  void put(int partition, Heeded loss) {
    heeded.put(partition, loss);
  }
}
