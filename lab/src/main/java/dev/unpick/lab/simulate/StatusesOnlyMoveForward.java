package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.EffectViews;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Batch;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Promise 4, outside. After every commit, no listed effect has fallen in rank or been dropped. */
final class StatusesOnlyMoveForward implements Checker {
  /** Longer listings are read whole only now and then. What a commit changes always is. */
  private static final int READS_PER_COMMIT = 128;

  private final Map<Integer, Integer> credit = new HashMap<>();
  private final MemoryCluster cluster;
  private final Repairs repairs;

  /** By partition, then by repair and effect. */
  private final Map<Integer, Map<List<Object>, EffectView>> listed = new HashMap<>();

  StatusesOnlyMoveForward(MemoryCluster cluster, Repairs repairs) {
    this.cluster = cluster;
    this.repairs = repairs;
  }

  @Override
  public void committed(int partition, Batch batch) {
    List<EffectId> changed = ChangedEffects.in(partition, batch);
    if (repairs.all().isEmpty() || changed.isEmpty()) {
      return;
    }
    EffectViews views =
        Outbox.reading(cluster.group(partition).store(), cluster.catalog(), partition).views();
    Map<List<Object>, EffectView> known = listed.computeIfAbsent(partition, _ -> new HashMap<>());
    if (credit.merge(partition, READS_PER_COMMIT, Integer::sum) >= known.size()) {
      credit.put(partition, 0);
      var now = new HashMap<List<Object>, EffectView>();
      for (RepairView repair : repairs.views()) {
        views
            .listed(repair.id(), null, Integer.MAX_VALUE)
            .forEach(view -> now.put(List.of(repair.id(), view.id()), view));
      }
      listed.put(partition, now);
      known.forEach((key, before) -> check(before, now.get(key)));
      return;
    }
    for (RepairView repair : repairs.views()) {
      for (EffectId id : changed) {
        List<Object> key = List.of(repair.id(), id);
        EffectView after = views.find(repair.id(), id);
        EffectView before = after == null ? known.remove(key) : known.put(key, after);
        if (before != null) {
          check(before, after);
        }
      }
    }
  }

  private void check(EffectView before, @Nullable EffectView after) {
    long age = cluster.timeline().now() - before.id().action().position().clock();
    boolean isFinal = before.status().rank() > Status.AWAITING_DECISION.rank();
    require(
        after == null
            ? isFinal && age > TimeUnit.MICROSECONDS.convert(cluster.settings().retention())
            : after.status() == before.status() || after.status().rank() > before.status().rank(),
        () -> before + " became " + after);
  }
}
