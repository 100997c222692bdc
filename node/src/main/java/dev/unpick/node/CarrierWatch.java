package dev.unpick.node;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Breaks a deadlock of JDK 25. A virtual thread that loads a class keeps its carrier. If all
 * carriers so wait for a platform thread, and that for a monitor whose next owner is a virtual
 * thread, nothing runs again. One more carrier frees them. See journal/starved-carriers.md.
 */
final class CarrierWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CarrierWatch.class);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int MOST_ADDED = 16;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  /** Call it before any virtual thread runs, since no class can be loaded in that deadlock. */
  static void start() throws InterruptedException {
    var watch = new CarrierWatch();
    watch.probe(PATIENCE);
    Thread.ofPlatform().name("carrier-watch").daemon().start(watch::run);
  }

  /** Returns once a new virtual thread has run, and adds carriers until then. */
  void probe(Duration patience) throws InterruptedException {
    int usual = scheduler.getParallelism();
    int added = 0;
    while (!Thread.startVirtualThread(() -> {}).join(patience)) {
      added = Math.min(added + 1, MOST_ADDED);
      scheduler.setParallelism(usual + added);
    }
    if (added > 0) {
      scheduler.setParallelism(usual);
      LOG.warn("No virtual thread could run until {} more carriers were added", added);
    }
  }

  private void run() {
    try {
      while (true) {
        Thread.sleep(PATIENCE);
        probe(PATIENCE);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
