package dev.unpick.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.TlsFiles;
import dev.unpick.node.services.KeptCode;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds this machine to a running cluster. Its folder must hold the secrets, and gets a cluster file
 * and the jars.
 *
 * @param seed the address of any node
 */
public record Joining(
    Path folder,
    URI seed,
    String name,
    String host,
    @Nullable String listen,
    int port,
    @Nullable Integer peerPort,
    @Nullable String zone,
    @Nullable String memory) {
  private static final Duration TOKEN_LIFETIME = Duration.ofMinutes(5);

  /**
   * Returns the node's cluster file. A node that has joined already needs no seed to start again.
   */
  public Path join() throws IOException {
    Path file = folder.resolve("cluster.yaml");
    if (Files.exists(file)) {
      NodeSpec joined = ClusterFile.read(file).joiner().orElse(null);
      if (joined == null || !joined.name().equals(name)) {
        throw new LocalFailure(
            "%s is not that of %s. Give the node a folder of its own. If that file has replaced the one which it got when it joined, put that back, and edit it instead"
                .formatted(file, name));
      }
      requireSameOptions(joined);
      return file;
    }
    Orders.Joined joined = register(folder.resolve(DerivedFiles.SECRETS));
    byte[] yaml = joined.file().getBytes(UTF_8);
    Cluster cluster = ClusterFile.parse(file, yaml);
    var kept = new KeptCode(cluster.nodeOrThrow(name).data());
    kept.store(joined.release(), Base64.getDecoder().decode(joined.code()));
    for (Cluster.Jar jar :
        kept.unpack(joined.release(), cluster.file().resolveSibling(DerivedFiles.JARS))) {
      for (Path part : Fingerprint.filesOf(jar.path())) {
        Durable.sync(part);
      }
    }
    Durable.replace(file, yaml);
    return file;
  }

  private void requireSameOptions(NodeSpec joined) {
    requireSame("--host", host, joined.host());
    requireSame("--listen", listen, joined.listen());
    requireSame("--port", port, joined.port());
    requireSame("--peer-port", peerPort, joined.peerPort());
    requireSame("--zone", zone, joined.zone());
    requireSame(
        "--memory",
        memory == null ? null : NodeSpec.megabytes(name, memory) + "m",
        joined.memoryMegabytes() + "m");
  }

  private void requireSame(String option, @Nullable Object given, Object joined) {
    if (given != null && !given.equals(joined)) {
      throw new LocalFailure(
          ("%s has joined with %s %s, not %s. To change that, run `unpick node remove %1$s`, keep"
                  + " only its secrets, and join again")
              .formatted(name, option, joined, given));
    }
  }

  private Orders.Joined register(Path secrets) {
    if (Files.exists(folder.resolve(DerivedFiles.JARS))) {
      throw new LocalFailure(
          "The node's jars go into " + folder.resolve(DerivedFiles.JARS) + ". Move that away");
    }
    if (!Files.isDirectory(secrets)) {
      throw new LocalFailure("Copy the cluster's secrets to " + secrets + " first");
    }
    TlsFiles tls = TlsFiles.of(secrets, name);
    boolean secure = "https".equals(seed.getScheme());
    if (seed.getHost() == null || !(secure || "http".equals(seed.getScheme()))) {
      throw new LocalFailure("The seed must be an address such as https://host:7100, not " + seed);
    }
    if (secure && !Files.exists(tls.certificate())) {
      throw new LocalFailure(
          "%s is missing. Make it with `unpick secrets create --for %s=%s`"
              .formatted(tls.certificate(), name, host));
    }
    String token =
        new Tokens(clusterName(tls.authority()), KeyRing.open(secrets))
            .mint(Identity.of(System.getProperty("user.name"), Role.OPERATOR, TOKEN_LIFETIME));
    var order =
        new Orders.Join(
            host,
            listen,
            port,
            peerPort,
            zone,
            memory,
            "A new node",
            PeerProof.of(secrets, PeerProof.joining(name, host, port)));
    UnpickClient.Builder builder = UnpickClient.builder(List.of(seed), token);
    try (UnpickClient client = (secure ? builder.trust(tls.authority()) : builder).connect()) {
      return UnpickClient.await(client.operator(token).joinNode(name, order));
    }
  }

  private String clusterName(Path authority) {
    try {
      return HealthProbe.clusterName(seed, authority)
          .orElseThrow(() -> new LocalFailure(seed + " is not a node of this release of Unpick"));
    } catch (IOException e) {
      throw new LocalFailure("No node answers at " + seed + ": " + e.getMessage());
    }
  }
}
