package dev.unpick.node.config;

import static dev.unpick.backup.objects.BucketUrl.isLoopback;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.backup.objects.BucketUrl;
import dev.unpick.model.Mistakes;
import dev.unpick.model.api.ApprovalPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and checks a cluster file. It touches nothing else. */
public final class ClusterFile {
  private static final int MAX_PARTITIONS = 4096;
  private static final int MAX_BYTES = 16 << 20;

  /** The coordinator counts it in nanoseconds. */
  private static final int MAX_RETENTION_DAYS = 100_000;

  private static final int DEFAULT_REQUESTS_PER_SECOND = 100_000;
  private static final int DEFAULT_REPLACE_AFTER_SECONDS = 300;
  private static final int DEFAULT_BACKUP_DAYS = 7;
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,62}");

  private ClusterFile() {}

  /** Throws an {@link IllegalArgumentException} that names the file and the mistake. */
  public static Cluster read(Path file) {
    try {
      check(Files.size(file) <= MAX_BYTES, "%s is too large to be a cluster file", file);
      return parse(file, Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException("There is no cluster file at " + file, e);
    } catch (IOException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** As if the file held these bytes. */
  public static Cluster parse(Path file, byte[] yaml) {
    try {
      Document document = PlainYaml.read(yaml);
      check(document != null, "it is empty");
      return resolve(file.toAbsolutePath().normalize(), requireNonNull(document));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + ": " + Mistakes.IN_SETTINGS.explain(e), e);
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private static Cluster resolve(Path file, Document document) {
    Path folder = requireNonNull(file.getParent());
    checkName("cluster", document.name());
    List<Site> sites =
        document.nodes().stream().flatMap(entry -> Site.expand(entry, folder).stream()).toList();
    List<GroupSpec> groups = place(document, sites);
    List<NodeSpec> nodes = sites.stream().flatMap(site -> site.processes().stream()).toList();
    checkApart(nodes);
    int retentionDays = requireNonNullElse(document.retentionDays(), 30);
    check(
        retentionDays >= 1 && retentionDays <= MAX_RETENTION_DAYS,
        "retentionDays must be from 1 to %d",
        MAX_RETENTION_DAYS);
    Document.Limits limits = requireNonNullElse(document.limits(), new Document.Limits(null, null));
    int rate = requireNonNullElse(limits.requestsPerSecond(), DEFAULT_REQUESTS_PER_SECOND);
    check(rate >= 0, "limits.requestsPerSecond must be 0, for no limit, or more");
    int repairPercent = requireNonNullElse(limits.repairPercent(), Cluster.DEFAULT_REPAIR_PERCENT);
    check(repairPercent >= 5 && repairPercent <= 90, "limits.repairPercent must be from 5 to 90");
    var declarations = Declarations.of(document.services());
    int replaceAfter =
        requireNonNullElse(document.replaceAfterSeconds(), DEFAULT_REPLACE_AFTER_SECONDS);
    check(replaceAfter >= 1, "replaceAfterSeconds must be 1 or more");
    check(
        nodes.stream().map(node -> node.zone().isEmpty()).distinct().count() <= 1,
        "give every node a zone, or none");
    var cluster =
        new Cluster(
            file,
            PlainYaml.write(document),
            document.name(),
            requireNonNullElse(document.jars(), List.<Document.Jar>of()).stream()
                .map(
                    jar ->
                        new Cluster.Jar(
                            folder.resolve(jar.path()).normalize(),
                            requireNonNullElse(jar.settings(), Map.of()),
                            declarations))
                .toList(),
            document.services().stream()
                .map(
                    service ->
                        new Cluster.ServiceSpec(
                            service.name(),
                            partitions(document, service),
                            service.attached(),
                            service.rolledBack()))
                .toList(),
            nodes,
            groups,
            requireNonNullElse(document.connectors(), Map.of()),
            folder.resolve(requireNonNullElse(document.secrets(), "secrets")).normalize(),
            requireNonNullElse(document.tls(), !areLocal(nodes)),
            document.oidc(),
            document.backup() == null ? null : backup(document.backup(), folder),
            requireNonNullElse(document.secondApproval(), ApprovalPolicy.NONE),
            Duration.ofDays(retentionDays),
            rate,
            repairPercent,
            Duration.ofSeconds(replaceAfter));
    nodes.forEach(cluster::url);
    return cluster;
  }

  private static Cluster.BackupSpec backup(Document.Backup backup, Path folder) {
    int days = requireNonNullElse(backup.keepDays(), DEFAULT_BACKUP_DAYS);
    check(
        days >= 1 && days <= MAX_RETENTION_DAYS,
        "backup.keepDays must be from 1 to %d",
        MAX_RETENTION_DAYS);
    String url = backup.url();
    if (BucketUrl.isOne(url)) {
      var _ = BucketUrl.parse(url);
    } else {
      url = folder.resolve(url).normalize().toString();
    }
    return new Cluster.BackupSpec(url, Duration.ofDays(days));
  }

  private static List<GroupSpec> place(Document document, List<Site> sites) {
    int replicas = requireNonNullElse(document.replicas(), 3);
    check(
        Set.of(1, 3, 5).contains(replicas),
        "replicas must be 3 or 5 (or 1, for development), not %d",
        replicas);
    check(!document.services().isEmpty(), "services must list at least one");
    var placement =
        new Placement(sites.stream().filter(site -> !site.hasJoined()).toList(), replicas);
    var coordinator =
        requireNonNullElse(document.coordinator(), new Document.Coordinator(null, null));
    placement.add("coordinator", coordinator.nodes(), replicasOf(coordinator));
    var names = new ArrayList<String>();
    for (Document.Service service : document.services()) {
      checkName("service", service.name());
      check(!names.contains(service.name()), "the service %s is listed twice", service.name());
      names.add(service.name());
      int partitions = partitions(document, service);
      List<List<String>> exactly = service.placement();
      check(
          exactly == null || exactly.size() == partitions,
          "the placement of %s must have one list of nodes for each of its %d partitions",
          service.name(),
          partitions);
      for (int shard = 0; shard < partitions; shard++) {
        placement.add(
            service.name() + "/" + shard,
            service.nodes(),
            exactly == null ? null : exactly.get(shard));
      }
    }
    return placement.groups();
  }

  private static @Nullable List<String> replicasOf(Document.Coordinator coordinator) {
    List<List<String>> lists = coordinator.placement();
    if (lists == null) {
      return null;
    }
    check(
        lists.size() == 1 || lists.stream().allMatch(nodes -> nodes.size() == 1),
        "the placement of the coordinator must have one list of nodes");
    return lists.stream().flatMap(List::stream).toList();
  }

  /**
   * A cluster of several machines is meant to grow, and a service's count can never change.
   *
   * @param known how many of its services have run already
   */
  public static void requireCounts(Cluster cluster, int known) {
    if (cluster.isLocal() || cluster.services().size() <= known) {
      return;
    }
    JsonNode file = PlainYaml.tree(cluster.source());
    for (int index = known; index < cluster.services().size(); index++) {
      JsonNode service = file.path("services").path(index);
      check(
          file.hasNonNull("partitions")
              || service.hasNonNull("partitions")
              || service.path("attached").asBoolean(),
          "the new service %s must name its `partitions`, since their number can never change."
              + " 16 suit most",
          cluster.services().get(index).name());
    }
  }

  private static int partitions(Document document, Document.Service service) {
    if (Boolean.TRUE.equals(service.attached()) && service.partitions() == null) {
      return 1;
    }
    int partitions =
        requireNonNullElse(service.partitions(), requireNonNullElse(document.partitions(), 1));
    check(
        partitions >= 1 && partitions <= MAX_PARTITIONS,
        "the partitions of %s must be from 1 to %d",
        service.name(),
        MAX_PARTITIONS);
    return partitions;
  }

  private static void checkApart(List<NodeSpec> nodes) {
    var owners = new HashMap<String, String>();
    for (NodeSpec node : nodes) {
      String host = node.host().equals("localhost") ? "127.0.0.1" : node.host();
      var claims = new ArrayList<>(List.of("the name " + node.name()));
      claims.add(
          "the data folder %s on %s"
              .formatted(node.data(), isLoopback(host) ? "this machine" : host));
      for (int port : List.of(node.port(), node.peerPort())) {
        check(
            port >= 1 && port <= 65_535,
            "%s would use the port %d, which does not exist",
            node.name(),
            port);
        claims.add("the port %d on %s (a process takes two ports)".formatted(port, host));
      }
      for (String claim : claims) {
        String other = owners.putIfAbsent(claim, node.name());
        check(other == null, "%s and %s both have %s", String.valueOf(other), node.name(), claim);
      }
    }
  }

  static boolean areLocal(List<NodeSpec> nodes) {
    return nodes.stream().allMatch(node -> isLoopback(node.host()) && isLoopback(node.listen()));
  }

  static void checkName(String what, String name) {
    check(
        NAME.matcher(name).matches(),
        "the %s name \"%s\" must start with a letter and have at most 63 letters, digits, _ or -",
        what,
        name);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  static void check(boolean holds, String mistake, Object... details) {
    if (!holds) {
      throw new IllegalArgumentException(mistake.formatted(details));
    }
  }
}
