package dev.unpick.node.upgrade;

import dev.unpick.core.topology.UpgradeReport;
import dev.unpick.core.topology.UpgradeReport.State;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.node.config.NodeSpec;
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
 * must still be there to commit the outcomes of the others' last outside effects.
 */
record Departure(
    Upgrade upgrade, TopologyAgent agent, Groups groups, Consumer<UpgradeReport> reports) {
  private static final Duration PATIENCE =
      Duration.of(Attempt.MAX_DURATION_MICROS, ChronoUnit.MICROS).plusSeconds(5);
  private static final Duration POLL = Duration.ofMillis(50);

  /** For the others to ask this node once more, and for attempts that were being committed. */
  private static final Duration GRACE = Duration.ofMillis(200);

  void await() throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    reports.accept(new UpgradeReport(upgrade.serial(), State.DRAINING, ""));
    agent.local().saveCopy();
    Set<String> awaited = ConcurrentHashMap.newKeySet();
    agent.local().layout().nodes().stream().map(NodeSpec::name).forEach(awaited::add);
    ask(awaited); // This also tells them of the decision.
    groups.snapshotAll();
    Thread.sleep(GRACE);
    while (!awaited.isEmpty() && System.nanoTime() - deadline < 0) {
      if (!groups.hasOpenAttempts()) {
        reports.accept(new UpgradeReport(upgrade.serial(), State.DRAINED, ""));
      }
      ask(awaited);
      Thread.sleep(POLL);
    }
    Thread.sleep(GRACE);
  }

  /** A node that is silent, or has no check to go by, catches up by itself. */
  private void ask(Set<String> awaited) {
    List<CompletableFuture<Boolean>> answers =
        awaited.stream()
            .map(
                node ->
                    agent
                        .askAboutUpgrade(node)
                        .handle((it, _) -> (it == null || !isOnItsWay(it)) && awaited.remove(node)))
            .toList();
    answers.forEach(CompletableFuture::join);
  }

  private boolean isOnItsWay(UpgradeReport report) {
    return report.serial() == upgrade.serial()
        && (report.state() == State.READY || report.state() == State.DRAINING);
  }
}
