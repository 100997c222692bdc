package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.replication.ReplicatedLog.Proposal;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** Bounds the undecided proposals, because an overloaded JRaft drops one and commits the next. */
final class ProposalWindow {
  private final Semaphore room = new Semaphore(ReplicatedLog.MAX_PROPOSALS);

  void propose(Node node, long term, byte[] entry, Proposal proposal) {
    if (entry.length > ReplicatedLog.MAX_ENTRY_BYTES) {
      proposal.failed("An entry of " + entry.length + " bytes is over the limit");
    } else if (!room.tryAcquire()) {
      proposal.failed("Too many proposals are undecided");
    } else {
      var slot = new Slot(proposal);
      try {
        node.apply(new Task(ByteBuffer.wrap(entry), slot, term));
      } catch (IllegalStateException _) {
        slot.run(new Status(-1, "The replica is stopping"));
      }
    }
  }

  final class Slot implements Closure {
    private final Proposal proposal;
    private final AtomicBoolean decided = new AtomicBoolean();

    private Slot(Proposal proposal) {
      this.proposal = proposal;
    }

    /** Returns false if the proposer was already told that it failed. */
    boolean commit(long index) {
      boolean first = decide();
      if (first) {
        proposal.committed(index);
      }
      return first;
    }

    /** JRaft runs this only for a failure. */
    @Override
    public void run(Status status) {
      if (decide()) {
        proposal.failed(String.valueOf(status.getErrorMsg()));
      }
    }

    private boolean decide() {
      boolean first = decided.compareAndSet(false, true);
      if (first) {
        room.release();
      }
      return first;
    }
  }
}
