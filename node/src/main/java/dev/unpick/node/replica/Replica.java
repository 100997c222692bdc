package dev.unpick.node.replica;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.node.transport.LocalReplica;
import dev.unpick.node.transport.ReplySink;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running. After a failure, such as a full disk, it opens the same files again.
 * If they are damaged it starts empty, and the group's leader refills it.
 */
final class Replica implements LocalReplica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private static final Duration RETRY = Duration.ofSeconds(1);

  private static final String DAMAGED = ".damaged";
  private static final String MOVED = ".moved";

  private final Balancer balancer = new Balancer();
  private final int group;
  private final Services services;
  private final Supplier<List<String>> placedOn;

  /**
   * It opens and closes the files. In between, the work is done in the slot. It must not be
   * virtual: replicas that load classes together would pin every carrier, and can then wait for
   * ever for a monitor that an unmounted thread is to have next. See journal/outside-check.md.
   */
  private final Thread thread;

  private final ReplicaThreads.Slot slot;
  private final Inbox inbox;
  private final Stall stall;

  private volatile @Nullable RunningReplica running;
  private volatile @Nullable String failure;
  private String lastLogged = "";
  private volatile boolean stopping;
  private volatile boolean stopped;
  private volatile boolean removed;

  Replica(int group, Services services, Supplier<List<String>> placedOn, ReplicaThreads.Slot slot) {
    this.slot = slot;
    this.group = group;
    this.services = services;
    this.placedOn = placedOn;
    thread = Thread.ofPlatform().daemon().name("group-" + group).unstarted(this::run);
    inbox = new Inbox(slot::wake);
    stall = new Stall(slot.thread());
  }

  void start() {
    thread.start();
  }

  @Override
  public CompletableFuture<List<Reply>> submit(List<? extends Command> commands, ReplySink each) {
    return inbox.submit(
        group == Catalog.COORDINATOR ? services.fastestClock().date(commands) : commands, each);
  }

  @Override
  public boolean deliver(byte[] message) {
    return inbox.offer(message);
  }

  @Override
  public @Nullable String leader() {
    RunningReplica current = running;
    return current == null ? null : current.log().leader();
  }

  ReplicaStatus status() {
    RunningReplica current = running;
    if (stopping || current == null) {
      State state = stopping ? State.STOPPING : failure == null ? State.STARTING : State.FAILED;
      return ReplicaStatus.idle(group, services.self(), state, failure);
    }
    String stuck = stall.problem();
    return stuck == null ? current.status() : current.status().failed(stuck);
  }

  ReplicatedLog logOrThrow() {
    RunningReplica current = running;
    if (current == null) {
      throw new IllegalStateException("The replica on " + services.self() + " is not running");
    }
    return current.log();
  }

  void handOver(String successor) {
    RunningReplica current = running;
    if (current != null) {
      if (stall.problem() != null) {
        inbox.close();
        // Its own thread cannot, and will only tidy up if it ever goes on.
        current.log().transferLeadership(successor);
      }
      current.handOver(successor);
    }
  }

  /** From one thread. */
  void scrub(double share) {
    RunningReplica current = running;
    if (current != null) {
      current.rot().look(share);
    }
  }

  /** Tells the others not to hand their leadership to this replica. */
  void announceStop() {
    stopping = true;
  }

  CompletableFuture<Boolean> snapshot() {
    RunningReplica current = running;
    return current == null || stall.problem() != null
        ? CompletableFuture.completedFuture(false)
        : current.log().snapshot();
  }

  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
    slot.wake();
    RunningReplica current = running;
    if (current != null && stall.problem() != null) {
      current.abandon();
    }
  }

  /** A thread that is stuck gets only a moment, since a restart is the cure for it. */
  boolean awaitStop(Duration limit) throws InterruptedException {
    return thread.join(stall.problem() == null ? limit : RETRY);
  }

  /** Once a second, from one thread. */
  void keepUp() {
    try {
      watchForStall();
      RunningReplica current = running;
      boolean rotted = current != null && current.rot().found() != null;
      ReplicaStatus own = status();
      if (own.healthy() && Files.exists(sibling(DAMAGED))) {
        Folders.delete(sibling(DAMAGED));
      }
      List<String> nodes = placedOn.get();
      boolean placedHere = nodes.contains(own.node());
      if (balancer.isRestless(own, nodes.getFirst())
          || !placedHere
          || rotted
          || own.awaitsActivation()) {
        var _ =
            services
                .survey()
                .apply(group)
                .thenAccept(
                    all -> {
                      balancer
                          .successor(
                              own, nodes.getFirst(), all, current != null && current.isPressed())
                          .ifPresent(this::handOver);
                      if (current != null && own.awaitsActivation() && own.sharesItsCodeWith(all)) {
                        current.activate();
                      }
                      if (current != null && rotted && Balancer.canSpare(own, all)) {
                        current.giveUp();
                      }
                      if (!placedHere && balancer.hasBeenRemoved(own, all)) {
                        removed = true;
                        stop();
                      }
                    });
      }
    } catch (RuntimeException e) {
      LOG.warn("group-{}: upkeep failed", group, e);
    }
  }

  private void watchForStall() {
    boolean wasStuck = stall.problem() != null;
    stall.look(slot.rounds());
    if (!wasStuck && stall.problem() != null) {
      LOG.error("group-{}: {}. Restart this node", group, stall.problem());
    }
  }

  /** Whether it has moved to other nodes, and has stopped. */
  boolean hasLeft() {
    return removed && !thread.isAlive();
  }

  private void run() {
    while (!stopped) {
      try (var replica = new RunningReplica(group, services, inbox, slot::wake)) {
        try {
          replica.open(placedOn.get());
          running = replica;
          failure = null;
          slot.run(() -> stopped ? ReplicaThreads.DONE : replica.turn());
        } finally {
          running = null;
        }
      } catch (IOException | RuntimeException | Error e) {
        recover(e);
      }
    }
    if (removed && moveFolder(MOVED)) {
      LOG.info("group-{} has moved to other nodes. {} may be deleted", group, sibling(MOVED));
    }
  }

  private void recover(Throwable error) {
    boolean damaged =
        hasCause(error, CorruptionException.class) || hasCause(error, CorruptStoreException.class);
    String description = (damaged ? "Its files are damaged: " : "It failed: ") + error.getMessage();
    if (!description.equals(lastLogged)) {
      lastLogged = description;
      LOG.error("group-{}: the replica has stopped", group, error);
    }
    failure = description;
    if (!damaged) {
      pause();
      return;
    }

    while (!stopped && !(majorityRuns() && moveFolder(DAMAGED))) {
      pause();
    }
    if (!stopped) {
      LOG.warn("group-{}: rebuilding from peers. The old files are in {}", group, sibling(DAMAGED));
    }
  }

  /**
   * Damaged files may still be the best that exist, so they stay in place unless a majority of the
   * group is running without them.
   */
  private boolean majorityRuns() {
    List<ReplicaStatus> all = services.survey().apply(group).join();
    return all.stream().filter(ReplicaStatus::running).count() > placedOn.get().size() / 2;
  }

  private boolean moveFolder(String suffix) {
    try {
      Folders.delete(sibling(suffix));
      Files.move(sibling(""), sibling(suffix));
      return true;
    } catch (IOException | RuntimeException e) {
      failure = "Its files cannot be moved aside: " + e.getMessage();
      return false;
    }
  }

  private Path sibling(String suffix) {
    Path folder = GroupsConfig.replicaFolder(services.config().data(), group);
    return folder.resolveSibling(folder.getFileName() + suffix);
  }

  private void pause() {
    long deadline = System.nanoTime() + RETRY.toNanos();
    while (!stopped && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(deadline - System.nanoTime());
    }
  }

  private static boolean hasCause(Throwable error, Class<? extends Throwable> kind) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (kind.isInstance(cause)) {
        return true;
      }
    }
    return false;
  }
}
