package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;
import static java.util.Objects.requireNonNull;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.NodeList;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick upgrade}. */
@Command(
    name = "upgrade",
    description =
        "Have every node check another build of Unpick, and then switch to it together. Writes"
            + " wait for a few seconds.")
public final class UpgradeCommand extends ConnectedCommand {
  private static final Duration SWITCH_PATIENCE = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(
      arity = "0..1",
      paramLabel = "BUILD",
      description = "Its folder's name in builds/, beside each node's cluster file.")
  private @Nullable String build;

  @Mixin private ReasonOption reason = new ReasonOption();

  @Option(names = "--cancel", description = "Give up the upgrade that is under way.")
  private boolean cancels;

  @Option(
      names = "--no-wait",
      description = "Return once the order is stored. The upgrade goes on either way.")
  private boolean detached;

  @Override
  protected NodeList run(Terminal terminal, Connection connection) throws InterruptedException {
    if (cancels == (build != null)) {
      throw new CommandFailure("Give the name of a build, or --cancel");
    }
    NodeList list =
        await(
            build == null
                ? connection.operator().cancelUpgrade(reason.text())
                : connection.operator().upgrade(build, reason.text()));
    if (cancels || detached) {
      terminal.say(upgradeOf(list).text());
      return list;
    }
    list = follow(terminal, connection, list);
    if (!upgradeOf(list).stage().equals("done") || !upgradeOf(list).build().equals(build)) {
      throw new CommandFailure(upgradeOf(list).text());
    }
    awaitEveryNode(terminal, connection);
    terminal.say(
        "Every node runs %s. Have your service manager and your own commands start that build too."
            .formatted(build));
    return list;
  }

  private static NodeList.Upgrade upgradeOf(NodeList list) {
    return requireNonNull(list.upgrade());
  }

  private static NodeList follow(Terminal terminal, Connection connection, NodeList ordered)
      throws InterruptedException {
    NodeList list = ordered;
    long heardNanos = System.nanoTime();
    long switchedNanos = heardNanos;
    while (upgradeOf(list).open()) {
      terminal.progress(upgradeOf(list).text());
      try {
        if (upgradeOf(list).stage().equals(NodeList.Upgrade.FINISHING)) {
          requireHope(connection, upgradeOf(list), switchedNanos);
        } else {
          switchedNanos = System.nanoTime();
        }
        list = NodeCommands.newer(connection, list);
        heardNanos = System.nanoTime();
      } catch (RefusedException e) {
        if (!e.problem().retryable() || isPast(heardNanos)) {
          throw e;
        }
      }
    }
    return list;
  }

  /** A node that stays behind cannot link, and so tells why only in its status. */
  private static void requireHope(
      Connection connection, NodeList.Upgrade upgrade, long switchedNanos) {
    for (ClusterStatus.Node node : await(connection.operator().status()).nodes()) {
      if (node.trouble() != null && node.trouble().contains(ClusterStatus.CANNOT_SWITCH)) {
        throw new CommandFailure(
            "%s %s: %s".formatted(upgrade.text(), node.name(), node.trouble()));
      }
    }
    if (isPast(switchedNanos)) {
      throw new CommandFailure(upgrade.text() + " See `unpick status`");
    }
  }

  private static void awaitEveryNode(Terminal terminal, Connection connection)
      throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      ClusterStatus status = await(connection.operator().status());
      List<String> away =
          status.nodes().stream().filter(it -> !it.up()).map(ClusterStatus.Node::name).toList();
      if (away.isEmpty() && status.allLed()) {
        return;
      }
      String wait = away.isEmpty() ? "some group has no leader" : "not back: " + Words.some(away);
      if (isPast(start)) {
        throw new CommandFailure("The cluster has switched, but " + wait + ". See `unpick status`");
      }
      terminal.progress(wait);
      Thread.sleep(POLL);
    }
  }

  private static boolean isPast(long sinceNanos) {
    return System.nanoTime() - sinceNanos > SWITCH_PATIENCE.toNanos();
  }
}
