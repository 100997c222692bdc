package dev.unpick.replication.raft;

import dev.unpick.replication.ReplicatedLog;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Bounds the undecided proposals, and tells each proposer once how it ended. Thread-safe. */
final class Proposals {
  private final Semaphore room = new Semaphore(ReplicatedLog.MAX_PROPOSALS);
  private final Queue<Slot> undecided = new ConcurrentLinkedQueue<>();

  /** Null if the proposal was refused, and has been told so. */
  @Nullable Slot admit(int bytes, ReplicatedLog.Proposal proposal) {
    if (bytes > ReplicatedLog.MAX_ENTRY_BYTES) {
      proposal.failed("An entry of " + bytes + " bytes is over the limit");
      return null;
    }
    if (!room.tryAcquire()) {
      proposal.failed("Too many proposals are undecided");
      return null;
    }
    var slot = new Slot(proposal);
    undecided.add(slot);
    return slot;
  }

  void failAll(String reason) {
    undecided.forEach(slot -> slot.fail(reason));
  }

  /** It stays in the log with its entry, so it lets go of the proposal once that is decided. */
  final class Slot {
    private final AtomicReference<ReplicatedLog.@Nullable Proposal> waiting;

    private Slot(ReplicatedLog.Proposal proposal) {
      waiting = new AtomicReference<>(proposal);
    }

    /** Returns false if the proposer was already told that it failed. */
    boolean commit(long index) {
      ReplicatedLog.Proposal proposal = decide();
      if (proposal != null) {
        proposal.committed(index);
      }
      return proposal != null;
    }

    void fail(String reason) {
      ReplicatedLog.Proposal proposal = decide();
      if (proposal != null) {
        proposal.failed(reason);
      }
    }

    boolean isUndecided() {
      return waiting.get() != null;
    }

    private ReplicatedLog.@Nullable Proposal decide() {
      ReplicatedLog.Proposal proposal = waiting.getAndSet(null);
      if (proposal != null) {
        undecided.remove(this);
        room.release();
      }
      return proposal;
    }
  }
}
