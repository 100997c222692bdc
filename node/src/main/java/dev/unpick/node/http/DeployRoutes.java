package dev.unpick.node.http;

import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.NodeList;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Rollout;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.topology.KeyedOrder;
import dev.unpick.node.topology.LocalTopology;
import dev.unpick.node.topology.NodeListing;
import dev.unpick.node.topology.NodeOrders;
import dev.unpick.node.topology.TopologyAgent;
import dev.unpick.sdk.Service;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Takes a release in pieces, and starts its rollout once this node has found that it could run it.
 */
final class DeployRoutes {
  private final TopologyAgent agent;
  private final AuditRoutes audit;
  private final KeptCode kept;

  DeployRoutes(TopologyAgent agent, AuditRoutes audit, KeptCode kept) {
    this.agent = agent;
    this.audit = audit;
    this.kept = kept;
  }

  void mount(Routes routes) {
    routes.post("/v1/deployments/upload", Permission.OPERATE, this::upload);
    routes.post("/v1/deployments", Permission.OPERATE, this::deploy);
  }

  private synchronized Orders.Uploaded upload(Exchange exchange) throws IOException {
    Orders.Upload piece = exchange.body(Orders.Upload.class);
    PeerProof.require(
        agent.local().file().secrets(),
        PeerProof.uploading(piece.release(), piece.offset(), piece.bytes()),
        piece.proof());
    byte[] bytes = Base64.getDecoder().decode(piece.bytes());
    if (piece.offset() < 0 || piece.offset() > Orders.Upload.MAX_BYTES - bytes.length) {
      throw new RefusedException(
          Problem.TOO_LARGE, "A release may have at most " + Orders.Upload.MAX_BYTES + " bytes");
    }
    try (var file = new RandomAccessFile(uploadOf(piece.release()).toFile(), "rw")) {
      if (file.length() < piece.offset()) {
        throw lostPieces();
      }
      file.setLength(piece.offset());
      file.seek(piece.offset());
      file.write(bytes);
      return new Orders.Uploaded(file.length());
    }
  }

  private synchronized NodeList deploy(Exchange exchange) throws IOException {
    Orders.Deploy order = exchange.body(Orders.Deploy.class);
    LocalTopology topology = agent.local();
    PeerProof.require(
        topology.file().secrets(),
        PeerProof.deploying(order.release(), order.file()),
        order.proof());
    new KeyedOrder(
            topology, exchange.author(order.reason()), "deploy " + order.release() + order.file())
        .carryOut(
            latest -> {
              NodeOrders.requireNoUpgrade(latest);
              String file =
                  DerivedFiles.withRolledBack(
                      order.file(), agent.rollout().deployedIn(latest), this::hasRun);
              var proposal = new ClusterTopology.Proposal(checked(exchange, order, file), Map.of());
              return it -> {
                NodeOrders.requireNoUpgrade(it);
                return it.withProposal(proposal);
              };
            });
    return new NodeListing(agent).list();
  }

  /** The partition of a rolled-back service is founded too, under a release that lacks it. */
  private boolean hasRun(Cluster.ServiceSpec service, int partition) {
    return agent.local().activeRelease(partition).stream()
        .anyMatch(
            release -> {
              List<Service> code = kept.load(release);
              return code == null
                  || service.attached() != null
                  || code.stream().anyMatch(it -> it.name().equals(service.name()));
            });
  }

  private Rollout checked(Exchange exchange, Orders.Deploy order, String file) throws IOException {
    var rollout =
        new Rollout(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), order.release(), file);

    Path upload = uploadOf(order.release());
    boolean isKept = kept.isSound(order.release());
    if (!isKept && upload.toFile().length() != order.bytes()) {
      throw lostPieces();
    }
    // Before the check, which runs the release's code.
    audit.admit(exchange, order.reason(), "deploy", Catalog.releaseName(order.release()));
    if (!isKept) {
      kept.store(order.release(), Files.readAllBytes(upload));
    }
    Files.deleteIfExists(upload);
    agent.rollout().check(rollout);
    return rollout;
  }

  private Path uploadOf(long release) {
    return Path.of(kept.fileOf(release) + ".upload");
  }

  private static RefusedException lostPieces() {
    return new RefusedException(Problem.CONFLICT, "The upload began at another node. Deploy again");
  }
}
