package dev.unpick.cli.cluster;

import dev.unpick.cli.access.Connection;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.time.Duration;
import java.util.List;

/** Waits after a start, so that the next command finds the new jars running. */
final class Activation {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL_GAP = Duration.ofMillis(100);

  private Activation() {}

  /** Returns the last status that it saw. */
  static ClusterStatus await(Terminal terminal, Connection connection) throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      ClusterStatus status = UnpickClient.await(connection.operator().status());
      List<String> waiting =
          status.groups().stream()
              .filter(
                  group ->
                      group.leader() == null
                          || group.troubles().contains(ClusterStatus.AWAITS_ACTIVATION))
              .map(ClusterStatus.Group::name)
              .toList();
      if (waiting.isEmpty()) {
        return status;
      }
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        terminal.warn(
            "New code may not be active yet in " + Words.some(waiting) + ". See unpick status");
        return status;
      }
      Thread.sleep(POLL_GAP);
    }
  }
}
