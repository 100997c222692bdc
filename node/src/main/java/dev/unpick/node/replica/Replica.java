package dev.unpick.node.replica;

import dev.unpick.backup.LedGroup;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.core.history.Schema;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.node.transport.LocalReplica;
import dev.unpick.node.transport.ReplySink;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.replication.Whereabouts;
import dev.unpick.storage.history.Part;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running. After a failure, such as a full disk, it opens the same files again.
 * If they are damaged, or the group was resumed without them, it starts empty as soon as the group
 * can spare them, and the leader refills it. One side of a fork waits for an operator instead.
 */
final class Replica implements LocalReplica, Whereabouts {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private static final Duration STUCK_PATIENCE = Duration.ofSeconds(1);

  private static final String LOST =
      "No node of the cluster file has its data. If the cluster is new, run `unpick replica found`."
          + " Otherwise put back the nodes that have it or, to do without it, run `unpick replica"
          + " resume --start-empty`";

  private final Balancer balancer = new Balancer();
  private final int group;
  private final Services services;
  private final Supplier<Locator> locator;
  private final ForkSearch forks;
  private final ReplicaRecovery recovery;

  private final CountDownLatch ended = new CountDownLatch(1);
  private final Slot slot;
  private final Inbox inbox;
  private final StallDetector stall;

  private volatile @Nullable RunningReplica running;
  private volatile @Nullable String misfit;
  private volatile boolean wasEmptyWhenChecked;
  private volatile @Nullable String fork;
  private volatile boolean awaitsFounders;
  private volatile boolean lost;
  private volatile boolean needsResume;
  private volatile boolean reopening;
  private volatile boolean wasStuck;
  private volatile boolean stopping;
  private volatile boolean stopped;
  private volatile boolean removed;
  private volatile boolean superseded;
  private volatile boolean makesRoom;
  private volatile boolean hasLost;
  private volatile List<String> others = List.of();

  Replica(int group, Services services, Supplier<Locator> locator, ForkSearch forks, Slot slot) {
    this.forks = forks;
    this.slot = slot;
    this.group = group;
    this.services = services;
    this.locator = locator;
    recovery = new ReplicaRecovery(group, services, () -> stopped);
    inbox = new Inbox(services.inboxRooms(), slot::wake);
    stall = new StallDetector(slot::thread);
  }

  void start() {
    services.fileThreads().execute(this::open);
  }

