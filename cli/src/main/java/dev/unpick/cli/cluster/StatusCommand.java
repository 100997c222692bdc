package dev.unpick.cli.cluster;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.NodeList;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Backlogs;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** {@code unpick status}. */
@Command(
    name = "status",
    description =
        "Show the nodes, the leaders, and what holds any repair up. Exits 3 if a node is down, a"
            + " group has no leader, a replica is unwell or misplaced, a certificate is about to"
            + " expire, a disk will be full within a week, or work has waited for too long.")
public final class StatusCommand extends ConnectedCommand {
  private static final int REPAIRS_PER_PAGE = 1000;
  private static final int HEALTHY_NODES_LISTED = 20;
  private static final Duration HANDOVER = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(100);

  /** The open repairs are null if the coordinator cannot tell them. */
  record Health(
      String cluster,
      boolean healthy,
      List<ClusterStatus.Node> nodes,
      List<ClusterStatus.Group> groups,
      @Nullable List<RepairView> openRepairs,
      Backlogs backlogs,
      NodeList.@Nullable Upgrade upgrade)
      implements Judged {
    @Override
    public int exitCode() {
      return healthy ? 0 : NEEDS_ATTENTION;
    }
  }

  @Override
  protected Health run(Terminal terminal, Connection connection) throws InterruptedException {
    ClusterStatus status = pastHandovers(connection);
    long up = status.nodes().stream().filter(ClusterStatus.Node::up).count();
    terminal.say(
        "%s: %d of %s up, and %d of %s led\n\n%s"
            .formatted(
                status.cluster(),
                up,
                Words.count(status.nodes().size(), "node"),
                status.groups().stream().filter(group -> group.leader() != null).count(),
                Words.count(status.groups().size(), "group"),
                nodes(status)));
    List<ClusterStatus.Node> troubled =
        status.nodes().stream().filter(node -> node.trouble() != null).toList();
    troubled.forEach(node -> terminal.say(node.name() + ": " + node.trouble()));
    status.nodes().forEach(node -> sayThrottled(node, terminal));
    for (ClusterStatus.Group group : status.groups()) {
      if (group.leader() == null) {
        terminal.say(
            "%s has no leader. Its replicas are on %s."
                .formatted(group.name(), String.join(", ", group.replicas())));
      }
      group.troubles().forEach(trouble -> terminal.say(group.name() + ": " + trouble));
    }
    NodeList.Upgrade upgrade = openUpgrade(connection);
    if (upgrade != null) {
      terminal.say(upgrade.text());
    }
    Backlogs backlogs = connection.inspector().backlogs();
    ClusterStatus.Group coordinator = status.groups().get(Catalog.COORDINATOR);
    boolean isLed = coordinator.leader() != null;
    boolean answers = isLed && !backlogs.unavailable().contains(coordinator.name());
    if (isLed && !answers) {
      terminal.say("The coordinator does not answer. After a resume it waits for every partition.");
    }
    List<RepairView> open = answers ? openRepairs(terminal, connection) : null;
    if (backlogs.partitions().stream().anyMatch(it -> it.decisions().count() > 0)) {
      terminal.say("Decisions are open: see `unpick decision list`.");
    }
    backlogs.troubles().forEach(terminal::say);
    if (status.allLed() && !backlogs.unavailable().isEmpty()) {
      terminal.say("What waits in " + Words.some(backlogs.unavailable()) + " is not known.");
    }
    return new Health(
        status.cluster(),
        up == status.nodes().size()
            && troubled.isEmpty()
            && status.allLed()
            && answers
            && backlogs.troubles().isEmpty()
            && status.groups().stream().allMatch(group -> group.troubles().isEmpty()),
        status.nodes(),
        status.groups(),
        open,
        backlogs,
        upgrade);
  }

  private static NodeList.@Nullable Upgrade openUpgrade(Connection connection) {
    NodeList.Upgrade last = await(connection.operator().nodes()).upgrade();
    return last != null && last.open() ? last : null;
  }

  private static void sayThrottled(ClusterStatus.Node node, Terminal terminal) {
    ClusterStatus.Traffic traffic = node.traffic();
    for (String principal : traffic == null ? List.<String>of() : traffic.throttled()) {
      terminal.say(
          "%s throttles %s, which delays the others. Revoke it if it has run away."
              .formatted(node.name(), principal));
    }
  }

  /** A healthy group has no leader for a moment whenever it hands over. That needs no person. */
  private static ClusterStatus pastHandovers(Connection connection) throws InterruptedException {
    long deadline = System.nanoTime() + HANDOVER.toNanos();
    ClusterStatus status = await(connection.operator().status());
    while (!status.allLed() && System.nanoTime() - deadline < 0) {
      Thread.sleep(POLL);
      status = await(connection.operator().status());
    }
    return status;
  }

  private static String nodes(ClusterStatus status) {
    var table = new TextTable("Node", "address", "state", "writes/s", "p99 ms", "disk", "leads");
    int listed = 0;
    for (ClusterStatus.Node node : status.nodes()) {
      ClusterStatus.Traffic traffic = node.traffic();
      if (traffic == null) {
        table.add(
            node.name(), node.url(), node.up() ? "slow" : node.slow() == null ? "DOWN" : "SILENT");
      } else if (listed++ < HEALTHY_NODES_LISTED) {
        List<String> leads =
            status.groups().stream()
                .filter(group -> node.name().equals(group.leader()))
                .map(ClusterStatus.Group::name)
                .toList();
        table.add(
            node.name(),
            node.url(),
            node.slow() == null ? "up" : "slow",
            traffic.writesPerSecond(),
            Math.round(traffic.p99Millis()),
            node.disk() == null ? "" : disk(node.disk()),
            Words.some(leads));
      }
    }
    return listed <= HEALTHY_NODES_LISTED
        ? table.toString()
        : table + "\n  and " + (listed - HEALTHY_NODES_LISTED) + " more that are up (see --json)";
  }

  private static String disk(ClusterStatus.Disk disk) {
    String used = 100 - 100 * disk.freeBytes() / Math.max(1, disk.totalBytes()) + "%";
    return disk.fullInSeconds() == null
        ? used
        : used
            + ", full in "
            + Words.count(Duration.ofSeconds(disk.fullInSeconds()).toDays(), "day");
  }

  private static List<RepairView> openRepairs(Terminal terminal, Connection connection) {
    LongFunction<List<RepairView>> before =
        id -> await(connection.operator().list(id, REPAIRS_PER_PAGE));
    List<RepairView> open =
        Stream.iterate(
                before.apply(Long.MAX_VALUE),
                page -> !page.isEmpty(),
                page -> page.getLast().id() == 1 ? List.of() : before.apply(page.getLast().id()))
            .flatMap(List::stream)
            .filter(repair -> !repair.settled() && repair.state() != RepairView.State.DISCARDED)
            .toList();
    terminal.say(open.isEmpty() ? "\nNo repair is open." : "");
    for (RepairView repair : open) {
      terminal.say(
          ChangeText.block(
              "Repair %d (%s) is %s"
                  .formatted(repair.id(), RepairText.subject(repair), RepairText.headline(repair)),
              RepairText.holdups(repair)));
    }
    return open;
  }
}
