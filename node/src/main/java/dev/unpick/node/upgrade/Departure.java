package dev.unpick.node.upgrade;

import dev.unpick.core.topology.UpgradeReport;
import dev.unpick.core.topology.UpgradeReport.State;
import dev.unpick.model.api.Attempt;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.local.HealthProbe;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.topology.TopologyAgent;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Brings a node to the moment at which all nodes switch. It serves writes throughout. Every node
 * must still be there to commit the outcomes of the others' last outside effects. If one has left
 * all the same, as while this node was paused, the wait ends: the cluster is split until this node
 * follows, and an outcome may have no leader to go to.
 */
record Departure(long serial, Host host, Consumer<UpgradeReport> reports) {
  private static final Duration PATIENCE =
      Duration.of(Attempt.MAX_DURATION_MICROS, ChronoUnit.MICROS).plusSeconds(5);
  private static final Duration POLL = Duration.ofMillis(50);

  /** For the others to ask this node once more, and for attempts that were being committed. */
  private static final Duration GRACE = Duration.ofMillis(200);

  /** The node that is leaving, and its peers. */
  interface Host {
    /** All of the cluster's, this one too. */
    List<String> nodes();

    /** Saves what makes its next start quick. */
    void pack();

    boolean hasOpenAttempts();

    /** Over the link. It also tells that node of the decision. */
    CompletableFuture<UpgradeReport> ask(String node);

    /** Over HTTP, which works between two builds. */
    boolean hasSwitched(String node);
  }

  static Departure of(
      long serial, TopologyAgent agent, Groups groups, Consumer<UpgradeReport> reports) {
    agent.local().saveCopy();
    return new Departure(serial, new RunningHost(serial, agent, groups), reports);
  }

  private record RunningHost(long serial, TopologyAgent agent, Groups groups) implements Host {
    @Override
    public List<String> nodes() {
      return agent.local().layout().nodes().stream().map(NodeSpec::name).toList();
    }

    @Override
    public void pack() {
      groups.snapshotAll();
    }

    @Override
    public boolean hasOpenAttempts() {
      return groups.hasOpenAttempts();
    }

    @Override
    public CompletableFuture<UpgradeReport> ask(String node) {
      return agent.askAboutUpgrade(node);
    }

    @Override
    public boolean hasSwitched(String node) {
      Cluster layout = agent.local().layout();
      return layout.nodes().stream()
          .filter(it -> it.name().equals(node))
          .anyMatch(it -> HealthProbe.buildAfter(serial, layout, it).isPresent());
    }
  }

  void await() throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    reports.accept(new UpgradeReport(serial, State.DRAINING, ""));
    Set<String> awaited = ConcurrentHashMap.newKeySet();
    awaited.addAll(host.nodes());
    ask(awaited);
    host.pack();
    Thread.sleep(GRACE);
    var hasOneLeft = CompletableFuture.completedFuture(false);
    while (!awaited.isEmpty() && System.nanoTime() - deadline < 0) {
      if (!host.hasOpenAttempts()) {
        reports.accept(new UpgradeReport(serial, State.DRAINED, ""));
      }
      if (hasOneLeft.isDone()) {
        if (hasOneLeft.join()) {
          break;
        }
        hasOneLeft = CompletableFuture.supplyAsync(this::hasOneLeft, Thread::startVirtualThread);
      }
      ask(awaited);
      Thread.sleep(POLL);
    }
    Thread.sleep(GRACE);
  }

  /** Whether a peer runs the new build, and cannot link with this one. */
  private boolean hasOneLeft() {
    return host.nodes().stream()
        .filter(host::hasSwitched)
        .anyMatch(peer -> host.ask(peer).handle((it, _) -> it == null).join());
  }

  /** A node that is silent, or has no check to go by, catches up by itself. */
  private void ask(Set<String> awaited) {
    List<CompletableFuture<Boolean>> answers =
        awaited.stream()
            .map(
                node ->
                    host.ask(node)
                        .handle((it, _) -> (it == null || !isOnItsWay(it)) && awaited.remove(node)))
            .toList();
    answers.forEach(CompletableFuture::join);
  }

  private boolean isOnItsWay(UpgradeReport report) {
    return report.serial() == serial
        && (report.state() == State.READY || report.state() == State.DRAINING);
  }
}
