package dev.unpick.lab.bench;

import dev.unpick.model.store.Store;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.EffectiveLayout;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.TopologyCache;
import dev.unpick.node.replica.GroupsConfig;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The stores of a stopped cluster: for each partition, that of the replica which got furthest. */
public final class Stores implements AutoCloseable {
  private static final long LEAST_BYTES = 1 << 20;
  private static final long MOST_BYTES = 96 << 20;

  private final List<Opened> partitions;

  private record Opened(Path folder, DiskStore store) {}

  public Stores(Testbed bed) {
    this(bed, bed.catalog().partitionCount());
  }

  /** Of the first partitions only. */
  public Stores(Testbed bed, int count) {
    partitions =
        groupsAtRest(bed.cluster()).subList(1, 1 + count).parallelStream()
            .map(group -> furthest(bed, group))
            .toList();
  }

  static DiskStore openCoordinator(Testbed bed) {
    return furthest(bed, groupsAtRest(bed.cluster()).getFirst()).store();
  }

  /** Where a stopped cluster has its groups, by the latest topology that any node saved. */
  public static List<GroupSpec> groupsAtRest(Cluster file) {
    ClusterTopology latest =
        file.nodes().stream()
            .map(node -> TopologyCache.read(node.data()))
            .max(Comparator.comparingLong(ClusterTopology::version))
            .orElseThrow();
    return EffectiveLayout.of(file, latest, file.nodes().getFirst()).groups().stream()
        .map(Stores::withoutArriving)
        .toList();
  }

  private static GroupSpec withoutArriving(GroupSpec group) {
    List<String> arriving = group.assignment().arriving();
    return new GroupSpec(
        group.number(),
        group.name(),
        group.replicas().stream().filter(node -> !arriving.contains(node.name())).toList());
  }

  /** From partition 1 on. */
  public List<Store> all() {
    return partitions.stream().<Store>map(Opened::store).toList();
  }

  long actionCount() {
    return all().stream().mapToLong(Store::recordCount).sum();
  }

  /** Of one replica of each: history, its index, and the rows. */
  long bytes() throws IOException {
    return bytesIn(partitions.stream().map(Opened::folder).toList());
  }

  static long bytesIn(List<Path> folders) throws IOException {
    var sizes = new HashMap<Object, Long>();
    for (Path folder : folders) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          // A checkpoint links to the store's own files, which must count once.
          var about = Files.readAttributes(file, BasicFileAttributes.class);
          sizes.put(Objects.requireNonNullElse(about.fileKey(), file), about.size());
        }
      }
    }
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void close() {
    partitions.forEach(partition -> partition.store().close());
  }

  /** Other hosts return only one replica of each group, which may have been on the move. */
  private static List<Path> returned(Testbed bed, GroupSpec group) {
    List<Path> listed = bed.storeFolders(group).stream().filter(Files::exists).toList();
    return !listed.isEmpty()
        ? listed
        : bed.cluster().nodes().stream()
            .map(node -> GroupsConfig.storeFolder(node.data(), group.number()))
            .filter(Files::exists)
            .toList();
  }

  private static Opened furthest(Testbed bed, GroupSpec group) {
    long share = Runtime.getRuntime().maxMemory() / 8 / bed.cluster().groups().size();
    StoreOptions options = StoreOptions.ofMemory(Math.clamp(share, LEAST_BYTES, MOST_BYTES));
    List<Opened> replicas =
        (bed.isElsewhere() ? returned(bed, group) : bed.storeFolders(group))
            .stream()
                .map(folder -> new Opened(folder, DiskStore.openReadOnly(folder, options)))
                .sorted(Comparator.comparingLong(replica -> -replica.store().lastBatch()))
                .toList();
    if (replicas.isEmpty()) {
      throw new CommandFailure("No host has returned a store of " + group.name() + ".");
    }
    replicas.stream().skip(1).forEach(replica -> replica.store().close());
    return replicas.getFirst();
  }
}
