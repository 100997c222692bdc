package dev.unpick.node;

import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.services.Fuel;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node that stops and starts again for each rollout, in the same process, so that this needs no
 * service manager.
 */
final class RestartingNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestartingNode.class);

  private final Path file;
  private final String name;
  private final boolean drills;
  private volatile Node node;
  private boolean closed;

  RestartingNode(Path file, String name, boolean drills) throws IOException {
    this.file = file;
    this.name = name;
    this.drills = drills;
    node = start();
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
    node = start();
    closed = false;
    return true;
  }

  private Node start() throws IOException {
    Node started = Node.startFromJars(ClusterFile.read(file), name, Fuel::refill);
    if (drills) {
      started.startDrill(Fuel::refill);
    }
    return started;
  }
}
