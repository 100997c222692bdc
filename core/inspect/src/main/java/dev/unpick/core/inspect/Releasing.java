package dev.unpick.core.inspect;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.AuditCommand;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.ReleaseOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Carries out a {@link ReleaseOrder}. Repeating one changes nothing. */
final class Releasing {
  private static final int MOST_IDS = 100;

  private Releasing() {}

  static RepairView carryOut(
      Partitions partitions, Control.Author author, long repair, ReleaseOrder order) {
    List<String> ids = order.ids();
    if (order.reason().isBlank()) {
      throw new IllegalArgumentException("A release needs a reason");
    }
    if (ids != null && (ids.isEmpty() || ids.size() > MOST_IDS)) {
      throw new IllegalArgumentException(
          "Give from 1 to " + MOST_IDS + " ids, or leave them out for all");
    }
    RepairView view = partitions.repair(repair);
    if (view.order() == 0 && !Partitions.mayBeLost(view)) {
      return partitions.refuseForGood(
          author, "Repair " + repair + " has published nothing, so nothing of it waits");
    }
    var shares = new TreeMap<Integer, List<EffectId>>();
    if (ids == null) {
      partitions
          .concerned(view, tally -> !tally.outside().isEmpty())
          .forEach(partition -> shares.put(partition, List.of()));
    } else {
      ids.stream()
          .map(EffectId::parse)
          .forEach(
              id ->
                  shares
                      .computeIfAbsent(partitions.holding(id.action()), _ -> new ArrayList<>())
                      .add(id));
    }
    boolean evenMessages = Boolean.TRUE.equals(order.evenMessages());
    String what =
        ids != null ? ": " + String.join(", ", ids) : evenMessages ? ", with all its messages" : "";
    partitions.askAll(
        List.of(
            new Leaders.Ask(
                Catalog.COORDINATOR,
                new AuditCommand.Note(author, "release", "repair " + repair + what))),
        Reply.Audit.class);
    partitions.askEach(
        List.copyOf(shares.keySet()),
        partition ->
            new OutboxCommand.Release(
                author, repair, shares.getOrDefault(partition, List.of()), evenMessages),
        Reply.Accepted.class);
    return view;
  }
}
