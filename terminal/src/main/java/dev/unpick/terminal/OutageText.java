package dev.unpick.terminal;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.RepairSummary;
import java.util.List;
import java.util.stream.Collectors;

/** What a repair has put right while some partitions are silent, and what waits for them. */
final class OutageText {
  private OutageText() {}

  /** Empty if there is no outage. */
  static String of(RepairSummary summary) {
    RepairView.Outage outage = summary.repair().outage();
    if (outage == null) {
      return "";
    }
    String heading =
        "No word from "
            + Words.some(outage.absent())
            + ", so the counts may grow."
            + (outage.sealed()
                ? " Services keep restarting, so writes that read wrong values wait."
                : "");
    List<String> held = outage.heldFields();
    if (held == null) {
      return heading
          + (summary.repair().order() == 0
              ? " You can apply the plan meanwhile."
              : " Nothing is being published meanwhile.");
    }
    var table = new TextTable("Meanwhile", "right already", "waiting", "fields that may wait");
    for (RepairSummary.Impact impact : summary.services()) {
      String prefix = impact.service() + ".";
      String fields =
          held.stream()
              .filter(name -> name.startsWith(prefix))
              .map(name -> name.substring(prefix.length()))
              .collect(Collectors.joining(", "));
      table.add(
          impact.service(),
          impact.published(),
          impact.actions().total() - impact.published(),
          fields);
    }
    return heading + " Outside effects wait.\n" + table;
  }
}
