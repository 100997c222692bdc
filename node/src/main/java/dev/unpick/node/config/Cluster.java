package dev.unpick.node.config;

import dev.unpick.connectors.ConnectorConfig;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.attach.Attached;
import dev.unpick.sdk.Service;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A checked cluster file, with its defaults filled in and its paths absolute.
 *
 * @param groups by number: the coordinator, then each service's partitions
 * @param secrets the folder of keys and certificates
 * @param requestsPerSecond the most that one principal may send to one node; 0 for no limit
 * @param repairPercent what repairs get of a node that has nothing to spare
 * @param source what the file says, as YAML without its comments
 * @param replaceAfter how long a node is silent before its replicas are replaced
 */
public record Cluster(
    Path file,
    String source,
    String name,
    List<Jar> jars,
    List<ServiceSpec> services,
    List<NodeSpec> nodes,
    List<GroupSpec> groups,
    Map<String, ConnectorConfig> connectors,
    Path secrets,
    boolean tls,
    @Nullable OidcConfig oidc,
    @Nullable BackupSpec backup,
    ApprovalPolicy approvals,
    Duration retention,
    int requestsPerSecond,
    int repairPercent,
    Duration replaceAfter) {
  public static final int DEFAULT_REPAIR_PERCENT = 25;

  /** Every jar of a file has all its declarations, since only loading tells whose they are. */
  public record Jar(Path path, Map<String, String> settings, Declarations declarations) {
    public Jar(Path path, Map<String, String> settings) {
      this(path, settings, Declarations.NONE);
    }
  }

  /** Nodes store it, and earlier releases stored no {@code attached}. So false is null. */
  public record ServiceSpec(
      String name, int partitions, @Nullable Boolean attached, @Nullable Boolean rolledBack) {
    public ServiceSpec {
      attached = Boolean.TRUE.equals(attached) ? attached : null;
      rolledBack = Boolean.TRUE.equals(rolledBack) ? rolledBack : null;
    }

    /** What decides where its data lies. */
    ServiceSpec layout() {
      return new ServiceSpec(name, partitions, attached, null);
    }
  }

  /** A bucket's URL or a folder, and for how long each moment stays restorable. */
  public record BackupSpec(String url, Duration keep) {}

  Cluster withLayout(List<NodeSpec> present, List<GroupSpec> placed) {
    return new Cluster(
        file,
        source,
        name,
        jars,
        services,
        present,
        placed,
        connectors,
        secrets,
        tls,
        oidc,
        backup,
        approvals,
        retention,
        requestsPerSecond,
        repairPercent,
        replaceAfter);
  }

  /**
   * The node for which {@code unpick node join} wrote this file. It is the only one that runs from
   * it.
   */
  public Optional<NodeSpec> joiner() {
    return nodes.stream().filter(NodeSpec::joined).findFirst();
  }

  /** For issuing a certificate to a node that has yet to join. */
  public Cluster withNode(String node, String host) {
    ClusterFile.checkName("node", node);
    var added = new NodeSpec(node, host, host, 0, 0, secrets, 0);
    return withLayout(
        Stream.concat(nodes.stream().filter(it -> !it.name().equals(node)), Stream.of(added))
            .toList(),
        groups);
  }

  public NodeSpec nodeOrThrow(String node) {
    return nodes.stream()
        .filter(candidate -> candidate.name().equals(node))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s has no node %s. It has: %s"
                        .formatted(file, node, nodes.stream().map(NodeSpec::name).toList())));
  }

  public List<GroupSpec> groupsOn(NodeSpec node) {
    return groups.stream().filter(group -> group.replicas().contains(node)).toList();
  }

  /** Whether every node is on loopback. */
  public boolean isLocal() {
    return ClusterFile.areLocal(nodes);
  }

  /** Where clients reach a node. */
  public URI url(NodeSpec node) {
    try {
      return new URI(tls ? "https" : "http", null, node.host(), node.port(), null, null, null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "The host of %s, \"%s\", is not a name or an address".formatted(node.name(), node.host()),
          e);
    }
  }

  public List<URI> urls() {
    return nodes.stream().map(this::url).toList();
  }

  /** The certificate that clients and nodes trust. */
  public Path authority() {
    return TlsFiles.authorityIn(secrets);
  }

  public TlsFiles tlsFiles(NodeSpec node) {
    return TlsFiles.of(secrets, node.name());
  }

  boolean isRolledBack(GroupSpec group) {
    return services.stream()
        .anyMatch(it -> it.rolledBack() != null && group.name().startsWith(it.name() + "/"));
  }

  /** Numbers the partitions of the listed services, given all that the jars provide. */
  public Catalog catalog(List<Service> provided) {
    return catalog(file, services, provided).withFingerprint(Fingerprint.of(jars));
  }

  /** The same, for the services that any file lists. */
  public static Catalog catalog(Path file, List<ServiceSpec> services, List<Service> provided) {
    var catalog = new Catalog();
    for (ServiceSpec spec : services) {
      List<Service> matches =
          provided.stream().filter(service -> service.name().equals(spec.name())).toList();
      if (spec.attached() != null) {
        matches =
            List.of(
                matches.stream()
                    .filter(Attached::is)
                    .findAny()
                    .orElseGet(() -> Attached.service(spec.name())));
      }
      if (spec.rolledBack() != null) {
        matches = List.of(Service.named(spec.name()).build());
      }
      if (matches.size() != 1) {
        throw new IllegalArgumentException(
            "%s: exactly one jar must provide the service %s. The jars provide: %s"
                .formatted(file, spec.name(), provided.stream().map(Service::name).toList()));
      }
      catalog.add(matches.getFirst(), spec.partitions());
    }
    return catalog;
  }
}
