package dev.unpick.node;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.ProcessLocale;
import dev.unpick.node.replica.StopLimits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.slf4j.LoggerFactory;

/** A node's process. SIGTERM is a planned stop. */
public final class NodeMain {
  private static final int MISTAKE = 2;
  private static final int BROKEN = 70;
  private static final int HALT_SECONDS = 10;

  /** Ready beforehand, for a heap that has no room even for a line of the log. */
  private static final byte[] LAST_WORDS =
      "{\"level\":\"ERROR\",\"message\":\"Stopping, since the heap is full (OutOfMemoryError)\"}\n"
          .getBytes(StandardCharsets.UTF_8);

  private NodeMain() {}

  public static void main(String[] arguments) throws InterruptedException {
    ProcessLocale.pin();
    if (arguments.length != 2) {
      System.err.println("Give the cluster file and the node's name");
      System.exit(MISTAKE);
    }
    var prepared = new FutureTask<>(NodeMain::prepareBeside);
    Thread.ofPlatform().name("head-start").start(prepared);
    try {
      Cluster cluster;
      try {
        cluster = ClusterFile.read(Path.of(arguments[0]));
      } finally {
        prepared.get();
      }
      HeadStart.withJson();
      var node = new RestartingNode(cluster, arguments[1], true);
      stopOnExit(node::close, StopLimits.EXIT);
      node.run();
    } catch (IOException | IllegalArgumentException e) {
      Logs.end();
      System.err.println(e.getMessage());
      System.exit(MISTAKE);
    } catch (ExecutionException e) {
      throw new IllegalStateException("The process could not be set up", e);
    }
    new CountDownLatch(1).await();
  }

  /** Reading the cluster file needs none of this: it logs nothing, and looks up no name. */
  private static boolean prepareBeside() throws InterruptedException {
    // A peer may move, and the JDK would remember its address, or that it had none, for up to 30 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    prepareProcess();
    return true;
  }

  /** The start cache's training run does this too, so that it is quick. */
  public static void prepareProcess() throws InterruptedException {
    Logs.toStandardOutputAsJson();
    Thread.setDefaultUncaughtExceptionHandler(NodeMain::halt);
    HeadStart.withoutJson();
    HeapWatch.start();
    CarrierWatch.start();
  }

  /** The process ends within the limit, even if its disk hangs. */
  static void stopOnExit(Runnable closing, Duration limit) {
    // Now, since a halt may find the heap full.
    Alarm.endProcessIn(0);
    Runnable hook =
        () -> {
          Alarm.endProcessIn((int) limit.toSeconds());
          stop(closing, limit.minusSeconds(1));
          Logs.end();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook));
  }

  /** The process exits when this returns. Cutting a stop short is as safe as a crash. */
  static void stop(Runnable closing, Duration limit) {
    try {
      if (!Thread.ofPlatform().name("planned-stop").start(closing).join(limit)) {
        LoggerFactory.getLogger(NodeMain.class)
            .warn("Exiting, although the stop has not ended after {} s", limit.toSeconds());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A node without one of its threads would look alive and serve nobody. Its replicas take over.
   */
  private static void halt(Thread thread, Throwable failure) {
    try {
      Alarm.endProcessIn(HALT_SECONDS);
      LoggerFactory.getLogger(NodeMain.class)
          .error("Stopping, since the thread {} failed", thread.getName(), failure);
      Logs.end();
    } catch (OutOfMemoryError _) {
      System.out.write(LAST_WORDS, 0, LAST_WORDS.length);
      System.out.flush();
    } finally {
      Runtime.getRuntime().halt(BROKEN);
    }
  }
}
