package dev.unpick.replication.raft;

import dev.unpick.replication.Position;
import dev.unpick.replication.Resumption;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out an operator's {@link Resumption} on one replica. Only under the group's lock. */
record Resuming(
    String group,
    String self,
    GroupLock lock,
    DiskGate gate,
    DiskProver prover,
    Consensus consensus,
    Elections elections,
    Membership membership,
    Snapshotter snapshotter,
    WriteQueue writes) {
  private static final Logger LOG = LoggerFactory.getLogger(Resuming.class);

  private static final int PATIENCE_TICKS = 50;

  void take(Resumption order, CompletableFuture<Boolean> saved) {
    take(order, saved, PATIENCE_TICKS);
  }

  /**
   * A survivor that knows a later {@link MarkSerials mark} of this replica makes it forget its
   * floor, and so the order. So each is heard first.
   */
  private void take(Resumption order, CompletableFuture<Boolean> saved, int ticksLeft) {
    if (hasFoundTheOthers(order) || isNoFounder(order)) {
      lock.then(() -> saved.complete(true));
      return;
    }
    if (hasMovedOn(order)) {
      refuse(saved, "has moved on meanwhile");
      return;
    }
    List<String> unheard =
        prover.askUncompared(order.survivors().stream().filter(it -> !it.equals(self)).toList());
    if (unheard.isEmpty()) {
      obey(order, saved);
    } else if (ticksLeft > 0) {
      lock.after(RaftGroup.TICK_MILLIS, () -> take(order, saved, ticksLeft - 1));
    } else {
      refuse(saved, "gets no answer from " + unheard);
    }
  }

  /** Whether those that were told first have started the group, and this replica has joined it. */
  private boolean hasFoundTheOthers(Resumption order) {
    return gate.lineage() == order.lineage() && gate.mayFollow();
  }

  /**
   * An empty log that is current takes its members from the placement at its next start, and could
   * found the group again. So one that a new start leaves out waits for a leader.
   */
  private boolean isNoFounder(Resumption order) {
    return order.last().index() == 0 && !order.members().contains(self);
  }

  /**
   * A new leader would refuse the order, and be left out with its first entry. So the survivor that
   * is told first also refuses it if it may have elected one.
   */
  private boolean hasMovedOn(Resumption order) {
    Position last = consensus.last();
    return consensus.leads()
        || (order.survivors().getFirst().equals(self) && elections.mayHaveElected())
        || !order.last().reaches(last)
        || (last.index() > 0 && gate.lineage() != order.from());
  }

  private void obey(Resumption order, CompletableFuture<Boolean> saved) {
    LOG.warn("{}: resuming with {}, on an operator's word", group, order.members());
    snapshotter.cancelFetch();
    if (consensus.last().equals(order.last())) {
      membership.force(order.members());
    }
    prover.resume(order);
    writes.whenDurable(() -> lock.then(() -> saved.complete(true)));
  }

  private void refuse(CompletableFuture<Boolean> saved, String why) {
    var refusal = new IOException("%s %s. Try again".formatted(self, why));
    lock.then(() -> saved.completeExceptionally(refusal));
  }
}
