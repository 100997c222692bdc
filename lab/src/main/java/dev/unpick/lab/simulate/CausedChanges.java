package dev.unpick.lab.simulate;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Counts from history alone the outside effects that may be charged to a repair: those that it, its
 * follow-ups and its take-back have changed, and those of the results, postings and changed calls
 * that came of that. A repair that shows more has stopped for an approval that it does not need.
 */
public final class CausedChanges {
  private final Set<Long> repairs = new HashSet<>();
  private final Set<String> changedEffects = new HashSet<>();
  private final Set<Position> causedActions = new HashSet<>();
  private final Map<Position, Action> revisedActions = new HashMap<>();
  private final Map<List<String>, Set<EffectId>> changedUnder = new HashMap<>();
  private final List<Set<List<String>>> readdressed = new ArrayList<>();
  private long count;

  private CausedChanges() {}

  /** The stores are those of the partitions, from 1 on. */
  public static long atMost(RepairView repair, List<RepairView> all, List<? extends Store> stores) {
    var caused = new CausedChanges();
    caused.include(repair.id(), all);
    var history = new TreeMap<Position, Map.Entry<Integer, Revised>>();
    for (int partition = 1; partition <= stores.size(); partition++) {
      for (Revised action : Replicas.history(stores.get(partition - 1)).values()) {
        history.put(action.action().position(), Map.entry(partition, action));
      }
    }
    history.forEach((at, entry) -> caused.add(new ActionId(entry.getKey(), at), entry.getValue()));
    return caused.count + caused.splitMoves();
  }

  /**
   * An effect that gets another kind or reference takes two steps. If another effect has changed
   * under the old or the new one, it can take over one step, which then counts by itself.
   */
  private long splitMoves() {
    return readdressed.stream()
        .filter(
            both ->
                both.stream().anyMatch(it -> changedUnder.getOrDefault(it, Set.of()).size() > 1))
        .count();
  }

  private static Set<List<String>> addressesOf(LostRevisions.Change change) {
    return Stream.concat(Stream.ofNullable(change.before()), Stream.ofNullable(change.after()))
        .map(effect -> List.of(effect.kind(), effect.reference()))
        .collect(Collectors.toSet());
  }

  private void include(long id, List<RepairView> all) {
    if (!repairs.add(id)) {
      return;
    }
    for (RepairView repair : all) {
      if (repair.id() == id || repair.followUps().contains(id)) {
        include(repair.id(), all);
        repair.followUps().forEach(it -> include(it, all));
      }
      for (Ruling ruling : repair.rulings()) {
        if (ruling instanceof Ruling.TakeBack back
            && back.stopped()
            && (repair.id() == id || back.repair() == id)) {
          include(repair.id(), all);
          include(back.repair(), all);
        }
      }
    }
  }

  private void add(ActionId id, Revised action) {
    if (isCaused(id, action.action())) {
      causedActions.add(id.position());
      action.action().run().effects().forEach(it -> addChange(new EffectId(id, it.name())));
    }
    if (action.revisions().stream().anyMatch(it -> repairs.contains(it.repair()))) {
      revisedActions.put(id.position(), action.action());
    }
    for (LostRevisions.Change change : LostRevisions.changesOf(id, action)) {
      Set<List<String>> addresses = addressesOf(change);
      addresses.forEach(
          it -> changedUnder.computeIfAbsent(it, _ -> new HashSet<>()).add(change.id()));
      if (repairs.contains(change.repair())) {
        addChange(change.id());
        if (addresses.size() == 2) {
          readdressed.add(addresses);
        }
      }
    }
  }

  private void addChange(EffectId effect) {
    changedEffects.add(effect.token());
    count++;
  }

  private boolean isCaused(ActionId id, Action action) {
    return switch (action.origin()) {
      case Origin.Request request ->
          request.principal().equals(Caller.EFFECTS.principal())
              && changedEffects.contains(EffectId.tokenOf(request.idempotencyKey()));
      case Origin.Result result ->
          changedEffects.contains(
              new EffectId(new ActionId(id.partition(), result.action()), result.effect()).token());
      case Origin.Called call -> {
        Action parent = revisedActions.get(call.parent());
        yield causedActions.contains(call.parent())
            || (parent != null
                && id.position().isLive()
                && parent.run().calls().stream()
                    .noneMatch(
                        it ->
                            it.name().equals(call.name())
                                && it.input().equals(action.run().input())));
      }
    };
  }
}
