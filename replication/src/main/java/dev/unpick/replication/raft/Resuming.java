package dev.unpick.replication.raft;

import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.Position;
import dev.unpick.replication.Resumption;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out an operator's {@link Resumption} on one replica. Only under the group's lock.
 *
 * <p>A leader would refuse the order, and be left out with its first entry. So the survivor that is
 * told first obeys only once the others have promised to elect none.
 */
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

  /** By then the first survivor has obeyed or refused. */
  private static final int ABSTAIN_MILLIS = (PATIENCE_TICKS + 20) * RaftGroup.TICK_MILLIS;

  /** Who has yet to promise. */
  private final class Canvass {
    final Resumption order;
    final Set<String> awaited = new TreeSet<>();
    final Set<String> asking = new HashSet<>();
    boolean isRefused;

    Canvass(Resumption order) {
      this.order = order;
      if (order.survivors().getFirst().equals(self)) {
        // A voter that is no survivor may be about to get an earlier order.
        awaited.addAll(consensus.members().voters());
        awaited.addAll(order.survivors());
        awaited.remove(self);
      }
    }

    void ask() {
      var request = new Message.Abstain(order.from(), order.lineage(), order.last());
      for (String node : awaited) {
        if (asking.add(node)) {
          lock.request(node, request, answer -> answered(node, answer));
        }
      }
    }

    private void answered(String node, Message answer) {
      asking.remove(node);
      isRefused |= answer instanceof Message.MovedOn;
      if (answer instanceof Message.Done || !order.survivors().contains(node)) {
        awaited.remove(node);
      }
    }
  }

  void take(Resumption order, CompletableFuture<Boolean> saved) {
    take(new Canvass(order), saved, PATIENCE_TICKS);
  }

  /**
   * A survivor that knows a later {@link MarkSerials mark} of this replica makes it forget its
   * floor, and so the order. So each is heard first.
   */
  private void take(Canvass canvass, CompletableFuture<Boolean> saved, int ticksLeft) {
    Resumption order = canvass.order;
    if (hasFoundTheOthers(order) || isNoFounder(order)) {
      lock.then(() -> saved.complete(true));
      return;
    }
    if (hasMovedOn(order) || canvass.isRefused) {
      refuse(saved, (canvass.isRefused ? "The group" : self) + " has moved on meanwhile");
      return;
    }
    canvass.ask();
    List<String> others = order.survivors().stream().filter(it -> !it.equals(self)).toList();
    var unheard = new TreeSet<>(prover.askUncompared(others));
    canvass.awaited.stream()
        .filter(it -> ticksLeft > 0 || others.contains(it))
        .forEach(unheard::add);
    if (unheard.isEmpty()) {
      obey(order, saved);
    } else if (ticksLeft > 0) {
      lock.after(RaftGroup.TICK_MILLIS, () -> take(canvass, saved, ticksLeft - 1));
    } else {
      refuse(saved, self + " gets no answer from " + unheard);
    }
  }

  /** It lasts until this replica gets the order too, or has asked the first what became of it. */
  Message abstain(String first, Message.Abstain request) {
    boolean counts = gate.disk() != Disk.SUPERSEDED && consensus.last().index() > 0;
    if (consensus.leads()
        || (counts && gate.lineage() > request.from())
        || (counts
            && gate.lineage() == request.from()
            && !request.last().reaches(consensus.last()))) {
      return new Message.MovedOn();
    }
    Runnable end = elections.abstainBelow(request.lineage());
    lock.after(
        ABSTAIN_MILLIS,
        () ->
            lock.request(
                first,
                new Message.AskStatus(false, 0),
                answer -> {
                  if (answer instanceof Message.Status theirs) {
                    prover.noteLineage(theirs.status().lineage());
                  }
                  end.run();
                }));
    return new Message.Done();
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

  private boolean hasMovedOn(Resumption order) {
    Position last = consensus.last();
    return consensus.leads()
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
    var refusal = new IOException(why + ". Try again");
    lock.then(() -> saved.completeExceptionally(refusal));
  }
}
