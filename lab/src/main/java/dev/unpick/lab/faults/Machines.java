package dev.unpick.lab.faults;

import dev.unpick.client.wire.NodeList;
import dev.unpick.lab.bench.NextBuild;
import dev.unpick.lab.bench.Testbed;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.node.local.LocalNode;
import dev.unpick.node.replica.GroupsConfig;
import dev.unpick.replication.disk.Mark;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** The nodes' processes on this machine, started behind the proxies and with the shim. */
final class Machines implements AutoCloseable {
  private static final int MOST_TORN_BYTES = 512;

  private static final Duration UPGRADE_PATIENCE = Duration.ofMinutes(5);
  private static final List<String> UPGRADE_STAGES =
      List.of("checking", "resting", "switching", "done");

  private final Testbed bed;
  private final LocalCluster nodes;
  private final Logbook logbook;
  private final Network network;
  private final Topology topology;
  private final Map<NodeSpec, LocalNode> spares = new ConcurrentHashMap<>();
  private final Thread onExit = new Thread(() -> spares.values().forEach(LocalNode::kill));
  private final @Nullable Shim shim;
  private final Set<NodeSpec> running = ConcurrentHashMap.newKeySet();
  private final Set<Integer> blackedOut = ConcurrentHashMap.newKeySet();
  private volatile @Nullable NextBuild upgradedTo;
  private volatile long usualSyncDelayMicros;

  Machines(Testbed bed, Logbook logbook) throws IOException, InterruptedException {
    this.bed = bed;
    this.nodes = bed.nodes();
    this.logbook = logbook;
    this.network = new Network(bed.cluster());
    this.topology = new Topology(bed.cluster(), network);
    bed.catalog().withKeptCode(topology::codeOf);
    this.shim = Shim.compile(bed.folder().resolve("shim")).orElse(null);
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  Network network() {
    return network;
  }

  Topology topology() {
    return topology;
  }

  boolean hasShim() {
    return shim != null;
  }

  void set(NodeSpec node, Shim.Setting setting, long value) throws IOException {
    long usual = setting == Shim.Setting.SYNC_DELAY_MICROS ? usualSyncDelayMicros : 0;
    Objects.requireNonNull(shim).set(node, setting, usual + value);
  }

  /** For the rest of the run. A fault's delay comes on top. */
  void slowEveryDisk(Duration delay) throws IOException {
    usualSyncDelayMicros = TimeUnit.MICROSECONDS.convert(delay);
    for (NodeSpec node : nodes.cluster().nodes()) {
      set(node, Shim.Setting.SYNC_DELAY_MICROS, 0);
    }
  }

  void start(NodeSpec node) {
    process(node)
        .start(
            builder -> {
              List<String> command = builder.command();
              command.set(command.lastIndexOf(node.name()) - 1, topology.fileOf(node).toString());
              NextBuild build = upgradedTo;
              if (build != null) {
                build.runBy(command);
              }
              if (shim != null) {
                shim.preload(node, builder);
              }
            });
    running.add(node);
  }

  boolean isUpgraded() {
    return upgradedTo != null;
  }

  /** Has all nodes switch to another build. One is killed at some stage, and started as before. */
  void upgrade(RandomGenerator random) throws IOException {
    NextBuild build = NextBuild.install(bed);
    build.order(bed.operator());
    String stage = Loops.pick(UPGRADE_STAGES, random);
    awaitUpgrade(stage);
    NodeSpec victim = Loops.pick(List.copyOf(running), random);
    logbook.note("Killing " + victim.name() + " at the stage " + stage);
    kill(victim);
    start(victim);
    awaitUpgrade(UPGRADE_STAGES.getLast());
    upgradedTo = build;
  }

  private void awaitUpgrade(String stage) {
    BooleanSupplier isReached =
        () -> {
          NodeList.Upgrade now = NextBuild.progress(bed.operator());
          return now != null
              && UPGRADE_STAGES.indexOf(
                      now.stage().replace(NodeList.Upgrade.FINISHING, "switching"))
                  >= UPGRADE_STAGES.indexOf(stage);
        };
    if (!Loops.await(isReached, UPGRADE_PATIENCE)) {
      logbook.violation(Violation.HANGS, "No upgrade: " + NextBuild.progress(bed.operator()));
    }
  }

  void kill(NodeSpec node) {
    release(node).kill();
  }

  void stop(NodeSpec node) {
    release(node).stop();
  }

  /** Kills nodes at one instant, and loses what they had in memory or had not synced. */
  void cutPower(List<NodeSpec> victims, RandomGenerator random) throws IOException {
    topology().groups().stream()
        .filter(it -> victims.containsAll(it.replicas()))
        .forEach(it -> blackedOut.add(it.number()));
    victims.stream()
        .flatMap(node -> release(node).process().stream())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    // The same for all, since an entry that outlives the cut on any one of them is not lost.
    int keptBytes = random.nextBoolean() ? 0 : random.nextInt(MOST_TORN_BYTES);
    for (NodeSpec node : victims) {
      forget(node);
      Disks.dropUnsynced(node.data(), keptBytes);
    }
  }

  /** The groups whose replicas have ever all lost power at once. */
  Set<Integer> blackedOut() {
    return Set.copyOf(blackedOut);
  }

  /** Kills a node, and deletes its memory-backed files. */
  void forget(NodeSpec node) throws IOException {
    kill(node);
    for (GroupSpec group : nodes.cluster().groups()) {
      Path raft = GroupsConfig.replicaFolder(node.data(), group.number()).resolve("raft");
      new Mark(Mark.defaultFolder(), raft).erase();
    }
  }

  LocalNode process(NodeSpec node) {
    return nodes.cluster().nodes().contains(node)
        ? nodes.node(node.name())
        : spares.computeIfAbsent(node, this::enrol);
  }

  /** Ends a spare that holds no replica any more, and takes it out of the cluster file. */
  void retire(NodeSpec spare) throws IOException {
    stop(spare);
    forget(spare);
    spares.remove(spare);
    topology.drop(spare);
    PathUtils.deleteDirectory(spare.data());
  }

  /** Reports each node that has ended by itself, and starts it as a supervisor would. */
  synchronized void supervise() {
    for (NodeSpec node : running) {
      if (!process(node).isRunning()) {
        logbook.violation(Violation.UNEXPECTED_EXITS, "See " + process(node).log());
        start(node);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (NodeSpec node : topology.nodes()) {
      forget(node);
    }
    network.close();
    Runtime.getRuntime().removeShutdownHook(onExit);
  }

  private LocalNode enrol(NodeSpec spare) {
    LocalCluster withSpare = LocalCluster.of(topology.fileOf(spare));
    withSpare.createSecrets();
    return withSpare.node(spare.name());
  }

  private synchronized LocalNode release(NodeSpec node) {
    running.remove(node);
    return process(node);
  }
}
