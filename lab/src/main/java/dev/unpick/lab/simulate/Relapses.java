package dev.unpick.lab.simulate;

import dev.unpick.model.Cells;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An action can relapse only if an earlier repair has given it other values, or other code. */
public final class Relapses {
  private Relapses() {}

  /** The actions that repairs after a given one have held, though nothing had put them right. */
  public static List<Revised> impossibleIn(Store store, long afterRepair) {
    var found = new ArrayList<Revised>();
    new Archive(store)
        .forEachRevised(
            action -> {
              if (isHeldForNothing(action, afterRepair)) {
                found.add(action);
              }
            });
    return found;
  }

  private static boolean isHeldForNothing(Revised action, long afterRepair) {
    List<Revision> earlier =
        action.revisions().stream()
            .takeWhile(it -> !it.relapses() || it.repair() <= afterRepair)
            .toList();
    return earlier.size() < action.revisions().size()
        && !isPossible(action, null)
        && earlier.stream().noneMatch(it -> isPossible(action, it));
  }

  static boolean isPossible(Revised action, @Nullable Revision before) {
    Run first = action.action().run();
    if (!first.isDone() || action.action().hasMoved()) {
      return true;
    }
    return before != null
        && (!before.isExecuted()
            || !before.run().isDone()
            || !action.verdicts().entries().isEmpty()
            || !valuesOf(before.run()).equals(valuesOf(first))
            || !outputsOf(before.run()).equals(outputsOf(first)));
  }

  static Map<Object, Object> valuesOf(Run run) {
    var values = new HashMap<Object, Object>(Map.of("input", run.input()));
    Reads reads = run.reads().uncited();
    reads.rows().forEach(it -> put(values, it.row(), it.mask(), it.values()));
    reads
        .remotes()
        .forEach(it -> put(values, List.of(it.partition(), it.row()), it.mask(), it.values()));
    reads.guards().forEach(it -> values.put(List.of(it.row(), it.cell(), it.floor()), it.held()));
    reads.scans().forEach(it -> values.put(List.of(it.table(), it.from(), it.to()), it.keys()));
    return values;
  }

  private static void put(Map<Object, Object> values, Object row, long mask, Cells cells) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      values.put(List.of(row, Cells.first(rest)), cells.get(Cells.first(rest)));
    }
  }

  static List<Object> outputsOf(Run run) {
    return List.of(
        run.status(),
        run.answer(),
        run.effects(),
        run.serials(),
        run.calls().stream().map(Call::unplaced).toList(),
        run.writes().stream().map(Write::effect).collect(Collectors.toSet()));
  }
}
