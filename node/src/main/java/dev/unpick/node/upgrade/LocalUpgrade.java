package dev.unpick.node.upgrade;

import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.core.topology.UpgradeReport;
import dev.unpick.core.topology.UpgradeReport.State;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.local.HealthProbe;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.topology.LocalTopology;
import dev.unpick.node.topology.TopologyAgent;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in upgrades: it has the new build check the node, and switches to it once that is
 * decided. One thread does the work, and any may ask how far it has got.
 */
public final class LocalUpgrade implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalUpgrade.class);
  private static final Duration QUIET = Duration.ofSeconds(1);
  private static final Duration BUSY = Duration.ofMillis(100);

  private final NodeSpec self;
  private final CompletableFuture<List<String>> switchDue = new CompletableFuture<>();

  /** The serial of the upgrade that has brought this process, or 0. */
  private final long switchedFor;

  private volatile UpgradeReport report = UpgradeReport.NONE;
  private volatile boolean isLeaving;
  private volatile Optional<String> trouble = Optional.empty();
  private volatile @Nullable Thread thread;
  private @Nullable Check check;

  /** What peers have told of an upgrade whose decision this node has missed. */
  private @Nullable Upgrade missed;

  /** The last upgrade with which this node's {@link LastSwitch} was compared. */
  private @Nullable Upgrade compared;

  /** One run of the new build's check, and what it depends on. */
  private record Check(long serial, List<Object> basis, FutureTask<BuildCheck.Passed> result) {}

  public LocalUpgrade(NodeSpec self) throws IOException {
    this.self = self;
    switchedFor =
        LastSwitch.read(self.data())
            .filter(last -> !last.replaced().contains(RunningBuild.DIGEST))
            .map(LastSwitch::serial)
            .orElse(0L);
  }

  public void start(TopologyAgent agent, Groups groups) {
    thread = Thread.ofVirtual().name("upgrade").start(() -> run(agent, groups));
  }

  public UpgradeReport report() {
    return report;
  }

  public long switchedFor() {
    return switchedFor;
  }

  /** From then on its leaders start no outside effect, whose outcome the switch would lose. */
  public boolean isLeaving() {
    return isLeaving;
  }

  /** Why it stays on a build that the cluster has left, if that is so. */
  public Optional<String> trouble() {
    return trouble;
  }

  /** Gives the command that is to replace this process. */
  public CompletableFuture<List<String>> switchDue() {
    return switchDue;
  }

  @Override
  public void close() {
    Thread running = thread;
    if (running != null) {
      running.interrupt();
    }
  }

  private void run(TopologyAgent agent, Groups groups) {
    // Now, since the jars may be replaced while this runs.
    LOG.debug("This build is {}", RunningBuild.DIGEST);
    Folders.delete(scratch());
    try {
      while (!switchDue.isDone()) {
        Upgrade upgrade = agent.local().current().upgrade();
        try {
          follow(upgrade, agent, groups);
        } catch (IOException | RuntimeException e) {
          LOG.warn("This node cannot go on with the upgrade yet", e);
          Thread.sleep(QUIET);
        }
        Thread.sleep(upgrade != null && upgrade.isOpen() ? BUSY : QUIET);
      }
    } catch (InterruptedException _) {
      endCheck();
    }
  }

  private void follow(@Nullable Upgrade known, TopologyAgent agent, Groups groups)
      throws IOException, InterruptedException {
    if (known != null && !known.equals(compared) && RunningBuild.DIGEST.equals(known.from())) {
      LastSwitch.withdrawUnless(self.data(), known);
      compared = known;
    }
    Upgrade upgrade = known == null ? null : withMissedDecision(known, agent);
    if (upgrade == null || !(upgrade.isOpen() || upgrade.isDecided())) {
      endCheck();
      trouble = Optional.empty();
    } else if (switchedFor == upgrade.serial()
        || (upgrade.isDecided() && !RunningBuild.DIGEST.equals(upgrade.from()))) {
      report = new UpgradeReport(upgrade.serial(), State.SWITCHED, "");
    } else {
      BuildCheck.Passed passed = passed(upgrade, agent.local(), groups);
      if (passed != null && upgrade.isDecided()) {
        LastSwitch.save(self.data(), upgrade, passed.digest());
        LOG.info("Switching to the build {}", upgrade.build());
        isLeaving = true;
        Departure.of(upgrade.serial(), agent, groups, state -> report = state).await();
        switchDue.complete(passed.command());
      }
    }
  }

  /** Null until the check has passed for the files as they are now. */
  private BuildCheck.@Nullable Passed passed(Upgrade upgrade, LocalTopology local, Groups groups)
      throws InterruptedException {
    var build = new InstalledBuild(local.file(), upgrade.build());
    // Once it is decided, a new check would only keep this node behind the others.
    if (check == null
        || check.serial != upgrade.serial()
        || (!check.basis.equals(build.state())
            && !(upgrade.isDecided() && report.state() == State.READY))) {
      endCheck();
      var result = new FutureTask<>(() -> check(upgrade, build, groups));
      check = new Check(upgrade.serial(), build.state(), result);
      report = new UpgradeReport(upgrade.serial(), State.CHECKING, "");
      trouble = Optional.empty();
      Thread.ofVirtual().name("upgrade-check").start(result);
    }
    if (!check.result.isDone()) {
      return null;
    }
    try {
      BuildCheck.Passed passed = check.result.get();
      if (upgrade.isDecided() && !passed.digest().equals(upgrade.to())) {
        refuse(upgrade, "The other nodes have another build under that name");
        return null;
      }
      report = new UpgradeReport(upgrade.serial(), State.READY, passed.digest());
      return passed;
    } catch (ExecutionException e) {
      refuse(upgrade, String.valueOf(e.getCause() == null ? e : e.getCause().getMessage()));
      return null;
    }
  }

  private void refuse(Upgrade upgrade, String why) {
    if (report.state() != State.REFUSED) {
      LOG.warn("This node cannot switch to the build {}: {}", upgrade.build(), why);
    }
    report = new UpgradeReport(upgrade.serial(), State.REFUSED, why);
    trouble =
        Optional.of(ClusterStatus.CANNOT_SWITCH + upgrade.build() + ": " + why)
            .filter(_ -> upgrade.isDecided());
  }

  private BuildCheck.Passed check(Upgrade upgrade, InstalledBuild build, Groups groups)
      throws IOException, InterruptedException {
    if (!RunningBuild.DIGEST.equals(upgrade.from())) {
      throw new IllegalArgumentException(
          "It runs another build than the node that took the order. Restart all nodes on one");
    }
    build.require();
    Path stores = Folders.createPrivate(scratch()).resolve(Folders.uniqueName(""));
    try {
      groups.checkpointInto(Folders.createPrivate(stores));
      BuildCheck.Passed passed = build.check(self, stores);
      if (passed.digest().equals(upgrade.from())) {
        throw new IllegalArgumentException("That is the build which it runs now");
      }
      return passed;
    } finally {
      Folders.delete(stores);
    }
  }

  /** Nodes of two builds may be unable to link, so one that was away asks its peers over HTTP. */
  private Upgrade withMissedDecision(Upgrade known, TopologyAgent agent) {
    if (!known.isOpen() || known.isDecided()) {
      return known;
    }
    Upgrade told = missed != null && missed.serial() == known.serial() ? missed : null;
    if (told == null && !agent.isPolled()) {
      Cluster layout = agent.local().layout();
      told =
          layout.nodes().stream()
              .flatMap(peer -> HealthProbe.buildAfter(known.serial(), layout, peer).stream())
              .findFirst()
              .map(digest -> known.checkedAs(digest).in(Upgrade.Stage.SWITCHING, List.of()))
              .orElse(null);
      missed = told;
    }
    return told == null ? known : told;
  }

  private void endCheck() {
    if (check != null) {
      check.result.cancel(true);
      check = null;
    }
  }

  private Path scratch() {
    return self.data().resolve("upgrade-check");
  }
}
