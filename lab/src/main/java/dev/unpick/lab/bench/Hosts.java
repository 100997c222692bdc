package dev.unpick.lab.bench;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.lab.load.Span;
import dev.unpick.node.auth.Founders;
import dev.unpick.node.config.Cluster;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Nodes on other machines. The run has no way in there, so it asks its user and waits. */
final class Hosts {
  private static final Duration PATIENCE = Duration.ofHours(1);
  private static final Duration POLL = Duration.ofMillis(500);

  private Hosts() {}

  static void awaitStart(Cluster cluster, Access access, Terminal terminal) {
    try {
      Founders.permit(cluster);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    terminal.say(
"""
Copy %s to the same path on each host. Host number N needs, of the data, only data/nN or data/nN-*.
Then run there: unpick up %s\
"""
            .formatted(cluster.file().getParent(), cluster.file()));
    awaitAnswers(access, terminal);
  }

  /** Returns once every node answers, and every group has a leader. */
  static void awaitAnswers(Access access, Terminal terminal) {
    try (UnpickClient client = access.connect().connectWithin(PATIENCE).connect()) {
      Operator waiting = client.operator(access.operatorToken());
      await(
          () -> {
            ClusterStatus status = UnpickClient.await(waiting.status());
            long up = status.nodes().stream().filter(ClusterStatus.Node::up).count();
            terminal.progress(up + " of " + status.nodes().size() + " nodes answer");
            return status.allLed() && up == status.nodes().size();
          });
    }
  }

  static void awaitReturn(Cluster cluster, Terminal terminal) {
    terminal.say(
"""
Run on each host: unpick down %s
Then replace the folders in %s with the hosts' own. The check needs one replica of each
group: its data/*/group-*/store, and the files directly in that data/*.\
"""
            .formatted(cluster.file(), cluster.file().resolveSibling("data")));
    awaitSignal(cluster.file().resolveSibling("returned"), terminal);
  }

  /** A file that is being copied exists before it is whole, so its user says when it is. */
  static void awaitSignal(Path file, Terminal terminal) {
    terminal.say("When that is done, create the file " + file);
    await(() -> Files.exists(file));
  }

  private static void await(BooleanSupplier condition) {
    long deadline = Span.starting(Span.nowMicros(), PATIENCE).toMicros();
    while (!condition.getAsBoolean()) {
      if (Span.nowMicros() > deadline) {
        throw new CommandFailure("That did not happen within an hour.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
