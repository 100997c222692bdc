package dev.unpick.core.coordinator;

import dev.unpick.core.control.HistoryLost;
import dev.unpick.core.revocation.PrincipalState;
import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** What a coordinator does once, when it has heard every partition after a loss of its own. */
record AfterRollCall(
    RepairStore repairStore,
    Redos redos,
    ReportValidator reports,
    EarlyBlocks earlyBlocks,
    Orders orders,
    WebhookStore webhooks) {
  private static final Control.Author AUTHOR =
      new Control.Author(
          "$unpick", "The coordinator was resumed. Its question lists what may be lost", "");

  /** Those orders leave no trace, so every resume is told of. */
  private static final String WHOLE =
      "The coordinator has got its orders back from the partitions after its resume of %s. It can"
          + " lack only the last, if no partition was in touch with it when they were given";

  private static final String NOT_WHOLE =
      "The coordinator may have lost what it was told last before its resume of %s: plans,"
          + " webhooks, and audit entries, such as who settled or released an outside effect";

  void run(RollCall.Findings findings, long now) {
    if (!findings.isWhole) {
      allowForLostOrders(findings, now);
    }
    reports.heedLosses(now);
    earlyBlocks.giveAll(order -> orders.take(order, now));
    recordStrayBlocks(now);
    if (findings.followsAResume) {
      Instant time = HistoryLost.time(repairStore.coordinatorState().lineage * 1000);
      tell((findings.isWhole ? WHOLE : NOT_WHOLE).formatted(time), now);
    }
    for (String name : webhooks.forgetLost()) {
      tell("The coordinator has lost the webhook %s. Add it again".formatted(name), now);
    }
  }

  private void allowForLostOrders(RollCall.Findings findings, long now) {
    repairStore.amend().losses++;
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

  /** Adds a note to the latest question about a loss that is open, or to a new one. */
  private void tell(String note, long now) {
    long asker =
        repairStore.questions().openByRepair().keySet().stream()
            .filter(id -> repairStore.questions().isOpen(LossQuestions.of(id)))
            .reduce((_, later) -> later)
            .orElseGet(() -> newRecord(now));
    repairStore.questions().add(LossQuestions.of(asker), null, note, now);
  }

  private long newRecord(long now) {
    Repair record = repairStore.create(Repair.Kind.LOST, List.of(), AUTHOR, now);
    repairStore.discard(record);
    return record.id;
  }
}
