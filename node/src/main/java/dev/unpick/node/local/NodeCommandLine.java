package dev.unpick.node.local;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command that runs a node: its JVM's flags follow its memory and its share of the cores. */
public final class NodeCommandLine {
  /** More JVM flags for every node, separated by spaces. They override the chosen ones. */
  public static final String EXTRA_FLAGS_VARIABLE = "UNPICK_NODE_OPTS";

  private static final String MAIN_CLASS = "dev.unpick.node.NodeMain";

  /** Up to here a single-threaded collection is short, and G1's threads and tables cost more. */
  private static final int SMALL_HEAP_MEGABYTES = 384;

  private NodeCommandLine() {}

  public static List<String> of(Cluster cluster, NodeSpec node) {
    var command = new ArrayList<String>();
    command.add(java());
    // First, since the system shows only the start of a long command line.
    command.add(marker(node));
    command.addAll(commonFlags());
    command.addAll(StartCache.flags());
    command.add("-Xmx" + node.memoryMegabytes() + "m");
    command.add("-XX:ActiveProcessorCount=" + coresFor(cluster, node));
    command.addAll(collectorFlags(node.memoryMegabytes()));
    String extra = System.getenv().getOrDefault(EXTRA_FLAGS_VARIABLE, "").strip();
    if (!extra.isEmpty()) {
      command.addAll(List.of(extra.split("\\s+", -1)));
    }
    command.addAll(List.of("-cp", classPath(), MAIN_CLASS, cluster.file().toString(), node.name()));
    return command;
  }

  /** The argument that tells a node's process from one that has since been given its pid. */
  static String marker(NodeSpec node) {
    return "-Dunpick.data=" + node.data();
  }

  static String java() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  static String classPath() {
    return System.getProperty("java.class.path");
  }

  static List<String> commonFlags() {
    return List.of(
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:+UseCompactObjectHeaders",
        // A mapped statistics file makes a pause wait for a disk that is busy with fsyncs.
        "-XX:+PerfDisableSharedMem");
  }

  /** Twice its even share, since leaders are busier than followers. It sizes thread pools. */
  private static long coresFor(Cluster cluster, NodeSpec node) {
    int cores = Runtime.getRuntime().availableProcessors();
    long neighbours =
        cluster.nodes().stream().filter(other -> other.host().equals(node.host())).count();
    return Math.min(cores, Math.max(2, 2L * cores / neighbours));
  }

  private static List<String> collectorFlags(int heapMegabytes) {
    return heapMegabytes <= SMALL_HEAP_MEGABYTES
        ? List.of(
            "-XX:+UseSerialGC", "-Xms" + heapMegabytes + "m", "-Xmn" + heapMegabytes / 5 + "m")
        : List.of("-XX:+UseG1GC", "-Xms" + heapMegabytes + "m", "-XX:MaxGCPauseMillis=20");
  }
}
