package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.Connection;
import dev.unpick.model.api.Refusal;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.terminal.CommandFailure;
import java.time.Duration;
import java.util.Optional;

/** Ends the wait for a restarted node that has a replica which stays failed. */
final class FailureWatch implements Runnable {
  private static final Duration GAP = Duration.ofSeconds(3);

  private final Connection connection;
  private final String node;
  private long lookedAt = System.nanoTime();
  private Optional<String> found = Optional.empty();

  FailureWatch(Connection connection, String node) {
    this.connection = connection;
    this.node = node;
  }

  @Override
  public void run() {
    if (System.nanoTime() - lookedAt < GAP.toNanos()) {
      return;
    }
    Optional<String> before = found;
    found = failure();
    lookedAt = System.nanoTime();
    if (found.isPresent() && found.equals(before)) {
      throw new CommandFailure(
          "%s cannot run %s. No further node was restarted. Mend that, and restart %s"
              .formatted(node, found.get(), node));
    }
  }

  private Optional<String> failure() {
    try {
      return await(connection.operator().status()).groups().stream()
          .filter(group -> group.replicas().contains(node) && !group.troubles().isEmpty())
          .flatMap(
              group ->
                  Replicas.of(connection, group).replicas().stream()
                      .filter(
                          it -> it.node().equals(node) && it.state() == ReplicaStatus.State.FAILED)
                      .map(it -> group.name() + ": " + it.problem()))
          .findFirst();
    } catch (Refusal _) {
      return Optional.empty(); // The node that was asked may be the one that is starting.
    }
  }
}
