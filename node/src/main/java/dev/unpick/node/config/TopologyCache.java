package dev.unpick.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the topology, with which it can start while the coordinator is away. */
public final class TopologyCache {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyCache.class);
  private static final String FILE = "topology.json";

  record Saved(long checksum, ClusterTopology topology) {
    static Saved of(ClusterTopology topology) {
      return new Saved(Hashes.of(0, Json.write(topology)), topology);
    }
  }

  private TopologyCache() {}

  /** See {@link Json#prepare}. */
  public static void prepare() {
    Json.prepare(Saved.class, ClusterTopology.class, LayoutRecord.class);
  }

  /** A copy that cannot be read counts as none, since any other node can replace it. */
  public static ClusterTopology read(Path data) {
    Path file = data.resolve(FILE);
    try {
      Saved saved = Json.read(Files.readString(file), Saved.class);
      ClusterFile.check(saved.equals(Saved.of(saved.topology)), "its checksum is wrong");
      return saved.topology;
    } catch (IOException | IllegalArgumentException e) {
      if (Files.exists(file)) {
        LOG.warn("{} is damaged, and will be fetched from another node: {}", file, e.getMessage());
      }
      return ClusterTopology.NONE;
    }
  }

  public static void save(Path data, ClusterTopology topology) throws IOException {
    Durable.replace(data.resolve(FILE), Json.write(Saved.of(topology)).getBytes(UTF_8));
  }
}
