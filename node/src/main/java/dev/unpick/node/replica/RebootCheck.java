package dev.unpick.node.replica;

import dev.unpick.core.state.Staging;
import dev.unpick.model.store.CommitTime;
import dev.unpick.model.store.Store;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * After most of a group's machines have rebooted, their disks may be snapshots. Only the backup can
 * show that, so the first leader waits for its answer, as it has for every other replica's.
 */
final class RebootCheck {
  static final String WAITING =
      "Its machines have rebooted, and it waits for the backup to show that their disks are not old"
          + " snapshots. If the backup is gone, run `unpick replica skip-backup`";

  private final RunningReplica replica;
  private final Witnesses witnesses;

  /** The reboot that an operator has vouched for. */
  private volatile long skippedTerm;

  /** The reboot about which this replica awaits an answer. */
  private volatile long askedTerm;

  private @Nullable CompletableFuture<Map<Integer, CommitTime>> answer;

  RebootCheck(RunningReplica replica, Witnesses witnesses) {
    this.replica = replica;
    this.witnesses = witnesses;
  }

  /** Whether no leader has saved a batch since a term, if that is not 0. */
  static boolean isUnchangedSince(Store store, long term) {
    return term > 0 && Staging.termOf(store.lastBatch()) <= term;
  }

  private boolean hasRebooted() {
    return isUnchangedSince(replica.store(), rebootTerm());
  }

  /** Any thread may ask. */
  boolean isWaiting() {
    return askedTerm != skippedTerm && askedTerm == rebootTerm() && hasRebooted();
  }

  /** Any thread may call it. */
  void skip() {
    skippedTerm = rebootTerm();
  }

  /** A new term asks anew. */
  void forget() {
    answer = null;
  }

  /** The backup's last commit of this group, in microseconds, or 0 if that does not matter. */
  CompletableFuture<Long> lastUploaded() {
    if (!hasRebooted() || skippedTerm == rebootTerm() || replica.store().lastBatch() == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    if (answer == null) {
      askedTerm = rebootTerm();
      answer = witnesses.backedUp().get();
    }
    CommitTime stored = CommitTime.of(replica.store());
    return answer
        .thenApply(commits -> commits.getOrDefault(replica.group(), stored))
        .thenApply(uploaded -> uploaded.origin() == stored.origin() ? uploaded.micros() : 0);
  }

  private long rebootTerm() {
    return replica.log().doubts().rebooted();
  }
}
