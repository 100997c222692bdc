package dev.unpick.lab.bench;

import dev.unpick.core.coordinator.CoordinatorArchive;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Ruling.Verdict;
import dev.unpick.model.store.Store;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The API shows orders without what their authors saw of a fact. The oracle would take them for an
 * earlier release's, and be wrong where another repair changed the fact before the order's turn.
 */
final class FactSnapshots {
  private FactSnapshots() {}

  /** The same repairs, with the snapshots that a stopped cluster's coordinator has stored. */
  static List<RepairView> addTo(List<RepairView> repairs, Testbed bed) {
    if (repairs.stream()
        .flatMap(it -> it.rulings().stream())
        .noneMatch(Verdict.class::isInstance)) {
      return repairs;
    }
    try (var coordinator = Stores.openCoordinator(bed)) {
      return addTo(repairs, coordinator);
    }
  }

  static List<RepairView> addTo(List<RepairView> repairs, Store coordinator) {
    var archive = new CoordinatorArchive(coordinator);
    return repairs.stream().map(repair -> addTo(repair, archive)).toList();
  }

  private static RepairView addTo(RepairView repair, CoordinatorArchive archive) {
    var stored = new HashMap<ActionId, Queue<Verdict>>();
    for (var order : archive.verdicts(repair.id()).toList()) {
      stored
          .computeIfAbsent(order.verdict().action(), _ -> new ArrayDeque<>())
          .add(order.verdict());
    }
    return repair.withRulings(
        repair.rulings().stream().map(shown -> addTo(shown, stored)).toList());
  }

  private static Ruling addTo(Ruling shown, Map<ActionId, Queue<Verdict>> stored) {
    if (!(shown instanceof Verdict verdict)) {
      return shown;
    }
    Verdict whole = stored.getOrDefault(verdict.action(), new ArrayDeque<>()).poll();
    return whole == null ? shown : verdict.having(whole.saw());
  }
}
