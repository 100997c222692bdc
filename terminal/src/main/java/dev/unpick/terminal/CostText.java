package dev.unpick.terminal;

import dev.unpick.model.view.RepairCost;
import java.util.ArrayList;
import java.util.stream.Stream;

/** The money of a plan or a repair, as tables. */
public final class CostText {
  private CostText() {}

  /** Empty if no money is involved. */
  public static String money(RepairCost cost) {
    var kinds =
        new TextTable(
            "Money",
            "",
            "net",
            "gross",
            "net still to go",
            "net left undone",
            "hangs on decisions");
    for (RepairCost.OfKind kind : cost.kinds()) {
      kinds.add(
          kind.service() + "." + kind.kind(),
          kind.currency(),
          kind.changed().net(),
          kind.changed().gross(),
          kind.unfinished().net(),
          kind.left().net(),
          kind.undecided().gross());
    }
    var largest = new TextTable("Largest", "", "", "before", "after", "change", "");
    for (RepairCost.Item item : cost.largest()) {
      largest.add(
          item.service() + "." + item.kind(),
          Words.shorten(item.reference()),
          item.currency(),
          item.before(),
          item.after(),
          item.change(),
          item.id());
    }
    var parts = new ArrayList<String>();
    Stream.of(kinds, largest)
        .filter(table -> !table.isEmpty())
        .forEach(table -> parts.add(table.toString()));
    cost.notes().forEach(note -> parts.add("  " + note));
    return String.join("\n\n", parts);
  }

  public static String whole(RepairCost cost) {
    var counters = new TextTable("Counters", "net", "gross");
    cost.counters().forEach((field, sum) -> counters.add(field, sum.net(), sum.gross()));
    String money = money(cost);
    return (money.isEmpty() ? "  It changes no outside effect that declares its worth." : money)
        + (counters.isEmpty() ? "" : "\n\n" + counters);
  }
}
