package dev.unpick.node.replica;

import dev.unpick.connectors.ConnectorConfig;
import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.HeapShare;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.replication.disk.Mark;
import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.LinkConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one node needs to run its replicas.
 *
 * @param links this node's name, its one port for peers, their addresses, the secret and TLS
 * @param data this node's own folder
 * @param storeMemoryBytes for each replica's store
 * @param snapshotBytes how much log a replica applies between snapshots; it keeps twice that
 * @param snapshotEntries the same in entries, each of which takes some heap while it is kept
 * @param scrubPeriod how long a replica takes to check all of its store once
 * @param marks memory-backed storage for the marks that prove disks current, if there is any
 */
public record GroupsConfig(
    LinkConfig links,
    Path data,
    Placement placement,
    Catalog catalog,
    Settings settings,
    Map<String, ConnectorConfig> connectors,
    long storeMemoryBytes,
    long snapshotBytes,
    long snapshotEntries,
    Duration scrubPeriod,
    @Nullable Path marks) {

  /** The cores of the whole machine. A node's JVM is told of its share alone. */
  public static final String CORES_PROPERTY = "unpick.cores";

  private static final long MIN_STORE_BYTES = 2 << 20;
  static final long MAX_STORE_BYTES = 512 << 20;
  private static final long SNAPSHOT_BYTES = 128 << 20;
  private static final long MIN_SNAPSHOT_BYTES = 4 << 20;

  /** What a kept entry takes of the heap, without its data. */
  private static final long KEPT_ENTRY_BYTES = 64;

  private static final long MIN_SNAPSHOT_ENTRIES = 1024;

  /**
   * The usual set-up, in which this node's stores share a third of the heap. If they are many, half
   * of that is in {@link NodeMemory}.
   */
  public static GroupsConfig of(
      LinkConfig links,
      Path data,
      Placement placement,
      Catalog catalog,
      Settings settings,
      Map<String, ConnectorConfig> connectors) {
    int replicas = expectedReplicas(links, placement);
    return new GroupsConfig(
        links,
        data,
        placement,
        catalog,
        settings,
        connectors,
        storeBytesFor(replicas, replicas > MemoryPool.FEW),
        snapshotBytesFor(data.toFile().getTotalSpace(), replicas),
        snapshotEntriesFor(Runtime.getRuntime().maxMemory(), replicas),
        Duration.ofDays(1),
        Mark.defaultFolder());
  }

  /** A node that has less than an even share, such as a new one, is likely to be given more. */
  static int expectedReplicas(LinkConfig links, Placement placement) {
    int even =
        placement.replicas().stream().mapToInt(List::size).sum()
            / Math.max(1, links.peers().size());
    return Math.max(1, Math.max(even, placement.groupsOn(links.self()).size()));
  }

  static long storeBytesFor(int replicas, boolean pooled) {
    HeapShare stores = pooled ? HeapShare.POOLED_STORES : HeapShare.STORES;
    long share = stores.of(Runtime.getRuntime().maxMemory()) / Math.max(1, replicas);
    return Math.clamp(share, MIN_STORE_BYTES, MAX_STORE_BYTES);
  }

  /** All logs together keep at most a quarter of the disk. Its size is 0 if it is unknown. */
  static long snapshotBytesFor(long diskBytes, int replicas) {
    return diskBytes == 0
        ? SNAPSHOT_BYTES
        : Math.clamp(diskBytes / 8 / replicas, MIN_SNAPSHOT_BYTES, SNAPSHOT_BYTES);
  }

  static long snapshotEntriesFor(long heapBytes, int replicas) {
    return Math.max(
        MIN_SNAPSHOT_ENTRIES,
        HeapShare.LOG_INDEX.of(heapBytes) / replicas / (2 * KEPT_ENTRY_BYTES));
  }

  /** It counts the other nodes that have the same host. */
  NodeLoad newLoad() {
    Address own = links.peers().getOrDefault(links.self(), links.listen());
    Predicate<String> isHere =
        node -> links.peers().getOrDefault(node, own).host().equals(own.host());
    long replicas = placement.replicas().stream().flatMap(List::stream).filter(isHere).count();
    long nodes = Math.max(1, links.peers().keySet().stream().filter(isHere).count());
    double cores = Integer.getInteger(CORES_PROPERTY, Runtime.getRuntime().availableProcessors());
    return new NodeLoad(cores / nodes, replicas / cores, System.nanoTime());
  }

  /** Everything that a node keeps of one group. */
  public static Path replicaFolder(Path data, int group) {
    return LayoutRecord.replicaFolder(data, group);
  }

  static Path sharedLogFolder(Path data) {
    return data.resolve("shared-log");
  }

  static Path logFolder(Path data, int group) {
    return replicaFolder(data, group).resolve("raft");
  }

  /**
   * A replica's store. After a planned stop, its checkpoint holds all that the replica applied. A
   * checkpoint with log index 0 that is installed before the first start becomes the initial state.
   */
  public static Path storeFolder(Path data, int group) {
    return replicaFolder(data, group).resolve("store");
  }
}