  @Override
  public CompletableFuture<List<Reply>> submit(List<? extends Command> commands, ReplySink each) {
    return inbox.submit(commands, each);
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

  List<Part> historyFiles() {
    RunningReplica current = running;
    return current == null ? List.of() : current.historyFiles();
  }

  /** What {@link ReplicatedLog#renewSnapshot} would free. */
  long replacedBytes() {
    RunningReplica current = running;
    return current == null || stall.problem() != null ? 0 : current.replacedBytes();
  }

  LogGrowth.Outlook logOutlook() {
    RunningReplica current = running;
    return current == null ? LogGrowth.Outlook.NONE : current.growth().outlook(System.nanoTime());
  }

  ReplicaStatus status() {
    RunningReplica current = running;
    if (stopping || current == null) {
      String failure = recovery.failure();
      State state = stopping ? State.STOPPING : failure == null ? State.STARTING : State.FAILED;
      return ReplicaStatus.idle(group, services.self(), state, failure);
    }
    String fault = stall.problem() == null ? misfit : stall.problem();
    ReplicaStatus own = current.status();
    if (fault != null) {
      return own.failed(fault);
    }
    String sides = fork;
    if (sides != null && isDisputed(current)) {
      return own.as(State.FORKED, sides);
    }
    String stuckJob = services.workers().problemOf(group);
    if (stuckJob != null) {
      return own.as(own.state(), stuckJob);
    }
    if (needsResume && own.isUnproven()) {
      return own.as(State.UNPROVEN, ClusterStatus.NEEDS_RESUME);
    }
    if (lost && isBlank(own)) {
      return own.as(State.LOST, LOST);
    }
    return awaitsFounders && isBlank(own)
        ? own.as(State.FOUNDING, "Its group is new, and starts once all its nodes have restarted")
        : own;
  }

  StallDetector.@Nullable Culprit culprit() {
    return stall.culprit();
  }

  private static boolean isBlank(ReplicaStatus own) {
    return own.lastIndex() == 0 && own.isUnproven();
  }

  @Override
  public List<String> placed() {
    return locator.get().placement().nodesOf(group);
  }

  @Override
  public List<String> others() {
    return others;
  }

  @Override
  public boolean counts(String node) {
    return locator.get().nodes().contains(node);
  }

  @Override
  public boolean hasRun() {
    return locator.get().foundings().hasRun(group);
  }

  /** Null unless its log is open. */
  @Nullable ReplicatedLog log() {
    RunningReplica current = running;
    return stopping || current == null ? null : current.log();
  }

  /** Empty unless it leads. The argument says whether it has an order to change its members. */
  Optional<NodeReport.Lead> lead(boolean ordered) {
    RunningReplica current = running;
    if (current == null || !services.self().equals(leader()) || status().state() != State.LEADER) {
      return Optional.empty();
    }
    LogStatus log = current.log().status();
    return Optional.of(
        new NodeReport.Lead(
            group,
            log.term(),
            log.members(),
            ordered || log.changingMembers(),
            current.storeBytes(),
            current.growth().storedBytes(),
            current.growth().appliedBytes()));
  }

  Optional<LedGroup> led() {
    return Optional.ofNullable(running).flatMap(RunningReplica::led);
  }

  RunningReplica runningOrThrow() {
    RunningReplica current = running;
    if (current == null) {
      throw new IllegalStateException("The replica on " + services.self() + " is not running");
    }
    return current;
  }

  Balancer.Load load() {
    RunningReplica current = running;
    return current == null ? Balancer.Load.IDLE : current.load();
  }

  /** Who should take over, now that it has to go. */
  Optional<String> successor(ReplicaStatus own, List<ReplicaStatus> all) {
    return services.shares().give(group, placed().getFirst(), Balancer.successors(own, all));
  }

  void handOver(String successor) {
    RunningReplica current = running;
    if (current != null) {
      // Not in the round that finds it stuck, since the others have yet to hear of the culprit.
      if (stall.problem() != null && (wasStuck || stopping)) {
        inbox.close();
        // Its own thread cannot, and will only tidy up if it ever goes on.
        current.log().transferLeadership(successor);
      }
      current.handOver(successor);
    }
  }

  /** An operator has chosen against its history, so it no longer stops the other. */
  CompletableFuture<?> lose() {
    hasLost = true;
    return runningOrThrow().log().lose();
  }

  /** Keeps its folder under another name, and starts again empty. */
  void giveWay() {
    superseded = true;
    slot.wake();
  }

  /** From one thread. */
  void scrub(double share) {
    RunningReplica current = running;
    if (current != null) {
      current.scrubber().look(share, current.log());
      current.growth().measure();
    }
  }

  /** Tells the others not to hand their leadership to this replica. */
  void announceStop() {
    stopping = true;
  }

  /** It blocks. One that is not running, or has no data yet, links nothing. */
  void checkpointInto(Path target) {
    RunningReplica current = running;
    if (current != null && status().appliedIndex() > 0) {
      var _ = current.checkpointInto(target).join();
    }
  }

  CompletableFuture<Boolean> snapshot() {
    RunningReplica current = running;
    return current == null || stall.problem() != null
        ? CompletableFuture.completedFuture(false)
        : current.log().snapshot();
  }

  void stop() {
    stopped = true;
    slot.wake();
    RunningReplica current = running;
    if (current != null && stall.problem() != null) {
      current.abandon();
    }
  }

  /** A thread that is stuck gets only a moment, since a restart is the cure for it. */
  boolean awaitStop(Duration limit) throws InterruptedException {
    return ended.await(
        (stall.problem() == null ? limit : STUCK_PATIENCE).toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Once its log is closed. A restart for a deployment is in the same process, where a stuck thread
   * would keep the store locked. If that thread ever goes on, it finds the store closed.
   */
  void releaseStuckStore() {
    RunningReplica current = running;
    if (current != null && stall.problem() != null) {
      Thread.ofPlatform().daemon().name("group-" + group).start(current.store()::close);
    }
  }

  /** Once a second, from one thread. */
  void keepUp() {
    try {
      watchForStall();
      RunningReplica current = running;

      ReplicaStatus own = current == null ? status() : current.withoutWarning(status());
      if (own.healthy()) {
        recovery.deleteDamaged();
        if (current != null && wasEmptyWhenChecked) {
          current.post(() -> checkTables(current));
        }
      } else {
        others = locator.get().othersToAsk(group);
      }
      if (balancer.isRestless(own)
          || !placed().contains(own.node())
          || hasRotted(current)
          || lacksRoom()
          || own.awaitsActivation()
          || own.isUnproven()
          || fork != null
          || isDisputed(current)) {
        var _ = services.survey().apply(group).thenAccept(survey -> act(current, own, survey));
      }
    } catch (RuntimeException e) {
      LOG.warn("group-{}: upkeep failed", group, e);
    }
  }

  private void act(@Nullable RunningReplica current, ReplicaStatus own, Survey survey) {
    if (survey.fork().needsChoiceFor(own.node()) && isDisputed(current)) {
      awaitChoice(survey);
      var _ = forks.find().thenAccept(found -> haltIfContested(survey, found));
      return;
    }
    if (!isSuperseded(current) || survey.fork().sides().size() < 2) {
      fork = null;
    }
    List<ReplicaStatus> all = survey.replicas();
    lost = survey.isLost();
    needsResume = survey.needsResume();
    if (current != null) {
      followGroup(current, survey);
    }
    awaitsFounders = survey.awaitsFounders(placed());
    if (balancer.mustLeave(own, all)) {
      successor(own, all).ifPresent(this::handOver);
    }
    if (current != null && own.awaitsActivation() && own.sharesItsCodeWith(all)) {
      current.activate();
    }
    if (current != null && hasRotted(current) && Balancer.canSpare(own, all)) {
      current.giveUp();
    }
    if (current != null && lacksRoom() && survey.isSoundWithout(own.node())) {
      makeRoom(current);
    }
    if (current != null && isSuperseded(current)) {
      if (survey.isSoundWithout(own.node()) && survey.census().hasHeard(own.node())) {
        var _ = forks.find().thenAccept(found -> giveWayUnlessForked(current, survey, found));
      }
    } else if (!placed().contains(own.node())
        && balancer.hasBeenRemoved(survey.hasRemoved(own.node()))) {
      removed = true;
      stop();
    }
  }

  private boolean lacksRoom() {
    return services.fetchRoom().problemOf(group) != null;
  }

  /** The group has no need of files that its log no longer reaches back to. */
  private void makeRoom(RunningReplica current) {
    services.fileThreads().execute(recovery::deleteDamaged);
    if (services.fetchRoom().shouldStartOver(group, current.storeBytes())) {
      makesRoom = true;
      reopening = true;
      slot.wake();
    }
  }

  /** Acts on what a replica cannot learn from the members that it knows. */
  private void followGroup(RunningReplica current, Survey survey) {
    LogStatus log = current.log().status();
    boolean isPlaced = placed().contains(log.node());
    if (log.blank() && log.disk() == LogStatus.Disk.UNPROVEN) {
      // A blank log has its members from the placement that it was opened with.
      if (isPlaced
          && survey.census().logs().stream().allMatch(LogStatus::blank)
          && !Set.copyOf(log.members()).equals(Set.copyOf(placed()))) {
        reopening = true;
        slot.wake();
      }
    } else if (!isPlaced
        && log.disk() == LogStatus.Disk.CURRENT
        && survey.leader().filter(it -> it.lineage() > log.lineage()).isPresent()) {
      LOG.warn("group-{}: the group was resumed without this replica", group);
      var _ = current.log().halt();
    }
  }

  private void giveWayUnlessForked(
      RunningReplica current, Survey survey, ForkSearch.Finding found) {
    if (found == ForkSearch.Finding.FORKED || found == ForkSearch.Finding.CONTESTED) {
      awaitChoice(survey);
      haltIfContested(survey, found);
    } else if (found == ForkSearch.Finding.NONE
        && current.equals(running)
        && isSuperseded(current)) {
      giveWay();
    }
  }

  /** The choice is one for all groups, so each that has two sides stops if any is contested. */
  private void haltIfContested(Survey survey, ForkSearch.Finding found) {
    if (found == ForkSearch.Finding.CONTESTED && !hasLost && survey.fork().sides().size() > 1) {
      forks.haltAll(group, survey);
    }
  }

  private void awaitChoice(Survey survey) {
    if (fork == null) {
      LOG.error("group-{}: this replica has stopped. {}", group, survey.describeFork());
    }
    fork = survey.describeFork();
  }

  private static boolean hasRotted(@Nullable RunningReplica current) {
    return current != null && current.scrubber().found() != null;
  }

  private static boolean isSuperseded(@Nullable RunningReplica current) {
    return current != null && current.log().status().disk() == LogStatus.Disk.SUPERSEDED;
  }

  private static boolean isDisputed(@Nullable RunningReplica current) {
    return current != null && current.log().isDisputed();
  }

  private void watchForStall() {
    wasStuck = stall.problem() != null;
    stall.look(slot.turns());
    if (!wasStuck && stall.problem() != null) {
      LOG.error("group-{}: {}. Restart this node", group, stall.problem());
    }
  }

  /** Whether it has moved to other nodes, and has stopped. */
  boolean hasLeft() {
    return removed && ended.getCount() == 0;
  }

  /** From here until it closes, the work is done in the slot, and it needs no other thread. */
  private void open() {
    if (stopped) {
      if (removed) {
        recovery.afterRemoval();
      }
      ended.countDown();
      return;
    }
    var replica = new RunningReplica(group, services, inbox, slot::wake);
    try {
      others = locator.get().othersToAsk(group);
      replica.open(this);
      checkTables(replica);
    } catch (IOException | RuntimeException | Error e) {
      closeSoon(replica, e);
      return;
    }
    superseded = false;
    hasLost = false;
    reopening = false;
    running = replica;
    recovery.opened();
    var _ =
        slot.start(() -> stopped || superseded || reopening ? Slot.DONE : replica.turn())
            .whenComplete((_, error) -> closeSoon(replica, error));
  }

  /** Recovery may wait for the group without end, and so gets a thread of its own. */
  private void closeSoon(RunningReplica replica, @Nullable Throwable error) {
    running = null;
    Runnable rest = () -> reopen(replica, error);
    if (stopped) {
      services.fileThreads().execute(rest);
    } else {
      Thread.ofPlatform().daemon().name("group-" + group).start(rest);
    }
  }

  private void reopen(RunningReplica replica, @Nullable Throwable error) {
    try (replica) {
      if (error != null) {
        throw error;
      }
    } catch (Throwable e) {
      superseded = false;
      recovery.after(e);
    }
    if (superseded) {
      recovery.afterGivingWay();
    } else if (makesRoom && !stopped) {
      recovery.afterMakingRoom();
    }
    makesRoom = false;
    open();
  }

  /** Otherwise a follower would pass for sound, and a rolling restart go on to the last node. */
  private void checkTables(RunningReplica replica) {
    wasEmptyWhenChecked = replica.store().lastBatch() == 0;
    Catalog catalog = services.config().catalog();
    misfit =
        group == Catalog.COORDINATOR || group > catalog.partitionCount()
            ? null
            : Schema.misfit(replica.store(), catalog.ofPartition(group));
    if (misfit != null) {
      LOG.error("group-{}: this replica cannot lead: {}", group, misfit);
    }
  }
}
