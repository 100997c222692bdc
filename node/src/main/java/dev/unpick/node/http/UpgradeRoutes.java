package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.NodeList;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.Problem;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.topology.NodeOrders;
import dev.unpick.node.topology.TopologyAgent;
import dev.unpick.node.upgrade.InstalledBuild;
import dev.unpick.node.upgrade.RunningBuild;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Orders or cancels an upgrade. An order is answered once it is stored, before any check. */
record UpgradeRoutes(TopologyAgent agent, AuditRoutes audit) {
  void mount(Routes routes) {
    routes.post("/v1/upgrades", Permission.OPERATE, this::order);
    routes.post("/v1/upgrades/cancel", Permission.OPERATE, this::cancel);
  }

  private NodeList order(Exchange exchange) throws IOException {
    Orders.Upgrade order = exchange.body(Orders.Upgrade.class);
    var build = new InstalledBuild(agent.local().file(), order.build());
    long serial = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    Upgrade upgrade = Upgrade.ordered(serial, build.name(), RunningBuild.DIGEST);
    return NodeRoutes.order(
        agent,
        audit,
        exchange,
        order.reason(),
        "upgrade",
        build.name(),
        topology -> {
          build.require();
          NodeOrders.requireNoUpgrade(topology);
          return topology.withUpgrade(upgrade);
        });
  }

  private NodeList cancel(Exchange exchange) throws IOException {
    String reason = exchange.body(Orders.Move.class).reason();
    return NodeRoutes.order(
        agent, audit, exchange, reason, "cancel-upgrade", "", UpgradeRoutes::cancelled);
  }

  private static ClusterTopology cancelled(ClusterTopology topology) {
    Upgrade upgrade = topology.upgrade();
    if (upgrade == null || !upgrade.isOpen()) {
      throw new RefusedException(Problem.CONFLICT, "No upgrade is under way");
    }
    if (upgrade.isDecided()) {
      throw new RefusedException(Problem.CONFLICT, "It is too late: the nodes are switching");
    }
    return topology.withUpgrade(upgrade.in(Upgrade.Stage.CANCELLED, List.of()));
  }
}
