package dev.unpick.lab.standin;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The outside effects that stood between one repair and the next, for a run that has many. */
public final class OutsideHistory {
  private OutsideHistory() {}

  /**
   * The effects of the revised actions as they stood after each repair, oldest first. A running
   * cluster cannot be replayed, so this is the engine's own record. It only explains the
   * corrections that were sent on the way: what the providers hold in the end is held against the
   * oracle.
   */
  public static List<Map<EffectId, Run.Effect>> stages(
      List<Store> stores, List<RepairView> repairs) {
    var changes = new HashMap<Long, Map<ActionId, Run>>();
    for (int partition = 1; partition <= stores.size(); partition++) {
      int number = partition;
      new Archive(stores.get(partition - 1))
          .forEachRevised(revised -> note(number, revised, changes));
    }
    var stages = new ArrayList<Map<EffectId, Run.Effect>>();
    var runs = new HashMap<ActionId, Run>();
    for (RepairView repair :
        repairs.stream().sorted(Comparator.comparingLong(RepairView::order)).toList()) {
      if (changes.containsKey(repair.id())) {
        runs.putAll(changes.get(repair.id()));
        var stage = new HashMap<EffectId, Run.Effect>();
        runs.forEach(
            (id, run) ->
                run.effects().forEach(one -> stage.put(new EffectId(id, one.name()), one)));
        stages.add(stage);
      }
    }
    return stages;
  }

  private static void note(int partition, Revised revised, Map<Long, Map<ActionId, Run>> changes) {
    if (revised.action().run().effects().isEmpty()
        && revised.revisions().stream().allMatch(one -> one.run().effects().isEmpty())) {
      return;
    }
    var id = new ActionId(partition, revised.action().position());
    for (Revision revision : revised.revisions()) {
      changes.computeIfAbsent(revision.repair(), _ -> new HashMap<>()).put(id, revision.run());
    }
  }
}
