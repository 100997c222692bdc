package dev.unpick.node.deploy;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.model.Catalog;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Rollout;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.config.Installation;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.services.ServiceJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in rollouts, from its start until it stops. Thread-safe. */
public final class LocalRollout {
  private static final Logger LOG = LoggerFactory.getLogger(LocalRollout.class);

  private final NodeSpec self;
  private final KeptCode kept;
  private final Installation installation;

  private final List<Long> runningContents;
  private final Cluster started;

  /** Null if it has started with a deployment. */
  private final @Nullable OwnFiles ownFiles;

  private final CompletableFuture<Boolean> restartDue = new CompletableFuture<>();
  private volatile Cluster own;

  /** The one whose file lies over this machine's. */
  private volatile @Nullable Rollout running;

  /** The serials of those that this node checked with the others, and so awaits its turn for. */
  private final Set<Long> checkedInTime = ConcurrentHashMap.newKeySet();

  /** The serial of the one that the next start takes up. */
  private volatile long accepted;

  /** The serial of one that the cluster has, and that it cannot run. */
  private volatile long refused;

  private volatile Optional<String> passedOver;
  private long proposed;
  private boolean hasNotedOwnFiles;
  private @Nullable Rollout examined;
  private volatile NodeReport.Code code = NodeReport.Code.NONE;

  /** Unpacks the jars of the rollout that the node is to start with, if there is one. */
  public LocalRollout(Cluster own, NodeSpec self) throws IOException {
    this.own = own;
    this.self = self;
    kept = new KeptCode(self.data());
    installation = new Installation(own);
    passedOver = AcceptedRollout.whyPassedOver(own, self);
    AcceptedRollout accepted = AcceptedRollout.read(self.data()).orElse(null);
    if (accepted != null) {
      LOG.info(
          "Running the jars, services and connectors that were deployed, and not those in {}",
          own.file());
      running = accepted.rollout();
    }
    started = accepted == null ? own : unpack(accepted.rollout());
    runningContents = AcceptedRollout.contentsOf(started);
    ownFiles = accepted == null ? OwnFiles.after(self.data(), runningContents) : null;
  }

  /** What the node starts with. */
  public Cluster started() {
    return started;
  }

  /** Whether it runs a deployment, and not the machine's own services. */
  public boolean isDeployed() {
    return running != null;
  }

  /** Why it has not taken up a change to the machine's own files, if that is so. */
  public Optional<String> trouble() {
    return passedOver;
  }

  /** Takes up an edit to the machine's own file. */
  public void takeUp(Cluster edited) {
    own = edited;
  }

  /** The machine's file as it is now, with the rollout that the node runs. */
  public Cluster file() {
    Rollout rollout = running;
    return rollout == null ? own : AcceptedRollout.over(own, rollout, self.data());
  }

  /** The machine's file with the last rollout, which this node may have yet to run. */
  public Cluster deployedIn(ClusterTopology topology) {
    Rollout rollout = topology.rollout();
    return rollout == null ? file() : AcceptedRollout.over(own, rollout, self.data());
  }

  public NodeReport.Code code() {
    return code;
  }

  /** Whether a restart could bring other services, handlers or tables. */
  public boolean mayChange() {
    NodeReport.Stage stage = code.stage();
    return stage == NodeReport.Stage.FETCHING
        || stage == NodeReport.Stage.READY
        || installation.hasChanged();
  }

  /** Whether the cluster has deployed something while this node was away, or had another disk. */
  public boolean hasMissed(ClusterTopology topology) {
    Rollout deployed = topology.rollout();
    return deployed != null
        && !isSame(deployed, running)
        && !checkedInTime.contains(deployed.serial());
  }

  /** Whether it knows a deployment as the last, and runs it or awaits its turn for it. */
  public boolean keepsUpWith(long serial, ClusterTopology topology) {
    Rollout deployed = topology.rollout();
    return deployed != null && deployed.serial() == serial && !hasMissed(topology);
  }

  /** A node that cannot run what it has missed leads the coordinator, which can deploy anew. */
  public boolean bars(int group, ClusterTopology topology) {
    Rollout deployed = topology.rollout();
    return deployed != null
        && hasMissed(topology)
        && (group != Catalog.COORDINATOR || refused != deployed.serial());
  }

  /** Whether a file has other connectors than were deployed. */
  public static boolean takesConnectorsBack(Cluster own, Rollout rollout, Path data) {
    return !AcceptedRollout.over(own, rollout, data).connectors().equals(own.connectors());
  }

  /** Makes a machine's files the deployment of a restored node, which tells the others of it. */
  public static void install(Cluster own, NodeSpec node, long serial) throws IOException {
    var rollout = new Rollout(serial, Fingerprint.of(own.jars()), own.source());
    new KeptCode(node.data())
        .store(rollout.release(), KeptCode.pack(rollout.release(), own.jars()));
    new LocalRollout(own, node).save(rollout);
    TopologyCache.save(node.data(), ClusterTopology.withOnly(rollout));
  }

