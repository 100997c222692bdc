package dev.unpick.lab.bench;

import dev.unpick.examples.tidewell.Tidewell;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster as the harness wants it.
 *
 * @param partitions by service, in the cluster's order
 */
public record Layout(Shape shape, List<Jar> jars, Map<String, Integer> partitions) {
  static final String CLUSTER = "tidewell";

  private static final int PORTS_PER_PROCESS = 2;
  private static final int STAND_IN_PORTS = 2;
  private static final int LAST_PORT = 32_767;

  /** The jar that holds a provider, with its settings. */
  public record Jar(ServiceProvider provider, Map<String, String> settings) {
    Path path() {
      try {
        return Path.of(
            provider.getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
      } catch (URISyntaxException e) {
        throw new IllegalStateException("Cannot locate the jar of " + provider.getClass(), e);
      }
    }
  }

  /**
   * Tidewell in a shape.
   *
   * @param partitions of each service; null for what suits the shape and this machine
   */
  public static Layout tidewell(Shape shape, @Nullable Integer partitions) {
    return tidewell(shape, shape.regions(), partitions);
  }

  static Layout tidewell(Shape shape, int regions, @Nullable Integer partitions) {
    var jar = new Jar(new Tidewell(), Map.of(Tidewell.REGIONS, Integer.toString(regions)));
    int each = Objects.requireNonNullElse(partitions, shape.partitions());
    var layout = new Layout(shape, List.of(), Map.of()).with(jar, each);
    if (!shape.isPartitioned() || each == 1) {
      return layout;
    }
    var counts = new LinkedHashMap<>(layout.partitions());
    counts.put("orders", 2 * each);
    return new Layout(shape, layout.jars(), counts);
  }

  public Layout with(Jar jar, int partitionsEach) {
    var counts = new LinkedHashMap<>(partitions);
    jar.provider().services(jar.settings()).forEach(one -> counts.put(one.name(), partitionsEach));
    return new Layout(shape, Stream.concat(jars.stream(), Stream.of(jar)).toList(), counts);
  }

  List<Service> services() {
    return jars.stream().flatMap(jar -> jar.provider().services(jar.settings()).stream()).toList();
  }

  /** Several providers may be in one file. */
  private List<Cluster.Jar> files() {
    return jars.stream()
        .map(jar -> new Cluster.Jar(jar.path(), jar.settings()))
        .distinct()
        .toList();
  }

  /** The catalog that the cluster file will give. */
  public Catalog catalog() {
    var catalog = new Catalog().withFingerprint(Fingerprint.of(files()));
    services().forEach(one -> catalog.add(one, partitions.getOrDefault(one.name(), 1)));
    return catalog;
  }

  /** Writes a cluster file on the first free run of ports. The two stand-ins get the lowest. */
  Path write(Path folder, SiteOptions site) throws IOException {
    if (site.isElsewhere() && site.ownHost.equals(SiteOptions.LOOPBACK)) {
      throw new CommandFailure("--hosts needs --own-host, so that the nodes can send their mail.");
    }
    int groups = 1 + partitions.values().stream().mapToInt(Integer::intValue).sum();
    int portsPerNode = PORTS_PER_PROCESS * (shape.processPerReplica() ? groups : 1);
    int port =
        freeRun(site.port, STAND_IN_PORTS + (site.replicas + site.spareNodes) * portsPerNode);
    var text =
        new StringBuilder("name: " + CLUSTER + "\n" + (site.tls ? "tls: true\n" : "") + "jars:\n");
    for (Cluster.Jar jar : files()) {
      text.append(
          "  - {path: %s, settings: %s}\n"
              .formatted(Json.write(jar.path().toString()), Json.write(jar.settings())));
    }
    if (site.replaceAfterSeconds != null) {
      text.append("replaceAfterSeconds: " + site.replaceAfterSeconds + "\n");
    }
    if (site.backup != null) {
      text.append("backup: {url: " + Json.write(site.backup) + "}\n");
    }
    text.append("replicas: " + site.replicas + "\nservices:\n");
    partitions.forEach(
        (name, count) -> text.append("  - {name: " + name + ", partitions: " + count + "}\n"));
    text.append("nodes:\n").append(nodes(site, port + STAND_IN_PORTS, portsPerNode));
    text.append(
        """
        connectors:
          mail: {type: smtp, host: %s, port: %s, security: none, from: post@tidewell.example}
          carrier: {type: http, url: "http://%s:%s"}
        """
            .formatted(site.ownHost, port, site.ownHost, port + 1));
    return Files.writeString(folder.resolve("cluster.yaml"), text);
  }

  private String nodes(SiteOptions site, int port, int portsPerNode) {
    String rest =
        "memory: %s, processPerReplica: %s}\n"
            .formatted(
                Objects.requireNonNullElse(site.memory, shape.heapMegabytes() + "m"),
                shape.processPerReplica());
    if (!site.isElsewhere() && site.zones.isEmpty()) {
      return "  - {name: n, count: %s, port: %s, %s"
          .formatted(site.replicas + site.spareNodes, port, rest);
    }
    var text = new StringBuilder();
    List<String> hosts =
        site.isElsewhere()
            ? site.hosts
            : Collections.nCopies(site.replicas + site.spareNodes, SiteOptions.LOOPBACK);
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      int earlier = Collections.frequency(hosts.subList(0, index), host);
      String zone =
          site.zones.isEmpty()
              ? ""
              : "zone: " + Json.write(site.zones.get(index % site.zones.size())) + ", ";
      text.append(
          "  - {name: n%s, host: %s, port: %s, %s"
              .formatted(index + 1, host, port + earlier * portsPerNode, zone + rest));
    }
    return text.toString();
  }

  private static int freeRun(int lowest, int count) {
    int first = lowest;
    for (int port = lowest; port < first + count; port++) {
      if (first + count > LAST_PORT) {
        throw new CommandFailure(
            "There are no %d free ports in a row from %d to %d."
                .formatted(count, lowest, LAST_PORT));
      }
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException taken) {
        first = port + 1;
      }
    }
    return first;
  }
}
