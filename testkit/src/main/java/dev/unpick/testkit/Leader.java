package dev.unpick.testkit;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.partition.Workers;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Hosts one {@link Machine} for one term, by the rules that a node follows. */
final class Leader {
  private final MemoryCluster cluster;
  private final Group group;
  private final Catalog catalog;
  private final Machine machine;
  private final long term;
  private final ArrayDeque<Ready> uncommitted = new ArrayDeque<>();
  private final Map<Long, Consumer<Reply>> tickets = new LinkedHashMap<>();
  private long lastTicket;
  private boolean turnDue;
  private boolean commitDue;
  private boolean deposed;
  private boolean isCutOff;
  private boolean ended;

  Leader(MemoryCluster cluster, Group group, Catalog catalog, Function<Workers, Machine> open) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.group = group;
    machine = open.apply(new SeededWorkers());
    term = group.term();
    tickLater();
    turnLater();
  }

  void submit(Command command, Consumer<Reply> onReply) {
    tickets.put(++lastTicket, onReply);
    machine.submit(lastTicket, command, group.wallClock());
    turnLater();
  }

  void receive(byte[] message) {
    if (!isCutOff) {
      machine.receive(message, group.wallClock());
      turnLater();
    }
  }

  void cutOff() {
    isCutOff = true;
  }

  /** What it has proposed and not seen committed, oldest first. */
  List<Ready> uncommitted() {
    return List.copyOf(uncommitted);
  }

  /** From now on it commits nothing and passes no barrier, and is not told so. */
  void depose() {
    deposed = true;
  }

  void end() {
    ended = true;
    var unanswered = List.copyOf(tickets.values());
    tickets.clear();
    Reply lost = Reply.refuse(Problem.UNAVAILABLE, "The leader of " + group + " stopped");
    unanswered.forEach(onReply -> cluster.timeline().after(0, () -> onReply.accept(lost)));
  }

  private void later(long delay, Runnable task) {
    cluster
        .timeline()
        .after(
            delay,
            () -> {
              if (!ended) {
                task.run();
              }
            });
  }

  /** Runs each job at some later point of the timeline. */
  private final class SeededWorkers implements Workers {
    @Override
    public long memory() {
      return cluster.conditions().memory(group.number());
    }

    @Override
    public void visited(int visits) {
      cluster.conditions().visited(group.number(), visits);
    }

    @Override
    public int width() {
      return cluster.conditions().workers(group.number());
    }

    @Override
    public void start(Runnable job) {
      start(job, cluster.conditions().backlogDelay(group.number()));
    }

    @Override
    public void startUrgent(Runnable job) {
      start(job, 0);
    }

    private void start(Runnable job, long backlogMicros) {
      later(
          backlogMicros + cluster.conditions().jobDelay(group.number()),
          () -> {
            group.runJob(job);
            turnLater();
          });
    }
  }

  private void tickLater() {
    later(
        cluster.conditions().tickDelay(group.number()),
        () -> {
          if (machine.awaitsActivation() && group.isEverywhere(catalog)) {
            machine.activate(group.wallClock());
          }
          machine.tick(group.wallClock());
          turnLater();
          tickLater();
        });
  }

  private void turnLater() {
    if (!turnDue) {
      turnDue = true;
      later(cluster.conditions().turnDelay(group.number()), this::turn);
    }
  }

  private void turn() {
    turnDue = false;
    if (!group.isRepairHeld() && machine.work(group.wallClock())) {
      turnLater();
    }
    machine.hints().forEach(this::release);
    Ready ready = machine.drain(group.wallClock());
    if (needsQuorum(ready) || !ready.outputs().isEmpty()) {
      uncommitted.add(ready);
      releaseWhatNeedsNoQuorum();
    }
  }

  private static boolean needsQuorum(Ready ready) {
    return ready.batch() != null || ready.needsBarrier();
  }

  private void releaseWhatNeedsNoQuorum() {
    while (!ended && !uncommitted.isEmpty() && !needsQuorum(uncommitted.getFirst())) {
      uncommitted.remove().outputs().forEach(this::release);
    }
    commitLater();
  }

  void commitLater() {
    if (!commitDue && !uncommitted.isEmpty()) {
      commitDue = true;
      int proposed = uncommitted.size();
      later(cluster.conditions().commitDelay(group.number()), () -> commit(proposed));
    }
  }

  /** Commits what had been proposed when the round trip to the followers began. */
  private void commit(int proposed) {
    commitDue = false;
    if (deposed || group.areCommitsHeld()) {
      return;
    }
    for (int i = 0; i < proposed && !ended; i++) {
      Ready ready = uncommitted.remove();
      if (ready.batch() != null) {
        group.commit(ready.batch());
        machine.committed(ready.batch().id());
      }
      ready.outputs().forEach(this::release);
    }
    turnLater();
    releaseWhatNeedsNoQuorum();
  }

  private void release(Output output) {
    switch (output) {
      case Output.Respond(long ticket, Reply reply) -> {
        Consumer<Reply> onReply = tickets.remove(ticket);
        if (onReply == null) {
          throw new IllegalStateException(group + " answered the ticket " + ticket + " twice");
        }
        cluster.timeline().after(0, () -> onReply.accept(reply));
      }
      case Output.Send send ->
          cluster.network().sendFromMachine(group.number(), term, send.group(), send.message());
      case Output.ToNode bundle -> cluster.network().sendToNode(bundle.bundle());
      case Output.Dispatch dispatch ->
          cluster.dispatch(
              group.number(),
              dispatch.attempt(),
              outcome -> later(0, () -> submit(outcome, _ -> {})));
    }
  }
}
