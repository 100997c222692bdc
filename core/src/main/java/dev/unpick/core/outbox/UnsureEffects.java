package dev.unpick.core.outbox;

import dev.unpick.model.Quota;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Lists the outside effects that were open when their partition went back in time. */
record UnsureEffects(String cluster, OutboxStore book, Lanes lanes, Kinds kinds) {
  Page<RestoreStatus.OpenEffect> page(@Nullable EffectId after, int limit) {
    var found = new ArrayList<RestoreStatus.OpenEffect>();
    var quota = Quota.page(limit);
    for (EffectId id : book.open(lanes.count(), after, limit)) {
      Entry entry = book.get(id);
      Kinds.Declared declared = kinds.of(entry);
      if (entry.isUnsure() && (declared == null || !declared.isInside())) {
        Run.Effect effect = entry.subject();
        Operation step = entry.operation;
        String key = step == null ? null : PresumedKeys.plain(entry.key(cluster, step.number));
        found.add(
            new RestoreStatus.OpenEffect(
                id, effect.kind(), effect.reference(), effect.payload(), key));
      }
      quota.spend(entry.chars());
      if (quota.isSpent()) {
        return new Page<>(found, id.toString());
      }
    }
    return new Page<>(found, null);
  }
}
