package dev.unpick.lab.bench;

import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.RepairView;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.CommandFailure;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Kills a process at a fixed pace and starts it again at once. It aims at the leaders with the most
 * repair left, and at the coordinator's. Beside that, one whole service is always restarting.
 */
final class Killer {
  private static final int COORDINATOR_EVERY = 5;
  private static final int BUSIEST = 5;
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration RESTART_PATIENCE = Duration.ofMinutes(2);

  private final Testbed bed;
  private final Supplier<RepairView> repair;
  private final Majorities majorities;
  private final Queue<CompletableFuture<Void>> returns = new ConcurrentLinkedQueue<>();
  private final AtomicLong kills = new AtomicLong();
  private final AtomicLong serviceRestarts = new AtomicLong();
  private final List<CompletableFuture<Void>> loops;
  private volatile boolean stopping;

  /** Starts killing. The supplier gives the repair as it was last seen. */
  Killer(
      Testbed bed, Duration pace, Supplier<RepairView> repair, Majorities majorities, long seed) {
    this.bed = bed;
    this.repair = repair;
    this.majorities = majorities;
    this.loops =
        Stream.<Runnable>of(
                () -> killLeaders(pace, new SplittableRandom(seed)),
                () -> restartServices(new SplittableRandom(~seed)))
            .map(loop -> CompletableFuture.runAsync(loop, Thread::startVirtualThread))
            .toList();
  }

  /** Stops killing. What it killed has been started again, but may not be ready. */
  void stop(Figures figures) {
    stopping = true;
    loops.forEach(CompletableFuture::join);
    figures.put("kills", kills.get()).put("service_restarts", serviceRestarts.get());
  }

  /** Returns once every absence has been noted. Call it when the nodes are ready. */
  void awaitReturns() {
    returns.forEach(CompletableFuture::join);
  }

  private void kill(LocalNode node) {
    long from = Span.nowMicros();
    bed.kill(node);
    Runnable watch =
        () -> {
          long deadline = Span.starting(from, RESTART_PATIENCE).toMicros();
          while (!node.isReady() && Span.nowMicros() < deadline) {
            LockSupport.parkNanos(POLL.toNanos());
          }
          majorities.wasDown(node.name(), Span.since(from));
        };
    returns.add(CompletableFuture.runAsync(watch, Thread::startVirtualThread));
  }

  private void killLeaders(Duration pace, SplittableRandom random) {
    for (long due = Span.nowMicros(); !stopping; due = Span.starting(due, pace).toMicros()) {
      int group = kills.get() % COORDINATOR_EVERY == 1 ? Catalog.COORDINATOR : busyGroup(random);
      LocalNode victim = bed.leaderOf(group);
      kill(victim);
      kills.incrementAndGet();
      victim.start();
      LoadGenerator.parkUntil(Span.starting(due, pace).toMicros());
    }
  }

  private int busyGroup(SplittableRandom random) {
    RepairView view = repair.get();
    if (view.partitions().isEmpty()) {
      return 1 + random.nextInt(bed.catalog().partitionCount());
    }
    List<RepairView.Share> shares =
        view.partitions().stream()
            .sorted(
                Comparator.comparingLong(
                    share -> share.tally().published() - share.tally().actionCount()))
            .limit(BUSIEST)
            .toList();
    return shares.get(random.nextInt(shares.size())).partition();
  }

  private void restartServices(SplittableRandom random) {
    List<Deployment> services = bed.catalog().services();
    while (!stopping) {
      Deployment service = services.get(random.nextInt(services.size()));
      List<LocalNode> nodes = bed.nodesOf(service);
      nodes.forEach(this::kill);
      nodes.forEach(LocalNode::start);
      serviceRestarts.incrementAndGet();
      long deadline = Span.starting(Span.nowMicros(), RESTART_PATIENCE).toMicros();
      // Not awaitReady, which fails when the other loop happens to kill one of these.
      while (!stopping && !nodes.stream().allMatch(LocalNode::isReady)) {
        if (Span.nowMicros() > deadline) {
          throw new CommandFailure(service.name() + " did not come back after it was killed.");
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }
}
