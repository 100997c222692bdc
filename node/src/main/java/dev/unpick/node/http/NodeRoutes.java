package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.NodeList;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.topology.KeyedOrder;
import dev.unpick.node.topology.NodeListing;
import dev.unpick.node.topology.NodeOrders;
import dev.unpick.node.topology.TopologyAgent;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Base64;
import java.util.function.UnaryOperator;

/**
 * Lists, adds, drains and removes nodes. An order is answered once it is stored, before anything
 * has moved.
 */
final class NodeRoutes {
  private final TopologyAgent agent;
  private final AuditRoutes audit;
  private final KeptCode kept;
  private final long release;

  NodeRoutes(TopologyAgent agent, AuditRoutes audit, KeptCode kept, long release) {
    this.kept = kept;
    this.release = release;
    this.agent = agent;
    this.audit = audit;
  }

  void mount(Routes routes) {
    routes.get("/v1/nodes", Permission.INSPECT, _ -> list());
    routes.post("/v1/nodes/:node/join", Permission.OPERATE, routes.large(this::join));
    mountOrder(routes, "drain", Member.State.DRAINING);
    mountOrder(routes, "undrain", Member.State.ACTIVE);
    mountOrder(routes, "remove", Member.State.REMOVING);
  }

  private void mountOrder(Routes routes, String verb, Member.State state) {
    routes.post(
        "/v1/nodes/:node/" + verb,
        Permission.OPERATE,
        exchange -> {
          String node = exchange.path("node");
          return order(
              agent,
              audit,
              exchange,
              exchange.body(Orders.Move.class).reason(),
              verb,
              node,
              topology -> NodeOrders.setState(topology, node, state, this::isDead));
        });
  }

  private boolean isDead(String node) {
    return agent.outlook().filter(it -> it.isDead(node)).isPresent();
  }

  /** A removed node is told nothing of how the others are, so clients must ask another. */
  private NodeList list() {
    if (agent.local().isRemoved()) {
      throw new RefusedException(Problem.UNAVAILABLE, "This node has been removed. Ask another");
    }
    return new NodeListing(agent).list();
  }

  private Orders.Joined join(Exchange exchange) throws IOException {
    String name = exchange.path("node");
    Orders.Join order = exchange.body(Orders.Join.class);
    Cluster own = agent.local().file();
    PeerProof.require(
        own.secrets(), PeerProof.joining(name, order.host(), order.port()), order.proof());
    Cluster file = DerivedFiles.forJoiner(own, name, order);
    byte[] code = Files.readAllBytes(kept.fileOf(release));
    order(
        agent,
        audit,
        exchange,
        order.reason(),
        "join",
        name,
        topology -> NodeOrders.invite(topology, file.nodeOrThrow(name).asMember()));
    return new Orders.Joined(
        file.source(),
        release,
        Base64.getEncoder().encodeToString(code),
        Json.write(agent.local().current()));
  }

  static NodeList order(
      TopologyAgent agent,
      AuditRoutes audit,
      Exchange exchange,
      String reason,
      String verb,
      String subject,
      UnaryOperator<ClusterTopology> edit)
      throws IOException {
    new KeyedOrder(agent.local(), exchange.author(reason), verb + " " + subject)
        .carryOut(
            latest -> {
              // First, since a refusal may tell about the nodes.
              var _ = audit.requireUnrevoked(exchange);
              // An order that would be refused is not in the audit trail.
              var _ = edit.apply(latest);
              audit.admit(exchange, reason, verb, subject);
              return edit;
            });
    return new NodeListing(agent).list();
  }
}
