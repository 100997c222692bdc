package dev.unpick.node.deploy;

import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.NodeList;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.services.KeptCode;
import dev.unpick.node.services.ServiceJar;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;

/** Sends a cluster file's jars, services and connectors to the cluster. */
public final class Uploader {
  private static final int MAX_TRIES = 10;

  private Uploader() {}

  /** Returns once the rollout has been stored. */
  public static NodeList deploy(Cluster cluster, Operator operator, String reason)
      throws IOException {
    long size = 0;
    for (Cluster.Jar jar : cluster.jars()) {
      size +=
          Fingerprint.filesOf(jar.path()).stream().mapToLong(file -> file.toFile().length()).sum();
    }
    if (size > Orders.Upload.MAX_BYTES) {
      throw new IllegalArgumentException(
          "The jars have over %d MiB. Leave out what the handlers do not use. Until its first deployment, a cluster also takes jars that you put on each machine"
              .formatted(Orders.Upload.MAX_BYTES >> 20));
    }
    long release = cluster.catalog(ServiceJar.loadAll(cluster.jars())).fingerprint();
    byte[] zip = KeptCode.pack(release, cluster.jars());
    for (int tries = 1; ; tries++) {
      try {
        return send(cluster, release, zip, operator, reason);
      } catch (RefusedException e) {
        // The client has gone on to another node, which lacks the earlier pieces.
        if (e.problem() != Problem.CONFLICT || tries == MAX_TRIES) {
          throw e;
        }
      }
    }
  }

  private static NodeList send(
      Cluster cluster, long release, byte[] zip, Operator operator, String reason) {
    for (int offset = 0; offset < zip.length; offset += Orders.Upload.PIECE_BYTES) {
      String piece =
          Base64.getEncoder()
              .encodeToString(
                  Arrays.copyOfRange(
                      zip, offset, Math.min(zip.length, offset + Orders.Upload.PIECE_BYTES)));
      UnpickClient.await(
          operator.upload(
              new Orders.Upload(
                  release,
                  offset,
                  piece,
                  PeerProof.of(cluster.secrets(), PeerProof.uploading(release, offset, piece)))));
    }
    String proof = PeerProof.of(cluster.secrets(), PeerProof.deploying(release, cluster.source()));
    return UnpickClient.await(
        operator.deploy(new Orders.Deploy(release, zip.length, cluster.source(), reason, proof)));
  }
}
