package dev.unpick.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Orders;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Makes one machine's cluster file out of another's. */
public final class DerivedFiles {
  /** Where a joined node keeps its jars and its secrets, beside its file. */
  public static final String JARS = "jars";

  public static final String SECRETS = "secrets";

  private DerivedFiles() {}

  /**
   * The file for a node that joins. Throws an {@link IllegalArgumentException} if the node does not
   * fit.
   */
  public static Cluster forJoiner(Cluster seed, String name, Orders.Join order) {
    ObjectNode file = PlainYaml.tree(seed.source()).put("secrets", SECRETS).put("tls", seed.tls());
    pointJarsAt(file, Path.of(JARS));
    ObjectNode own =
        listedNodes(file)
            .addObject()
            .put("name", name)
            .put("joined", true)
            .put("host", order.host())
            .put("port", order.port())
            .put(
                "memory",
                requireNonNullElse(
                    order.memory(), seed.nodes().getFirst().memoryMegabytes() + "m"));
    own.put("zone", order.zone()).put("listen", order.listen()).put("peerPort", order.peerPort());
    Cluster joined =
        ClusterFile.parse(Path.of("cluster.yaml"), PlainYaml.write(file).getBytes(UTF_8));
    ClusterFile.check(
        joined.isLocal() == seed.isLocal()
            && ClusterFile.areLocal(List.of(joined.nodeOrThrow(name))) == seed.isLocal(),
        "The cluster's nodes are %s loopback, so a node on %s could not reach them or be reached",
        seed.isLocal() ? "on" : "not on",
        order.host());
    return joined;
  }

  /**
   * A machine's own file with the jars, services and connectors of a deployed one. It keeps its own
   * word on where a service runs. A joined node's is an old copy, and gives up its nodes and
   * placements too.
   */
  public static Cluster deployed(Cluster own, String source, Path jars) {
    ObjectNode file = PlainYaml.tree(own.source());
    ObjectNode deployed = PlainYaml.tree(source);
    ClusterFile.check(
        deployed.path("name").equals(file.path("name")),
        "that file is not for the cluster %s",
        own.name());
    pointJarsAt(deployed, jars);
    if (own.joiner().isPresent()) {
      ArrayNode nodes = listedNodes(deployed);
      file.path("nodes")
          .valueStream()
          .filter(node -> node.path("joined").asBoolean())
          .forEach(nodes::add);
      copy(deployed, file, "nodes", "replicas", "coordinator", "replaceAfterSeconds");
    } else {
      for (JsonNode service : deployed.path("services")) {
        file.path("services")
            .valueStream()
            .filter(it -> it.path("name").equals(service.path("name")))
            .forEach(it -> copy(it, (ObjectNode) service, "nodes", "placement"));
      }
    }
    copy(deployed, file, "jars", "services", "partitions", "connectors");
    return ClusterFile.parse(own.file(), PlainYaml.write(file).getBytes(UTF_8));
  }

  /**
   * A file to deploy, with the services of the last one that it leaves out at the end and that
   * never ran. Some node may have started with such a service, and a node that is down may yet
   * found it. So it keeps its partitions' numbers, and needs no code.
   *
   * <p>None is put before another, or a node with the file as given would number them otherwise.
   *
   * @param hasRun by a service and the number of one of its groups
   */
  public static String withRolledBack(
      String source, Cluster last, BiPredicate<Cluster.ServiceSpec, Integer> hasRun) {
    ObjectNode file = PlainYaml.tree(source);
    ArrayNode services = file.withArrayProperty("services");
    JsonNode earlier = PlainYaml.tree(last.source()).path("services");
    int firstGroup = 1;
    for (int index = 0; index < last.services().size(); index++) {
      Cluster.ServiceSpec spec = last.services().get(index);
      IntStream groups = IntStream.range(firstGroup, firstGroup + spec.partitions());
      firstGroup += spec.partitions();
      if (spec.rolledBack() == null && services.path(index).path("rolledBack").asBoolean()) {
        ClusterFile.check(
            groups.noneMatch(it -> hasRun.test(spec, it)),
            "the service %s has run, so it cannot be `rolledBack`",
            spec.name());
      } else if (index == services.size()
          && (spec.rolledBack() != null || groups.noneMatch(it -> hasRun.test(spec, it)))) {
        services.add(
            ((ObjectNode) earlier.get(index))
                .retain("name", "attached")
                .put("partitions", spec.partitions())
                .put("rolledBack", true));
      }
    }
    return PlainYaml.write(file);
  }

  private static void copy(JsonNode from, ObjectNode to, String... keys) {
    for (String key : keys) {
      to.set(key, from.get(key));
    }
  }

  private static ArrayNode listedNodes(ObjectNode file) {
    return file.withArrayProperty("nodes").removeIf(node -> node.path("joined").asBoolean());
  }

  /** As {@code KeptCode} unpacks them. */
  private static void pointJarsAt(ObjectNode file, Path folder) {
    ArrayNode jars = file.withArrayProperty("jars");
    for (int index = 0; index < jars.size(); index++) {
      ((ObjectNode) jars.get(index)).put("path", folder.resolve("jar-" + index).toString());
    }
  }
}
