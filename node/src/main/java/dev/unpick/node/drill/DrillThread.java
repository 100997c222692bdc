package dev.unpick.node.drill;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import dev.unpick.core.Settings;
import dev.unpick.storage.file.Folders;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Drill} once in a node's life, after it has begun to lead. Repairs are rare, so
 * without it each would run on code that is still being loaded and compiled. It stands still while
 * the machine is busy, or a real repair runs.
 */
public final class DrillThread implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DrillThread.class);
  private static final Duration LEADER_POLL = Duration.ofSeconds(2);
  private static final Duration LOAD_POLL = Duration.ofMillis(250);
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);
  private static final double BUSY_LOAD = 0.9;

  /** The first rounds gain most. The rest are not worth slowing live writes, so they need room. */
  private static final int FIRST_ROUNDS = 8;

  private static final double ROOMY_LOAD = 0.6;

  /** The optimising compiler takes a method only after it has run many thousand times. */
  private static final int OPTIMISING_ROUNDS = 40;

  private static final int QUICK_ROUNDS = 1;

  private final Settings settings;
  private final Path folder;
  private final BooleanSupplier leads;
  private final BooleanSupplier repairs;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final Thread thread;
  private volatile boolean running;
  private double mostLoad = BUSY_LOAD;
  private long loadSeenNanos = System.nanoTime();

  /** The folder is the drill's alone, and is deleted. */
  public DrillThread(
      Settings settings, Path folder, BooleanSupplier leads, BooleanSupplier repairs) {
    this.settings = settings;
    this.folder = folder;
    this.leads = leads;
    this.repairs = repairs;
    thread = Thread.ofPlatform().name("drill").daemon().start(this::run);
  }

  public boolean isRunning() {
    return running;
  }

  /** Waits only briefly: a stuck drill must not hold a stop up. The next start cleans after it. */
  @Override
  public void close() {
    closing.countDown();
    try {
      var _ = thread.join(CLOSE_PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try {
      Folders.delete(folder);
      do {
        pause(LEADER_POLL);
      } while (!leads.getAsBoolean());
      running = true;
      if (option("UseTransparentHugePages").equals("true")) {
        HeapPages.populate(this::giveWay);
      }
      int rounds = option("TieredStopAtLevel").equals("1") ? QUICK_ROUNDS : OPTIMISING_ROUNDS;
      try (var drill = new Drill(settings, folder, this::giveWay)) {
        for (int round = 0; round < rounds; round++) {
          mostLoad = round < FIRST_ROUNDS ? BUSY_LOAD : ROOMY_LOAD;
          drill.round();
        }
        LOG.info("The drill is done, so a first repair will run on compiled code");
      } finally {
        Folders.delete(folder);
      }
    } catch (CancellationException _) {
      // The node is stopping.
    } catch (RuntimeException | AssertionError | VirtualMachineError | LinkageError e) {
      LOG.warn("The drill failed, so this node's first repair will be slower", e);
    } finally {
      running = false;
    }
  }

  private static String option(String name) {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption(name)
        .getValue();
  }

  private void giveWay() {
    pause(Duration.ZERO);
    if (System.nanoTime() - loadSeenNanos > LOAD_POLL.toNanos()) {
      var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
      while (system.getCpuLoad() > mostLoad || repairs.getAsBoolean()) {
        pause(LOAD_POLL);
      }
      loadSeenNanos = System.nanoTime();
    }
  }

  private void pause(Duration time) {
    try {
      if (!closing.await(time.toNanos(), TimeUnit.NANOSECONDS)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new CancellationException("The node is stopping");
  }
}
