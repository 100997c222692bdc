package dev.unpick.node.drill;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import dev.unpick.core.Settings;
import dev.unpick.node.services.Fuel;
import dev.unpick.storage.file.Folders;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Drill} once in a node's life. Repairs and failovers are rare, so without it each
 * would run on code that is still being loaded and compiled. A node that only follows does the
 * first round, and the rest once it leads. It stands still while the machine is busy, or a real
 * repair runs.
 */
public final class DrillThread implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DrillThread.class);
  private static final Duration LEADER_POLL = Duration.ofSeconds(2);
  private static final Duration LOAD_POLL = Duration.ofMillis(250);
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(1);
  private static final double BUSY_LOAD = 0.9;

  /** Leaders go first. A follower cannot see a repair, except by the load. */
  private static final double FOLLOWER_LOAD = 0.8;

  /** A repair has long pauses between its jobs while other nodes are down. */
  private static final Duration AFTER_REPAIR = Duration.ofSeconds(10);

  /** The first rounds gain most. The rest are not worth slowing live writes, so they need room. */
  private static final int FIRST_ROUNDS = 8;

  private static final double ROOMY_LOAD = 0.6;

  /** A leader's one thread is full long before the machine is. */
  private static final double ROOMY_COMMAND_CORES = 0.75;

  /** The optimising compiler takes a method only after it has run many thousand times. */
  private static final int OPTIMISING_ROUNDS = 40;

  /** Each round leaves decisions open, which make the later ones on its stores slower. */
  private static final int ROUNDS_PER_DRILL = 6;

  private final Settings settings;
  private final Path folder;
  private final Runnable warmUp;
  private final BooleanSupplier leads;
  private final BooleanSupplier repairs;
  private final DoubleSupplier commandCores;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final Thread thread;
  private volatile boolean running;
  private volatile boolean cold = true;
  private boolean needsRoom;
  private long loadSeenNanos = System.nanoTime();

  /** The folder is the drill's alone, and is deleted. The warm-up comes before the first round. */
  public DrillThread(
      Settings settings,
      Path folder,
      Runnable warmUp,
      BooleanSupplier leads,
      BooleanSupplier repairs,
      DoubleSupplier commandCores) {
    this.commandCores = commandCores;
    this.settings = settings;
    this.folder = folder;
    this.warmUp = warmUp;
    this.leads = leads;
    this.repairs = repairs;
    thread = Fuel.thread("drill", this::run);
    thread.start();
  }

  public boolean isRunning() {
    return running;
  }

  /** Whether the first round is over, so that all of a leader's code has run. */
  public boolean isWarm() {
    return !cold;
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
      var _ = loadSinceLastAsked();
      pause(LEADER_POLL);
      running = true;
      giveWay();
      warmUp.run();
      practise(0, 1);
      cold = false;
      while (!leads.getAsBoolean()) {
        running = false;
        pause(LEADER_POLL);
      }
      running = true;
      giveWay();
      if (option("UseTransparentHugePages").equals("true")) {
        HeapPages.populate(this::giveWay);
      }
      if (!option("TieredStopAtLevel").equals("1")) {
        for (int round = 1; round < OPTIMISING_ROUNDS; round += ROUNDS_PER_DRILL) {
          practise(round, Math.min(round + ROUNDS_PER_DRILL, OPTIMISING_ROUNDS));
        }
      }
      LOG.info("The drill is done, so a first repair will run on compiled code");
    } catch (CancellationException _) {
      // The node is stopping.
    } catch (RuntimeException | AssertionError | VirtualMachineError | LinkageError e) {
      LOG.warn("The drill failed, so this node's first repair will be slower", e);
    } finally {
      running = false;
    }
  }

  private void practise(int firstRound, int endRound) {
    try (var drill = new Drill(settings, folder, this::giveWay)) {
      for (int round = firstRound; round < endRound; round++) {
        needsRoom = round >= FIRST_ROUNDS;
        drill.round();
      }
    } finally {
      Folders.delete(folder);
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
      while (repairs.getAsBoolean() || isBusy()) {
        pause(repairs.getAsBoolean() ? AFTER_REPAIR : LOAD_POLL);
      }
      loadSeenNanos = System.nanoTime();
    }
  }

  private boolean isBusy() {
    double load = loadSinceLastAsked();
    return needsRoom
        ? load > ROOMY_LOAD || commandCores.getAsDouble() > ROOMY_COMMAND_CORES
        : load > (leads.getAsBoolean() ? BUSY_LOAD : FOLLOWER_LOAD);
  }

  private static double loadSinceLastAsked() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getCpuLoad();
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
