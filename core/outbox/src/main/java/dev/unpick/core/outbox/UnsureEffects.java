package dev.unpick.core.outbox;

import dev.unpick.model.Quota;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.RestoreStatus;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Lists the outside effects that were open when their partition went back in time. */
record UnsureEffects(String cluster, OutboxStore store, Lanes lanes, Kinds kinds) {
  Page<RestoreStatus.OpenEffect> page(@Nullable EffectId after, int limit) {
    var found = new ArrayList<RestoreStatus.OpenEffect>();
    var quota = Quota.page(limit);
    for (EffectId id : store.queues.open(lanes.count(), after, limit)) {
      Entry entry = store.get(id);
      Run.Effect effect = entry.doubts.isUnsure() && hasWork(entry) ? entry.subject() : null;
      if (effect != null && !isPosting(effect)) {
        Run.Effect shown = store.isErased(entry) ? ErasedEntries.blank(effect) : effect;
        Operation step = entry.operation;
        String key = step == null ? null : entry.key(cluster, step.number);
        found.add(
            new RestoreStatus.OpenEffect(
                id, effect.kind(), shown.reference(), shown.payload(), key));
      }
      quota.spend(entry.chars());
      if (quota.isSpent()) {
        return new Page<>(found, id.toString());
      }
    }
    return new Page<>(found, null);
  }

  private static boolean hasWork(Entry entry) {
    return entry.operation != null
        || entry.held != null
        || entry.wanted != null
        || !entry.listings.isEmpty();
  }

  private boolean isPosting(Run.Effect effect) {
    EffectKind<?> kind = kinds.latest(effect.kind());
    return kind != null && kind.route() instanceof EffectKind.Inside;
  }
}
