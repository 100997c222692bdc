package dev.unpick.core.inspect;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.PatchOrder;
import java.util.List;
import java.util.TreeSet;

/** Ties an order to patch to the release that its service runs, and gives it to the coordinator. */
final class Patching {
  private Patching() {}

  static RepairView carryOut(Partitions partitions, Control.Author author, PatchOrder order) {
    List<Query.ActiveCode> answers =
        partitions.askEach(
            partitions.of(order.service()), _ -> new Query.ShowCode(), Query.ActiveCode.class);
    Releases.Activation active = answers.getFirst().activation();
    if (answers.stream()
        .anyMatch(
            each -> each.pending() || each.activation().fingerprint() != active.fingerprint())) {
      return partitions.refuseForGood(
          author, "New code is still being deployed to " + order.service() + ". Finish that first");
    }
    String name = order.service() + "." + order.handler();
    int version = active.versionOf(order.handler());
    if (version == 0) {
      throw new Refusal(
          Problem.NOT_FOUND,
          "There is no handler %s. The service has %s"
              .formatted(name, new TreeSet<>(active.versions().keySet())));
    }
    if (version != order.to()) {
      return partitions.refuseForGood(
          author,
          "The active version of %s is %d. Deploy version %d first"
              .formatted(name, version, order.to()));
    }
    if (order.from() < 1) {
      throw new IllegalArgumentException("from must be a version, so 1 or more");
    }
    long activated =
        answers.stream().mapToLong(each -> each.activation().clock()).max().orElseThrow();
    var patch =
        new Ruling.Patch(
            order.service(),
            order.handler(),
            order.from(),
            version,
            active.fingerprint(),
            order.range().sinceMicros(),
            order.range().untilMicros(),
            activated);
    return partitions
        .ask(Catalog.COORDINATOR, new Control.Patch(author, patch), Reply.Repairs.class)
        .repairs()
        .getFirst();
  }
}