  private static boolean isSame(Rollout one, @Nullable Rollout other) {
    return other != null && one.serial() == other.serial();
  }

  /** The controller says that it is this node's turn. */
  public void restartFor(long serial) {
    if (accepted == serial
        && code.equals(new NodeReport.Code(serial, NodeReport.Stage.READY, null))) {
      restartDue.complete(true);
    }
  }

  /** For a node that holds nothing, and so needs no turn. */
  public void restartNow() {
    restartDue.complete(true);
  }

  public void awaitRestart() {
    restartDue.join();
  }

  /**
   * Makes the checks of a start, on a release that is kept here.
   *
   * @throws IllegalArgumentException naming why this node could not start with it
   */
  public void check(Rollout rollout) throws IOException {
    check(rollout, false);
  }

  private synchronized void check(Rollout rollout, boolean isDeployed) throws IOException {
    // A running node passes over a mistake in its file, which would end it at the restart.
    var _ = ClusterFile.read(own.file());
    Cluster next = unpack(rollout);
    var _ =
        Preflight.of(
            next, self, ServiceJar.loadAll(next.jars()), isDeployed, new KeptCode(self.data()));
  }

  /** Once a second. Returns whether {@link #file} may have changed. */
  public synchronized boolean keepUp(ClusterTopology topology, Runnable fetchCode)
      throws IOException {
    if (ownFiles != null && !hasNotedOwnFiles) {
      ownFiles.save(self.data());
      hasNotedOwnFiles = true;
    }
    Rollout wanted = topology.latestRollout();
    if (wanted == null) {
      code = NodeReport.Code.NONE;
      examined = null;
      return false;
    }
    if (!wanted.equals(examined) || code.stage() == NodeReport.Stage.FETCHING) {
      if (topology.awaitsChecks() && !hasMissed(topology)) {
        checkedInTime.add(wanted.serial());
      }
      proposed = topology.awaitsChecks() ? wanted.serial() : proposed;
      examine(wanted, fetchCode);
      examined = wanted;
      if (code.stage() == NodeReport.Stage.REFUSED && !topology.awaitsChecks()) {
        refused = wanted.serial();
      }
      accepted = 0;
    }
    if (topology.awaitsChecks() || wanted.serial() != code.serial()) {
      return false;
    }
    boolean changed = accept(wanted);
    if (hasMissed(topology)) {
      // It leads nothing, and its turn may never come while another node is down.
      restartFor(wanted.serial());
    }
    return changed;
  }

  private void examine(Rollout wanted, Runnable fetchCode) throws IOException {
    if (!Files.exists(kept.fileOf(wanted.release()))) {
      code = new NodeReport.Code(wanted.serial(), NodeReport.Stage.FETCHING, null);
      fetchCode.run();
      return;
    }
    try {
      if (AcceptedRollout.contentsOf(unpack(wanted)).equals(runningContents)) {
        code = new NodeReport.Code(wanted.serial(), NodeReport.Stage.RUNNING, null);
      } else {
        requireNoRival(wanted);
        check(wanted, true); // The node that took the order has checked what is new.
        code = new NodeReport.Code(wanted.serial(), NodeReport.Stage.READY, null);
      }
    } catch (IllegalArgumentException e) {
      LOG.warn("This node cannot run what was deployed: {}", e.getMessage());
      code =
          new NodeReport.Code(
              wanted.serial(), NodeReport.Stage.REFUSED, String.valueOf(e.getMessage()));
    }
  }

  /** Nothing shows whether files that were replaced by hand came before a missed deployment. */
  private void requireNoRival(Rollout wanted) {
    if (running == null
        && ownFiles != null
        && ownFiles.wereReplaced()
        && proposed != wanted.serial()) {
      throw new IllegalArgumentException(
          "Its jars, services or connectors were replaced by hand, and the cluster has a deployment"
              + " that it had not heard of. Run `unpick deploy` with those that you want");
    }
  }

  private boolean accept(Rollout wanted) throws IOException {
    boolean runsIt = code.stage() == NodeReport.Stage.RUNNING;
    if (accepted == wanted.serial() || !(runsIt || code.stage() == NodeReport.Stage.READY)) {
      return false;
    }
    if (!isSame(wanted, running)) {
      save(wanted);
    }
    if (runsIt) {
      running = wanted;
    }
    accepted = wanted.serial();
    return runsIt;
  }

  private void save(Rollout wanted) throws IOException {
    new AcceptedRollout(wanted, AcceptedRollout.contentsOf(own)).save(self.data());
    passedOver = Optional.empty();
  }

  private Cluster unpack(Rollout rollout) throws IOException {
    return AcceptedRollout.unpack(own, rollout, self.data());
  }
}
