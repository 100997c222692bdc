package dev.unpick.core.coordinator;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** What a coordinator does once, when it has heard every partition after a loss of its own. */
record AfterRollCall(
    RepairStore repairStore,
    Redos redos,
    ReportValidator reports,
    EarlyBlocks earlyBlocks,
    Orders orders) {
  private static final Control.Author AUTHOR =
      new Control.Author(
          "$unpick",
          "The coordinator was resumed, and may have lost its latest orders. Whom they had blocked"
              + " stays blocked. Give them again",
          "");

  void run(RollCall.Findings findings, long now) {
    if (findings.redoFrom != null) {
      Repair redo =
          redos.begin(findings.redoFrom, findings.principals, findings.unrecorded, Map.of(), now);
      endApproval(redo);
      endApproval(repairStore.payerOf(redo));
    }
    for (Repair repair : repairStore.active(it -> it.kind == Repair.Kind.ORDERED)) {
      if (repair.phase().isApproved()) {
        endApproval(repair);
      }
      if (repair.mayHavePublishedAnywhere()
          && !Collections.disjoint(
              repair.principalsOf(Ruling.Reinstate.class), findings.principals)) {
        repairStore.reinstated().loseTrackOf(repair, now);
      }
    }
    reports.heedLosses(now);
    earlyBlocks.giveAll(order -> orders.take(order, now));
    recordStrayBlocks(now);
    if (findings.followsAResume) {
      tellOfTheResume(now);
    }
  }

  /** No partition keeps limits, so the lost history may have had a lower one, or have used it. */
  private void endApproval(Repair repair) {
    repair.approved.allowNoMore();
    repairStore.save(repair);
  }

  /** A second loss can take an early order, and leave its block in the partitions. */
  private void recordStrayBlocks(long now) {
    List<PrincipalState> stray =
        repairStore.revocations().blocked().stream()
            .map(repairStore::stateOf)
            .filter(PrincipalState::isBlockedEarly)
            .toList();
    if (stray.isEmpty()) {
      return;
    }
    long record = newRecord(now);
    repairStore.revocations().append(stray.stream().map(it -> it.block(record, now)).toList());
    for (PrincipalState state : stray) {
      String note = state.principal() + " stays blocked. The order to revoke it is lost";
      repairStore.questions().add(LossQuestions.of(record), null, note, now);
    }
  }

  /** Some orders leave no trace that a partition could report, so every resume is told of. */
  private void tellOfTheResume(long now) {
    long asker =
        repairStore.questions().openByRepair().keySet().stream()
            .filter(id -> repairStore.questions().isOpen(LossQuestions.of(id)))
            .reduce((_, later) -> later)
            .orElseGet(() -> newRecord(now));
    String note =
        ("The coordinator may have lost what it was told last before its resume of %s: plans,"
                + " webhooks, and audit entries, such as who settled or released an outside effect")
            .formatted(HistoryLost.time(repairStore.coordinatorState().lineage * 1000));
    repairStore.questions().add(LossQuestions.of(asker), null, note, now);
  }

  private long newRecord(long now) {
    Repair record = repairStore.create(Repair.Kind.LOST, List.of(), AUTHOR, now);
    repairStore.discard(record);
    return record.id;
  }
}
