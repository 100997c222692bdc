package dev.unpick.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.model.topology.ClusterTopology;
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
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.services.KeptCode;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares this machine to join a running cluster, which its node does once it runs. Its folder
 * must hold the secrets, and gets a cluster file and the jars.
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
    Path jars = folder.resolve(DerivedFiles.JARS);
    if (Files.exists(file)) {
      NodeSpec joined = ClusterFile.read(file).joiner().orElse(null);
      if (joined == null || !joined.name().equals(name)) {
        throw new LocalFailure(
            "%s is not that of %s. Give the node a folder of its own. If that file has replaced the one which it got when it joined, put that back, and edit it instead"
                .formatted(file, name));
      }
      Optional<String> difference = differenceFrom(joined);
      if (difference.isEmpty()) {
        return file;
      }
      // One that never became a member may be mending what kept it from starting.
      if (!TopologyCache.read(joined.data()).hasForgotten(name)) {
        throw new LocalFailure(
            "%s has joined with %s. To change that, run `unpick node remove %1$s`, keep only its secrets, and join again"
                .formatted(name, difference.get()));
      }
    } else if (Files.exists(jars)) {
      throw new LocalFailure("The node's jars go into " + jars + ". Move that away");
    }
    Orders.Joined joined = register(folder.resolve(DerivedFiles.SECRETS));
    byte[] yaml = joined.file().getBytes(UTF_8);
    Cluster cluster = ClusterFile.parse(file, yaml);
    Path data = cluster.nodeOrThrow(name).data();
    var kept = new KeptCode(data);
    kept.store(joined.release(), Base64.getDecoder().decode(joined.code()));
    for (Cluster.Jar jar :
        kept.unpack(joined.release(), cluster.file().resolveSibling(DerivedFiles.JARS))) {
      for (Path part : Fingerprint.filesOf(jar.path())) {
        Durable.sync(part);
      }
    }
    TopologyCache.save(data, Json.read(joined.topology(), ClusterTopology.class));
    Durable.replace(file, yaml);
    return file;
  }

  private Optional<String> differenceFrom(NodeSpec joined) {
    return Stream.of(
            difference("--host", host, joined.host()),
            difference("--listen", listen, joined.listen()),
            difference("--port", port, joined.port()),
            difference("--peer-port", peerPort, joined.peerPort()),
            difference("--zone", zone, joined.zone()),
            difference(
                "--memory",
                memory == null ? null : NodeSpec.megabytes(name, memory) + "m",
                joined.memoryMegabytes() + "m"))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<String> difference(String option, @Nullable Object given, Object joined) {
    return Optional.ofNullable(given)
        .filter(it -> !it.equals(joined))
        .map(it -> "%s %s, not %s".formatted(option, joined, it));
  }

  private Orders.Joined register(Path secrets) {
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
