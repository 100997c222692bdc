package dev.unpick.core.coordinator;

import dev.unpick.core.loss.LastRestore;
import dev.unpick.core.loss.LaterOrders;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.RestoreStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * Acts on what a restore knows of later orders, before the coordinator answers anybody. One
 * repair's record stands for them all: it blocks whom they had blocked, and its question lists the
 * rest.
 */
final class RestoredOrders {
  private static final Control.Author AUTHOR =
      new Control.Author(
          "$unpick",
          "A restore has lost the orders after its time. Whom they had blocked stays blocked. See"
              + " `unpick restore status`",
          "");

  private RestoredOrders() {}

  /**
   * Plans that only partitions had, since the coordinator's backup ended sooner. Their ranges are
   * lost.
   */
  static List<RestoreStatus.LaterRevocation> unrecorded(RepairStore repairStore) {
    var found = new ArrayList<RestoreStatus.LaterRevocation>();
    for (String name : repairStore.revocations().blocked()) {
      PrincipalState state = repairStore.stateOf(name);
      Repair plan = repairStore.find(state.blockedBy());
      if (plan != null
          && plan.kind == Repair.Kind.LOST
          && plan.phase() == Phase.DISCARDED
          && state.blockedMicros() < plan.createdMicros
          && !plan.blockedSince.containsKey(name)) {
        found.add(
            new RestoreStatus.LaterRevocation(name, false, state.blockedMicros(), null, null, 0));
      }
    }
    return found;
  }

  static void takeOver(LastRestore restore, RepairStore repairStore, long now) {
    LaterOrders lost = restore.takeLaterOrders();
    if (lost.isEmpty() && !repairStore.moves().hasRestored()) {
      return;
    }
    Repair record = repairStore.create(Repair.Kind.LOST, List.of(), AUTHOR, now);
    // No partition serves before it has these blocks, so nothing can slip in.
    repairStore.place(record, Ruling.Moment.UNKNOWN, repairStore.firstBlocks(lost.blocked()));
    long since = Math.max(now, restore.lineage() * 1000);
    var blocked = new ArrayList<PrincipalState>();
    for (String name : lost.blocked()) {
      blocked.add(repairStore.stateOf(name).block(record.id, since));
    }
    repairStore.revocations().append(blocked);
    repairStore.discard(record);
    repairStore.moves().listRestored(record.id);
    lost.others()
        .forEach(it -> repairStore.questions().add(LossQuestions.of(record.id), null, it, now));
  }
}
