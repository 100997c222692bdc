package dev.unpick.node.replica;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does for its replicas at regular times. */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

  private static final Duration SCRUB_STEP = Duration.ofSeconds(5);

  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("replica-upkeep-", 0).daemon().factory());
  private final Services services;
  private final Map<Integer, Replica> replicas;
  private final Links links;
  private final Foundings foundings;
  private final MovedFolders movedFolders;
  private final Vitals vitals;
  private final CodeExchange codeExchange;
  private final Supplier<Locator> locator;
  private final Runnable startReplicas;

  private final SnapshotRenewals renewals = new SnapshotRenewals();
  private boolean hadReplicas = true;

  Upkeep(
      Services services,
      Map<Integer, Replica> replicas,
      Links links,
      Foundings foundings,
      MovedFolders movedFolders,
      Vitals vitals,
      CodeExchange codeExchange,
      Supplier<Locator> locator,
      Runnable startReplicas) {
    this.services = services;
    this.replicas = replicas;
    this.links = links;
    this.foundings = foundings;
    this.movedFolders = movedFolders;
    this.vitals = vitals;
    this.codeExchange = codeExchange;
    this.locator = locator;
    this.startReplicas = startReplicas;
  }

  void start() {
    PeriodicTasks.repeat(timer, Duration.ZERO, Duration.ofSeconds(1), this::keepUp);
    PeriodicTasks.repeat(timer, NodeMemory.ROUND, NodeMemory.ROUND, services.memory()::rebalance);
    scheduleScrub(services.config().scrubPeriod());
  }

  void stop() {
    timer.shutdown();
  }

  NodeReport.Disk disk() {
    return services.diskSpace().report(movedFolders.areWaiting());
  }

  private void scheduleScrub(Duration period) {
    long step = Math.min(SCRUB_STEP.toMillis(), period.toMillis());
    double share = (double) step / period.toMillis();
    Duration pause = Duration.ofMillis(step);
    PeriodicTasks.repeat(
        timer, pause, pause, () -> replicas.values().forEach(replica -> replica.scrub(share)));
  }

  /** A stuck leader hands over a round later at the earliest. */
  private void tellCulprits() {
    var stuck = new ArrayList<StallDetector.Culprit>();
    replicas.values().stream().map(Replica::culprit).filter(Objects::nonNull).forEach(stuck::add);
    byte[] news = services.quarantine().keepUp(stuck, services.workers().look());
    if (news != null) {
      locator.get().nodes().stream()
          .filter(node -> !node.equals(links.self()))
          .forEach(node -> links.send(node, Lane.CULPRITS, news));
    }
  }

  private void keepUp() {
    services.diskSpace().measure();
    movedFolders.keepUp(disk());
    renewals.keepUp(disk(), services.fetchRoom().isWanted(), replicas.values());
    services.load().measure();
    noteFoundings();

    if (replicas.values().removeIf(Replica::hasLeft)) {
      startReplicas.run();
    }
    Set<String> fellows = new HashSet<>();
    replicas.values().forEach(replica -> fellows.addAll(replica.status().members()));
    fellows.remove(links.self());
    vitals.keepUp(services.replication().takeQuickestWriteNanos(), hasSlowLog(), fellows);
    replicas.values().forEach(Replica::keepUp);
    new LeaderMoves(services, vitals, replicas).keepUp();
    tellCulprits();
    tidySharedLog();
    services.reach().keepUp(fellows);
    codeExchange.keepUp(
        replicas.entrySet().stream()
            .flatMap(it -> fellows(it.getKey(), it.getValue()))
            .filter(node -> !node.equals(links.self()))
            .distinct()
            .toList());
  }

  private boolean hasSlowLog() {
    return replicas.values().stream()
        .map(Replica::log)
        .anyMatch(log -> log != null && log.hasSlowDisk());
  }

  /** During a move, every placed node may be new or dead. */
  private Stream<String> fellows(int group, Replica replica) {
    return Stream.of(
            locator.get().placement().nodesOf(group).stream(),
            replica.status().members().stream(),
            Stream.ofNullable(replica.leader()))
        .flatMap(nodes -> nodes);
  }

  private void tidySharedLog() {
    // With no replica, nothing would ever replace the last entries, which may be erased later.
    if (replicas.isEmpty() && hadReplicas) {
      services.replication().forgetDeparted();
    }
    hadReplicas = !replicas.isEmpty();
    try {
      if (replicas.values().stream().allMatch(replica -> replica.log() != null)) {
        services.replication().tidy();
      }
    } catch (IOException e) {
      LOG.warn("The shared log cannot be started afresh", e);
    }
  }

  void noteFoundings() {
    replicas.values().stream()
        .map(Replica::status)
        .filter(status -> status.appliedIndex() > 0)
        .forEach(status -> foundings.note(status.group()));
    foundings.save();
  }
}
