package dev.unpick.node.local;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.GroupsConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLServerSocketFactory;

/** The command that runs a node: its JVM's flags follow its memory and its share of the cores. */
public final class NodeCommandLine {
  /** More JVM flags for every node, separated by spaces. They override the chosen ones. */
  public static final String EXTRA_FLAGS_VARIABLE = "UNPICK_NODE_OPTS";

  private static final String MAIN_CLASS = "dev.unpick.node.NodeMain";

  /** Up to here a single-threaded collection is short, and G1's threads and tables cost more. */
  private static final int SMALL_HEAP_MEGABYTES = 384;

  /** Up to here, with one replica in it, even a full parallel collection is short. */
  private static final int MEDIUM_HEAP_MEGABYTES = 1024;

  /** With more nodes than this for each core, optimising costs more time than it wins back. */
  private static final int CROWDED_NODES_PER_CORE = 2;

  /** Up to this heap, G1 would choose regions of 1 MB. */
  private static final int SMALL_REGIONS_MEGABYTES = 2048;

  private NodeCommandLine() {}

  public static List<String> of(Cluster cluster, NodeSpec node) {
    var command = new ArrayList<String>();
    command.add(java());
    // First, since the system shows only the start of a long command line.
    command.addAll(markers(cluster, node));
    command.addAll(commonFlags());
    command.addAll(StartCache.flags());
    command.add("-Xmx" + node.memoryMegabytes() + "m");
    command.add("-XX:ActiveProcessorCount=" + coresFor(cluster, node));
    command.add(
        "-D" + GroupsConfig.CORES_PROPERTY + "=" + Runtime.getRuntime().availableProcessors());
    command.addAll(compilerFlags(cluster, node));
    command.addAll(collectorFlags(node.memoryMegabytes(), cluster.groupsOn(node).size()));
    String extra = System.getenv().getOrDefault(EXTRA_FLAGS_VARIABLE, "").strip();
    if (!extra.isEmpty()) {
      command.addAll(List.of(extra.split("\\s+", -1)));
    }
    command.addAll(List.of("-cp", classPath(), MAIN_CLASS, cluster.file().toString(), node.name()));
    return command;
  }

  /**
   * Either argument tells a node's process from one that has since been given its pid. The first
   * outlasts a change of the cluster file's name, and the second an edit to it.
   */
  static List<String> markers(Cluster cluster, NodeSpec node) {
    return List.of(
        "-Dunpick.data=" + node.data(), "-Dunpick.node=" + cluster.file().resolve(node.name()));
  }

  static boolean runs(String line, Cluster cluster, NodeSpec node) {
    return markers(cluster, node).stream().anyMatch(marker -> line.contains(marker + " "));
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
        // Whoever makes or uses the start cache must agree on these two, the launcher included.
        "-XX:+UseCompactObjectHeaders",
        "-XX:TypeProfileLevel=0",
        // A mapped statistics file makes a pause wait for a disk that is busy with fsyncs.
        "-XX:+PerfDisableSharedMem");
  }

  /** Twice its even share, since leaders are busier than followers. It sizes thread pools. */
  private static long coresFor(Cluster cluster, NodeSpec node) {
    int cores = Runtime.getRuntime().availableProcessors();

    return Math.min(cores, Math.max(2, 2L * cores / neighbours(cluster, node)));
  }

  private static long neighbours(Cluster cluster, NodeSpec node) {
    return cluster.nodes().stream().filter(other -> other.host().equals(node.host())).count();
  }

  /**
   * A repair runs code that the JIT has not seen. By default that code waits for the optimising
   * compiler in a slow form that gathers profiles. These flags keep it in the quick form, with no
   * profiling, for as long as that compiler has a queue. With less inlining, it needs under half
   * the CPU, makes code that is as quick, and loses less when one of its guesses turns out wrong.
   * It may not guess that a branch is never taken: a repair takes hundreds of such branches at
   * once, and each would discard compiled code. So it gets no counts of branches. A trap limit of 0
   * would do that too, but also turns off many intrinsics, such as a lambda's allocation. See
   * journal/tuning-repairs.md.
   */
  private static List<String> compilerFlags(Cluster cluster, NodeSpec node) {
    int cores = Runtime.getRuntime().availableProcessors();
    return neighbours(cluster, node) > (long) CROWDED_NODES_PER_CORE * cores
        ? crowdedFlags()
        : List.of(
            "-XX:Tier3DelayOn=1",
            "-XX:Tier3DelayOff=0",
            "-XX:MaxInlineLevel=6",
            "-XX:FreqInlineSize=100",
            "-XX:InlineSmallCode=800",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-C1ProfileBranches",
            "-XX:PerMethodTrapLimit=1",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:-UseTypeSpeculation");
  }

  /**
   * A new leader has seconds of code to compile, and one thread would get a fraction of a core for
   * that. Reflection through method handles takes a tenth of a start to generate, and only the
   * optimising compiler makes it quicker than the native kind. See journal/cheaper-restarts.md.
   */
  private static List<String> crowdedFlags() {
    return List.of(
        "-XX:TieredStopAtLevel=1",
        "-XX:CICompilerCount=3",
        "-Djdk.reflect.useNativeAccessorOnly=true",
        "-Djdk.tls.server.cipherSuites=" + chaChaFirst());
  }

  /**
   * Only the optimising compiler uses the processor's AES instructions. Without them, ChaCha20 is
   * four times as quick. The suites on offer stay the same.
   */
  private static String chaChaFirst() {
    var factory = (SSLServerSocketFactory) SSLServerSocketFactory.getDefault();
    return Stream.of(factory.getDefaultCipherSuites())
        .sorted(Comparator.comparing(suite -> !suite.contains("CHACHA20")))
        .collect(Collectors.joining(","));
  }

  /**
   * What outlives two collections is a store's buffer or a cache, and copying it again is waste.
   */
  private static List<String> collectorFlags(int heapMegabytes, int replicas) {
    var flags =
        new ArrayList<>(List.of("-Xms" + heapMegabytes + "m", "-XX:MaxTenuringThreshold=1"));
    flags.addAll(hugePages());
    // Otherwise a full collection follows the first 7 MB of compiled code, which is about when a
    // new leader starts work, or a repair does.
    flags.addAll(List.of("-XX:ReservedCodeCacheSize=240m", "-XX:SweeperThreshold=50"));
    if (heapMegabytes <= SMALL_HEAP_MEGABYTES) {
      flags.addAll(List.of("-XX:+UseSerialGC", "-Xmn" + heapMegabytes / 5 + "m"));
    } else if (heapMegabytes <= MEDIUM_HEAP_MEGABYTES && replicas == 1) {
      flags.addAll(
          List.of(
              "-XX:+UseParallelGC",
              "-XX:ParallelGCThreads=4",
              "-XX:-UseAdaptiveSizePolicy",
              "-Xmn" + heapMegabytes / 4 + "m"));
    } else {
      // A lower goal is not met in a repair, and only makes pauses three times as frequent.
      flags.addAll(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=50"));
      if (heapMegabytes <= SMALL_REGIONS_MEGABYTES) {
        // Otherwise each of the longest texts takes a region of its own, and splits the free room.
        flags.add("-XX:G1HeapRegionSize=2m");
      }
    }
    return flags;
  }

  /** A thread that wakes to do little spends much of its time translating addresses. */
  private static List<String> hugePages() {
    return System.getProperty("os.name").equals("Linux")
        ? List.of("-XX:+UseTransparentHugePages")
        : List.of();
  }
}
