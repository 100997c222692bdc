package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import java.util.List;

/** Lets a check of every commit cost what the commit does, and not what the outbox holds. */
final class ChangedEffects {
  private ChangedEffects() {}

  /** Those whose entries a batch has put or deleted. */
  static List<EffectId> in(int partition, Batch batch) {
    return batch.puts().stream()
        .filter(put -> put.space() == Spaces.OUTBOX)
        .map(put -> idOf(partition, new Decoder(put.key())))
        .toList();
  }

  private static EffectId idOf(int partition, Decoder key) {
    var position = new Position(key.fixed(), key.count(), key.text());
    return new EffectId(new ActionId(partition, position), key.text());
  }
}
