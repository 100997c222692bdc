package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Promise 4, outside. After every commit, no listed effect has fallen in rank or been dropped. */
final class StatusesOnlyMoveForward implements Checker {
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
    if (repairs.all().isEmpty()
        || batch.puts().stream().noneMatch(put -> put.space() == Spaces.OUTBOX)) {
      return;
    }
    Outbox outbox = Outbox.reading(cluster.group(partition).store(), cluster.catalog(), partition);
    var now = new HashMap<List<Object>, EffectView>();
    for (RepairView repair : repairs.views()) {
      // An effect that a repair changes again after a loss is listed again, behind the first.
      var rows = new HashMap<EffectId, Integer>();
      for (EffectView view : outbox.views().listed(repair.id(), null, Integer.MAX_VALUE)) {
        now.put(List.of(repair.id(), view.id(), rows.merge(view.id(), 1, Integer::sum)), view);
      }
    }
    Objects.requireNonNullElse(listed.put(partition, now), Map.<List<Object>, EffectView>of())
        .forEach((key, before) -> check(before, now.get(key)));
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
