package dev.unpick.lab.simulate;

import dev.unpick.core.outbox.EffectView;
import dev.unpick.core.outbox.EffectViews;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Batch;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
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

  /** By partition. An effect that a repair changes again after a loss has a further line. */
  private final Map<Integer, Map<Listed, List<EffectView>>> listed = new HashMap<>();

  private record Listed(long repair, EffectId effect) {}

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
    Map<Listed, List<EffectView>> known = listed.computeIfAbsent(partition, _ -> new HashMap<>());
    if (credit.merge(partition, READS_PER_COMMIT, Integer::sum) >= known.size()
        || !followLastLines(known, changed, views)) {
      credit.put(partition, 0);
      listed.put(partition, checkAll(known, views));
    }
  }

  /**
   * False if one has done anything but rise. Only the whole listing tells a fall from a new line.
   */
  private boolean followLastLines(
      Map<Listed, List<EffectView>> known, List<EffectId> changed, EffectViews views) {
    for (RepairView repair : repairs.views()) {
      for (EffectId id : changed) {
        var key = new Listed(repair.id(), id);
        EffectView after = views.find(repair.id(), id);
        List<EffectView> lines = known.get(key);
        if (lines != null && after != null && follows(lines.getLast(), after)) {
          lines.set(lines.size() - 1, after);
        } else if (lines != null) {
          return false;
        } else if (after != null) {
          known.put(key, new ArrayList<>(List.of(after)));
        }
      }
    }
    return true;
  }

  private Map<Listed, List<EffectView>> checkAll(
      Map<Listed, List<EffectView>> known, EffectViews views) {
    var now = new HashMap<Listed, List<EffectView>>();
    for (RepairView repair : repairs.views()) {
      for (EffectView view : views.listed(repair.id(), null, Integer.MAX_VALUE)) {
        now.computeIfAbsent(new Listed(repair.id(), view.id()), _ -> new ArrayList<>()).add(view);
      }
    }
    known.forEach(
        (key, before) -> {
          List<EffectView> after = now.getOrDefault(key, List.of());
          for (int line = 0; line < before.size(); line++) {
            check(before.get(line), line < after.size() ? after.get(line) : null);
          }
        });
    return now;
  }

  private static boolean follows(EffectView before, EffectView after) {
    return after.status() == before.status() || after.status().rank() > before.status().rank();
  }

  private void check(EffectView before, @Nullable EffectView after) {
    long age = cluster.timeline().now() - before.id().action().position().clock();
    boolean isFinal = before.status().rank() > Status.AWAITING_DECISION.rank();
    require(
        after == null
            ? isFinal && age > TimeUnit.MICROSECONDS.convert(cluster.settings().retention())
            : follows(before, after),
        () -> before + " became " + after);
  }
}
