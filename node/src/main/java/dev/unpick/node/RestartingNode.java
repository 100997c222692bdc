package dev.unpick.node;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.services.Fuel;
import dev.unpick.node.upgrade.LastSwitch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node that stops and starts again for each rollout, in the same process, so that this needs no
 * service manager. For an upgrade the process goes on as another build.
 */
final class RestartingNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestartingNode.class);

  private final Path file;
  private final String name;
  private final boolean drills;
  private volatile Node node;
  private boolean closed;

  RestartingNode(Cluster cluster, String name, boolean drills) throws IOException {
    file = cluster.file();
    this.name = name;
    this.drills = drills;
    node = start(cluster);
  }

  /** Blocks for as long as the node runs. It throws if the node cannot start again. */
  void run() throws IOException {
    do {
      node.awaitRestart();
    } while (restart());
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      node.close();
    }
  }

  private synchronized boolean restart() throws IOException {
    if (closed) {
      return false;
    }
    LOG.info("Restarting, to run what was deployed");
    close();
    node = start(ClusterFile.read(file));
    closed = false;
    return true;
  }

  private synchronized void switchUnlessClosed(List<String> command) {
    if (!closed) {
      switchTo(command);
    }
  }

  private void switchTo(List<String> command) {
    LOG.info("Going on as the build that has replaced this one");
    Logs.end();
    ProcessImage.replaceWith(command);
  }

  private Node start(Cluster cluster) throws IOException {
    LastSwitch.successor(cluster, cluster.nodeOrThrow(name)).ifPresent(this::switchTo);
    Node started = Node.startFromJars(cluster, name, Fuel::refill);
    var _ =
        started
            .switchDue()
            .thenAccept(
                command ->
                    Thread.ofPlatform().name("switch").start(() -> switchUnlessClosed(command)));
    if (drills) {
      started.startDrill(Fuel::refill);
    }
    return started;
  }
}
