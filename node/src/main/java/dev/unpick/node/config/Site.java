package dev.unpick.node.config;

import static dev.unpick.node.config.ClusterFile.check;
import static java.util.Objects.requireNonNullElse;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A place for replicas: one process that holds them all, or one process for each. */
final class Site {
  private static final int PORTS_PER_PROCESS = 2;
  private static final int MAX_COUNT = 1000;

  private final Document.Machine entry;
  private final Path folder;
  private final String name;
  private final int index;
  private final List<NodeSpec> processes = new ArrayList<>();
  private int replicas;
  private int leaders;

  private Site(Document.Machine entry, Path folder, int index) {
    this.entry = entry;
    this.folder = folder;
    this.index = index;
    name = entry.count() == null ? entry.name() : entry.name() + (index + 1);
    if (!isSplit()) {
      startProcess(name);
    }
  }

  /** The sites of one entry. Relative data folders start from {@code folder}. */
  static List<Site> expand(Document.Machine entry, Path folder) {
    ClusterFile.checkName("node", entry.name());
    int count = requireNonNullElse(entry.count(), 1);
    check(
        count >= 1 && count <= MAX_COUNT,
        "the count of %s must be from 1 to %d",
        entry.name(),
        MAX_COUNT);
    return IntStream.range(0, count).mapToObj(index -> new Site(entry, folder, index)).toList();
  }

  String name() {
    return name;
  }

  /** Whether a name in a list of nodes means this site, by itself or by its entry. */
  boolean answersTo(String reference) {
    return name.equals(reference) || entry.name().equals(reference);
  }

  String host() {
    return requireNonNullElse(entry.host(), "127.0.0.1");
  }

  String zone() {
    return requireNonNullElse(entry.zone(), "");
  }

  int replicas() {
    return replicas;
  }

  int leaders() {
    return leaders;
  }

  List<NodeSpec> processes() {
    return processes;
  }

  /** Takes a replica, and returns the process that holds it. */
  NodeSpec place(String group, boolean leads) {
    replicas++;
    leaders += leads ? 1 : 0;
    if (isSplit()) {
      startProcess(name + processSuffix(group));
    }
    return processes.getLast();
  }

  static String processSuffix(String group) {
    return "-" + group.replace('/', '-');
  }

  boolean hasJoined() {
    return Boolean.TRUE.equals(entry.joined());
  }

  private boolean isSplit() {
    return Boolean.TRUE.equals(entry.processPerReplica());
  }

  private void startProcess(String process) {
    boolean alone = entry.count() == null && !isSplit();
    check(
        alone || entry.peerPort() == null,
        "%s stands for several processes, so it cannot set peerPort",
        entry.name());
    // An entry's sites take turns, so that a new service's processes move no earlier one's ports.
    int turn = processes.size() * requireNonNullElse(entry.count(), 1) + index;
    int port = entry.port() + PORTS_PER_PROCESS * turn;
    Path data = folder.resolve(requireNonNullElse(entry.data(), "data")).normalize();
    processes.add(
        new NodeSpec(
            process,
            host(),
            requireNonNullElse(entry.listen(), host()),
            port,
            requireNonNullElse(entry.peerPort(), port + 1),
            alone && entry.data() != null ? data : data.resolve(process),
            NodeSpec.megabytes(name, requireNonNullElse(entry.memory(), "512m")),
            zone(),
            isSplit(),
            hasJoined()));
  }
}
