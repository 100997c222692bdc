package dev.unpick.node.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.topology.Outlook;
import dev.unpick.core.topology.UpgradeReport;
import dev.unpick.model.Json;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Safeguards;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.deploy.LocalRollout;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.PeriodicTasks;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.node.upgrade.LocalUpgrade;
import dev.unpick.replication.link.Lane;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the controller's polls on every node. While none come, it asks its peers in turn for a
 * later topology.
 */
public final class TopologyAgent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyAgent.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long UNPOLLED_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long OUTLOOK_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MAX_COMPARING_ROUNDS = 50;
  private static final Executor WORKERS = Thread::startVirtualThread;

  private record Told(Outlook outlook, long atNanos) {}

  private final LocalTopology local;
  private final LocalRollout rollout;
  private final LocalUpgrade upgrade;
  private final Groups groups;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("topology").daemon().factory());
  private volatile @Nullable Told told;
  private int turn;

  public TopologyAgent(
      LocalTopology local, LocalRollout rollout, LocalUpgrade upgrade, Groups groups) {
    this.upgrade = upgrade;
    this.rollout = rollout;
    this.local = local;
    this.groups = groups;
  }

  /** See {@link Json#prepare}. A new leader waits for the answers to its first polls. */
  public static void prepare() {
    Json.prepare(Poll.class, Poll.Answer.class);
  }

  public void start() {
    groups.serve(
        Lane.TOPOLOGY, (_, request, respond) -> WORKERS.execute(() -> handle(request, respond)));
    // The timer's thread can be waiting for a leader that waits for this.
    WORKERS.execute(this::compare);
    PeriodicTasks.repeat(timer, Duration.ZERO, Duration.ofSeconds(1), this::announce);
    PeriodicTasks.repeat(
        timer,
        Duration.ZERO,
        TopologyController.BUSY_ROUND,
        new TopologyController(local, this, groups)::run);
  }

  /** A new node joins by this, so call it once nothing else of the start can fail. */
  public void speakUp() {
    PeriodicTasks.repeat(timer, Duration.ZERO, Duration.ofSeconds(1), this::askNextPeer);
  }

  public LocalTopology local() {
    return local;
  }

  public LocalRollout rollout() {
    return rollout;
  }

  public LocalUpgrade upgrade() {
    return upgrade;
  }

  public boolean isPolled() {
    return toldWithin(UNPOLLED_NANOS).isPresent();
  }

  /** It also brings the node up to this one's version of the topology. */
  public CompletableFuture<UpgradeReport> askAboutUpgrade(String node) {
    return askForLater(node).thenApply(Poll.Answer::upgrade);
  }

  /** Empty unless a controller has spoken lately. */
  public Optional<Outlook> outlook() {
    return toldWithin(OUTLOOK_NANOS);
  }

  /** Takes up any later topology in the answer. */
  CompletableFuture<Poll.Answer> send(String node, Poll poll) {
    if (node.equals(local.self())) {
      return CompletableFuture.supplyAsync(() -> answer(poll), WORKERS);
    }
    return groups
        .request(node, Lane.TOPOLOGY, Json.write(poll).getBytes(UTF_8), TIMEOUT)
        .thenApplyAsync(
            bytes -> {
              Poll.Answer answer = Json.read(new String(bytes, UTF_8), Poll.Answer.class);
              local.accept(answer.topology());
              return answer;
            },
            WORKERS);
  }

  @Override
  public void close() {
    timer.shutdown();
  }

  private Optional<Outlook> toldWithin(long nanos) {
    return Optional.ofNullable(told)
        .filter(it -> System.nanoTime() - it.atNanos < nanos)
        .map(Told::outlook);
  }

  /** Writes need no coordinator, so a node whose coordinator stays silent goes on without. */
  private void compare() {
    Set<String> compared = ConcurrentHashMap.newKeySet();
    for (int round = 0;
        round < MAX_COMPARING_ROUNDS && local.isUncompared() && !timer.isShutdown();
        round++) {
      List<String> nodes = local.layout().groups().getFirst().nodeNames();
      for (String node : nodes) {
        var _ =
            askForLater(node)
                .thenRun(
                    () -> {
                      compared.add(node);
                      List<String> now = local.layout().groups().getFirst().nodeNames();
                      if (now.stream().filter(compared::contains).count() > now.size() / 2) {
                        local.compared();
                      }
                    });
      }
      LockSupport.parkNanos(TopologyController.BUSY_ROUND.toNanos());
    }
    local.stopAsking();
  }

  private void announce() {
    if (isPolled()) {
      local.announcePeerPort();
    }
  }

  private void askNextPeer() {
    if (!isPolled()) {
      List<NodeSpec> nodes = local.layout().nodes();
      var _ =
          askForLater(nodes.get(Math.floorMod(turn++, nodes.size())).name())
              .thenAccept(answer -> local.rejoinIfForgotten(answer.stamp()));
    }
  }

  private CompletableFuture<Poll.Answer> askForLater(String node) {
    ClusterTopology own = local.current();
    return send(node, new Poll(own.stamp(), null, null, List.of()))
        .thenApply(
            answer -> {
              if (own.stamp().isAfter(answer.stamp())) {
                // With a new disk, it may not know this node, and so would never ask.
                var _ = send(node, new Poll(own.stamp(), own, null, List.of()));
              }
              return answer;
            });
  }

  private void handle(byte[] request, Consumer<byte[]> respond) {
    try {
      respond.accept(
          Json.write(answer(Json.read(new String(request, UTF_8), Poll.class))).getBytes(UTF_8));
    } catch (RuntimeException e) {
      LOG.warn("A poll about the topology could not be answered", e);
    }
  }

  private Poll.Answer answer(Poll poll) {
    local.accept(poll.topology());
    LocalTopology.State state = local.state();
    ClusterTopology.Stamp own = state.topology().stamp();
    if (own.equals(poll.stamp())) {
      poll.changes().forEach(groups::changeMembers);
    }
    Outlook outlook = poll.outlook();
    if (outlook != null) {
      told = new Told(outlook, System.nanoTime());
      if (!poll.stamp().isAfter(own)) {
        local.compared();
      }
      if (local.self().equals(outlook.restarts().now())) {
        rollout.restartFor(outlook.restarts().serial());
      }
    }
    return new Poll.Answer(
        own,
        own.isAfter(poll.stamp()) ? state.topology() : null,
        outlook == null ? null : report(state),
        upgrade.report());
  }

  private NodeReport report(LocalTopology.State state) {
    var healthy = new TreeSet<Integer>();
    var filling = new TreeSet<Integer>();
    for (ReplicaStatus replica : groups.localStatus()) {
      switch (replica.state()) {
        case LEADER, FOLLOWER ->
            (replica.leader() != null ? healthy : filling).add(replica.group());
        case CATCHING_UP -> filling.add(replica.group());
        default -> {}
      }
    }
    boolean isTakenUp =
        (local.hasJoined() || state.fileHash() == state.topology().fileHash())
            && state.topology().groups().size() >= state.declared().groups().size();
    return new NodeReport(
        groups.heardLately(),
        local.hasJoined() ? null : state.fileHash(),
        isTakenUp ? null : state.declared(),
        healthy,
        filling,
        groups.leads(),
        groups.disk(),
        groups.shares().isRepairing(),
        rollout.code(),
        Safeguards.of(state.file().approvals(), state.file().retention()));
  }
}
