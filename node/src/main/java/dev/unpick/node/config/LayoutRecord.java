package dev.unpick.node.config;

import static dev.unpick.node.config.ClusterFile.check;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import java.io.File;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The layout that a data folder was last run with. It stops a node from taking up an edit to the
 * cluster file that would misplace data: renumbered partitions, or replicas moved by accident.
 */
public record LayoutRecord(
    int format,
    String cluster,
    String node,
    List<Cluster.ServiceSpec> services,
    List<List<String>> replicas) {
  private static final int FORMAT = 1;
  private static final String FILE = "layout.json";

  /**
   * Throws an {@link IllegalArgumentException}, and changes nothing, if the layout does not fit.
   */
  public static void verify(Cluster cluster, NodeSpec node) throws IOException {
    verify(cluster, node, false);
  }

  /**
   * The same for services that may have been deployed. Those are then new only to this folder, and
   * need not name their partitions.
   */
  public static void verify(Cluster cluster, NodeSpec node, boolean isDeployed) throws IOException {
    Path file = node.data().resolve(FILE);
    if (Files.exists(file)) {
      String text = read(file);
      try {
        Json.read(text, LayoutRecord.class).admit(cluster, node, isDeployed);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s does not fit %s: %s".formatted(cluster.file(), file, e.getMessage()), e);
      }
    } else {
      for (Path folder : foldersAround(node.data())) {
        checkNotStranded(cluster, folder);
      }
    }
  }

  /** Where the same entry of the file kept its data, if it had other names for its processes. */
  private static List<Path> foldersAround(Path data) {
    Path parent = data.resolve("..").normalize();
    return Stream.concat(
            Stream.of(parent),
            Stream.of(parent, data)
                .map(folder -> folder.toFile().listFiles(File::isDirectory))
                .filter(Objects::nonNull)
                .flatMap(Arrays::stream)
                .map(File::toPath))
        .filter(folder -> Files.isReadable(folder.resolve(FILE)))
        .sorted()
        .toList();
  }

  /**
   * A group is founded once every node of the file has said that it holds none. So the file must
   * not have dropped all those that do.
   */
  private static void checkNotStranded(Cluster cluster, Path folder) throws IOException {
    LayoutRecord layout;
    try {
      layout = readFrom(folder);
    } catch (IllegalArgumentException _) {
      // Its own node says what is wrong with it.
      return;
    }
    List<String> names = cluster.nodes().stream().map(NodeSpec::name).toList();
    if (!layout.cluster.equals(cluster.name()) || names.contains(layout.node)) {
      return;
    }
    for (GroupSpec group : cluster.groups().stream().limit(layout.replicas.size()).toList()) {
      boolean isKept =
          cluster.isLocal()
              ? cluster.nodes().stream().anyMatch(it -> holds(it.data(), group))
              : !Collections.disjoint(names, layout.replicas.get(group.number()));
      check(
          isKept || !holds(folder, group),
          "%s does not fit %s: that holds %s for the node %s, and the file has none of the nodes"
              + " that hold it, so it would start empty. Put them back. To rename nodes, or to"
              + " change processPerReplica, add the new ones beside them and move the replicas."
              + " If that folder is not wanted, move it away",
          cluster.file(),
          folder,
          group.name(),
          layout.node);
    }
  }

  private static boolean holds(Path data, GroupSpec group) {
    return Files.exists(replicaFolder(data, group.number()));
  }

  /** Everything that a node keeps of one group. */
  public static Path replicaFolder(Path data, int group) {
    return data.resolve("group-" + group);
  }

  /** It exists once the node knows that the group has run. */
  public static Path foundedFile(Path data, int group) {
    return data.resolve("founded").resolve(Integer.toString(group));
  }

  /** Whether the node with that folder has seen any group at work. */
  public static boolean hasSeenACluster(Path data) {
    return !Files.notExists(data.resolve("founded"));
  }

  public static Path fileIn(Path data) {
    return data.resolve(FILE);
  }

  public static LayoutRecord readFrom(Path data) throws IOException {
    return Json.read(read(fileIn(data)), LayoutRecord.class);
  }

  /** Whether the node has ever started with its data folder. */
  public static boolean exists(NodeSpec node) {
    return Files.exists(node.data().resolve(FILE));
  }

  /** Call it while holding the data folder. */
  public static void save(Cluster cluster, NodeSpec node) throws IOException {
    var layout =
        new LayoutRecord(
            FORMAT,
            cluster.name(),
            node.name(),
            cluster.services(),
            cluster.groups().stream().map(GroupSpec::nodeNames).toList());
    Path draft = Files.createDirectories(node.data()).resolve(FILE + ".tmp");
    Files.writeString(
        draft,
        Json.write(layout) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(draft, node.data().resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  /** The text, if it is JSON of this release's format. A later one may have any other members. */
  private static String read(Path file) throws IOException {
    String text;
    JsonNode format;
    try {
      text = Files.readString(file);
      format = Json.read(text, JsonNode.class).path("format");
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw new IllegalArgumentException(
          file + " is damaged. Check that its folder is this node's, and delete that one file", e);
    }
    check(
        format.asInt(FORMAT) == FORMAT,
        "%s has format %s, which this release cannot read. Run the release that wrote it, or a"
            + " later one",
        file,
        format);
    return text;
  }

  /** Only a replica of the group holds it to small steps. Others may have been down for some. */
  private void checkMove(Cluster next, GroupSpec now, List<String> before) {
    List<String> names = next.nodes().stream().map(NodeSpec::name).toList();
    check(
        !Collections.disjoint(before.contains(node) ? now.nodeNames() : names, before),
        "%s must keep at least one of its nodes, %s. To replace them all, move it twice. If that"
            + " was done while this node was down, delete that %s",
        now.name(),
        before,
        FILE);
    // An entry's processes, and their ports, follow from the placement.
    String suffix = Site.processSuffix(now.name());
    List<String> dropped =
        before.stream().filter(it -> it.endsWith(suffix) && !names.contains(it)).toList();
    Stream<String> added =
        now.nodeNames().stream().filter(it -> it.endsWith(suffix) && !before.contains(it));
    check(
        dropped.size() <= before.size() / 2
            && Stream.concat(dropped.stream(), added)
                .noneMatch(
                    it ->
                        hasLaterProcess(next, now, it.substring(0, it.length() - suffix.length()))),
        "with processPerReplica, this move of %s would take its processes out of the file, or"
            + " change the ports of others. First list each process as a node of its own, with its"
            + " present name and port, and place the groups on those. Then move it",
        now.name());
  }

  private boolean hasLaterProcess(Cluster next, GroupSpec moved, String site) {
    return next.groups().subList(moved.number() + 1, replicas.size()).stream()
        .anyMatch(
            later -> {
              String process = site + Site.processSuffix(later.name());
              return later.nodeNames().contains(process)
                  && replicas.get(later.number()).contains(process);
            });
  }

  /**
   * The groups whose places the topology decides. Processes for one replica follow the file alone.
   */
  private static Map<Integer, Assignment> managedGroups(Cluster next, NodeSpec self) {
    ClusterTopology topology = TopologyCache.read(self.data());
    return next.nodes().stream().anyMatch(NodeSpec::dedicated)
            || topology.nodes().stream().anyMatch(Member::dedicated)
        ? Map.of()
        : topology.groups();
  }

  /** Throws an {@link IllegalArgumentException} if a file would renumber partitions. */
  public void checkServices(Cluster next) {
    check(
        next.services().stream()
            .limit(services.size())
            .map(Cluster.ServiceSpec::layout)
            .toList()
            .equals(services.stream().map(Cluster.ServiceSpec::layout).toList()),
        "services may only be added at the end, and their partitions cannot change. They were: %s",
        services.stream()
            .map(
                it ->
                    it.name()
                        + " ("
                        + it.partitions()
                        + (it.rolledBack() == null ? ")" : ", with `rolledBack: true`)"))
            .collect(joining(", ")));
  }

  private void admit(Cluster next, NodeSpec self, boolean isDeployed) {
    check(
        cluster.equals(next.name()) && node.equals(self.name()),
        "that folder belongs to the node %s of the cluster %s",
        node,
        cluster);
    checkServices(next);
    if (!isDeployed) {
      ClusterFile.requireCounts(next, services.size());
    }
    Map<Integer, Assignment> managed = managedGroups(next, self);
    List<GroupSpec> inUse =
        next.groups().stream().limit(replicas.size()).filter(it -> !next.isRolledBack(it)).toList();
    for (GroupSpec group : inUse) {
      Assignment known = managed.get(group.number());
      if (known == null) {
        checkMove(next, group, replicas.get(group.number()));
      } else if (!group.automatic() && !group.rule().equals(known.rule())) {
        checkMove(next, group, known.replicas());
      }
    }
    String moved =
        inUse.stream()
            .filter(
                group ->
                    group.automatic()
                        && !managed.containsKey(group.number())
                        && !Set.copyOf(group.nodeNames())
                            .equals(Set.copyOf(replicas.get(group.number()))))
            .map(group -> group.name() + " is on " + replicas.get(group.number()))
            .collect(joining("; "));
    check(
        moved.isEmpty(),
        "automatic placement would now move replicas. Give these groups a placement: %s",
        moved);
  }
}
