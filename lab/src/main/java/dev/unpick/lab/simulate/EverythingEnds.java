package dev.unpick.lab.simulate;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Reply;
import dev.unpick.testkit.MemoryCluster;

/** Once faults have healed, every repair ends and every client is answered. */
final class EverythingEnds {
  private EverythingEnds() {}

  static void require(boolean ended, MemoryCluster cluster, Repairs repairs, Clients clients) {
    if (!ended) {
      var detail = new StringBuilder(clients.waiting() + " clients are waiting");
      for (Repairs.Life repair : repairs.all()) {
        if (repair.isOpen()) {
          Reply shown = cluster.call(cluster.coordinator(), new Control.Show(repair.view.id()));
          detail.append("\n  open: ").append(shown);
        }
      }
      throw new Violation(EverythingEnds.class, detail.toString());
    }
  }
}
