package dev.unpick.lab.faults;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Sum;
import dev.unpick.model.view.Inspector;
import java.util.List;
import java.util.Map;

/**
 * What limits go by is counted while drafting, through every fault. It must be what was published.
 */
final class Costs {
  private Costs() {}

  static void judge(Inspector inspector, List<RepairView> repairs, Logbook logbook) {
    for (RepairView repair : repairs) {
      if (repair.state() == RepairView.State.DONE) {
        Map<String, Sum> published =
            Sum.byName(
                inspector.cost(repair.id()).kinds().stream()
                    .map(kind -> Map.of(kind.currency(), kind.changed())));
        if (!published.equals(repair.money())) {
          logbook.violation(
              Violation.WRONG_RECORDS,
              "Repair %d counted %s, and published %s"
                  .formatted(repair.id(), repair.money(), published));
        }
      }
    }
  }
}
