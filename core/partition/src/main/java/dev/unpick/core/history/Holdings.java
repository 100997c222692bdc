package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.codec.RunCodec;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What receivers held of one action's effects until a repair published it. Its money counts from
 * there. They are stored only where that gives another sum than history does, and stay with the
 * repair's revisions.
 *
 * @param byName empty where the receiver held nothing
 */
public record Holdings(Map<String, Optional<Run.Effect>> byName) {
  private static final Holdings AS_RECORDED = new Holdings(Map.of());

  private static final Codec<Holdings> CODEC =
      new Codec<>(
          (out, it) ->
              out.map(
                  it.byName,
                  (o, name) -> o.text(name),
                  (o, held) -> o.optional(held.orElse(null), RunCodec.EFFECT.writer())),
          in ->
              new Holdings(
                  in.map(
                      i -> i.text(),
                      i -> Optional.ofNullable(i.optional(RunCodec.EFFECT.reader())))));

  public static StateTable<Position, Holdings> ofOpenEpoch(Staging staging, long epoch) {
    return staging.table(Spaces.ofRevisions(epoch), Tables.Revisions.HOLDINGS, Keys::of, CODEC);
  }

  /** From the latest of some closed epochs that has any. */
  public static Holdings ofClosedEpochs(Store store, List<Long> epochs, Position action) {
    byte[] key = Staging.tagged(Tables.Revisions.HOLDINGS, Keys.of(action));
    for (long epoch : epochs.reversed()) {
      byte[] stored = store.get(Spaces.ofRevisions(epoch), key);
      if (stored != null) {
        return CODEC.decode(stored);
      }
    }
    return AS_RECORDED;
  }

  public Run.@Nullable Effect of(String name, Run.@Nullable Effect recorded) {
    return byName.getOrDefault(name, Optional.ofNullable(recorded)).orElse(null);
  }
}
