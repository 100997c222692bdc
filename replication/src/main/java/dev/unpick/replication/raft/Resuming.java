package dev.unpick.replication.raft;

import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.Position;
import dev.unpick.replication.Resumption;
import dev.unpick.replication.disk.VoteFile.Abstention;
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

  /**
   * It lasts until this replica gets an order too, or the first has said what became of it. A first
   * that is silent may have obeyed, so neither time nor a restart ends it.
   */
  Message abstain(String first, Message.Abstain request) {
    boolean counts = gate.disk() != Disk.SUPERSEDED && consensus.last().index() > 0;
    if (consensus.leads()
        || (counts && gate.lineage() > request.from())
        || (counts
            && gate.lineage() == request.from()
            && !request.last().reaches(consensus.last()))) {
      return new Message.MovedOn();
    }
    keep(new Abstention(request.lineage(), first));
    return new Message.Done();
  }

  /** Also call it at the start, with the stored one. */
  void keep(Abstention promise) {
    if (!promise.equals(Abstention.NONE) && !elections.keeps(promise)) {
      elections.abstain(promise);
      lock.after(ABSTAIN_MILLIS, () -> askAbout(promise));
    }
  }

  private void askAbout(Abstention promise) {
    // Under a leader, a vote that is withheld prevents nothing, and the first may be gone for good.
    if (gate.lineage() >= promise.lineage() || consensus.leader() != null) {
      elections.endAbstentions(promise::equals);
    }
    if (!elections.keeps(promise)) {
      return;
    }
    lock.request(
        promise.first(),
        new Message.AskStatus(false, 0),
        answer -> {
          if (answer instanceof Message.Status theirs) {
            prover.noteLineage(theirs.status().lineage());
            elections.endAbstentions(promise::equals);
          } else {
            LOG.warn(
                "{}: {} began a resume, and does not say how it ended. Start that node, or resume"
                    + " the group without it",
                group,
                promise.first());
            lock.after(ABSTAIN_MILLIS, () -> askAbout(promise));
          }
        });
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
    // A promise to a survivor may be for a later order, which has overtaken this one.
    elections.endAbstentions(
        it -> it.lineage() <= order.lineage() || !order.survivors().contains(it.first()));
    writes.whenDurable(() -> lock.then(() -> saved.complete(true)));
  }

  private void refuse(CompletableFuture<Boolean> saved, String why) {
    var refusal = new IOException(why + ". Try again");
    lock.then(() -> saved.completeExceptionally(refusal));
  }
}
