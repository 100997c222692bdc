package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.RepairView;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Batch;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Shows the checker a right cluster's events in a wrong order. */
final class RevokedAgentsAreBlockedTest {
  private final Table table = Table.of("shop", "row");
  private final TestCluster unpick = TestCluster.of(Service.named("shop").tables(table).build());
  private final Replicas replicas = new Replicas(unpick.cluster().catalog());
  private final Checker checker =
      new RevokedAgentsAreBlocked(unpick.cluster(), new Repairs(unpick.cluster()), replicas);

  private Batch write() {
    long clock = unpick.as("bot").insert(table, "a", Map.of()).action().position().clock();
    var archive = new Archive(unpick.cluster().partitionOf("shop", "a").store());
    Action action = archive.actions(clock - 1, 1).getFirst();
    var record = new Batch.Append(clock, HistoryCodec.ACTION.encode(action), new long[0]);
    return new Batch(1, 0, List.of(), List.of(), List.of(record), 0);
  }

  @Test
  void newWorkMayNotFallInsideARevocationThatHasEnded() {
    Batch early = write();
    checker.repairDone(unpick.revoke("bot"));
    checker.repairDone(unpick.unblock("bot"));

    assertThatCode(() -> checker.committed(1, write())).doesNotThrowAnyException();
    assertThatThrownBy(() -> checker.committed(1, early)).hasMessageContaining("has ended");
  }

  @Test
  void aResumeMayCommitItsSurvivorsWork_butTheNextLeaderIsJudgedFromItsFirstBatch() {
    Batch early = write();
    checker.repairDone(unpick.revoke("bot"));
    checker.repairDone(unpick.unblock("bot"));
    unpick.cluster().group(1).stop(0);
    checker.wentBack(1, 0);
    assertThatCode(() -> checker.committed(1, early)).doesNotThrowAnyException();

    unpick.cluster().group(1).start();

    assertThatThrownBy(() -> checker.committed(1, early)).hasMessageContaining("has ended");
  }

  @Test
  void aDiscardedPlanLeavesNoRevocationToFallInside() {
    Batch early = write();
    unpick.discard(unpick.plan("bot"));
    checker.repairDone(unpick.unblock("bot"));

    assertThatCode(() -> checker.committed(1, early)).doesNotThrowAnyException();
  }

  @Test
  void aRevocationMayNotComeIntoForceAfterTheOrderThatEndsIt() {
    RepairView revocation = unpick.revoke("bot");
    checker.repairDone(unpick.unblock("bot"));

    assertThatThrownBy(() -> checker.repairDone(revocation)).hasMessageContaining("outlives");
  }

  @Test
  void anUnblockingMayNotEndARevocationBeforeWorkThatItCancelled() {
    RepairView revocation = unpick.revoke("bot");
    RepairView unblocking = unpick.unblock("bot");
    checker.repairDone(revocation);
    replicas.committed(1, write());

    assertThatThrownBy(() -> checker.repairDone(unblocking)).hasMessageContaining("brings back");
  }

  @Test
  void norAfterAReinstatement() {
    RepairView revocation = unpick.revoke("bot");
    checker.repairDone(unpick.reinstate("bot"));

    assertThatThrownBy(() -> checker.repairDone(revocation)).hasMessageContaining("outlives");
  }
}
