package dev.unpick.node.replica;

import static java.util.stream.Collectors.toMap;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Reply;
import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.LinkConfig;
import dev.unpick.testsupport.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Nodes in this process whose groups run a {@link CounterMachine}. "out" hosts no replica. */
final class CounterCluster implements AutoCloseable {
  static final List<String> THREE = List.of("a", "b", "c");

  static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f", "out");

  final Map<String, Address> addresses = new HashMap<>();
  volatile String behind = "";
  volatile Runnable onHold = () -> {};

  /** What the latest leader's machine was told. */
  volatile long resumedAt;

  boolean sharesMarks;
  Placement placement;
  long snapshotBytes = 1 << 20;
  long snapshotEntries = Long.MAX_VALUE;
  Duration scrubPeriod = Duration.ofDays(1);
  final Map<String, Duration> skews = new HashMap<>();
  private final Path root;
  private final Map<String, HostedGroups> running = new ConcurrentHashMap<>();

  CounterCluster(Path root, List<List<String>> replicas) throws IOException {
    this.root = root;
    placement = place(replicas);
    NODES.forEach(name -> addresses.put(name, new Address("127.0.0.1", Ports.reserve())));
  }

  static void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(condition, Duration.ofSeconds(60))) {
      throw new AssertionError("Gave up waiting until " + what);
    }
  }

  /** All on one machine, so that no group waits for the word of a node that never starts. */
  Placement place(List<List<String>> replicas) {
    return new Placement(
        replicas, NODES.stream().collect(toMap(name -> name, this::data)), false, Set.of());
  }

  CounterCluster startAll() throws IOException {
    for (String name : placement.replicas().stream().flatMap(List::stream).distinct().toList()) {
      start(name);
    }
    start("out");
    awaitHealthy();
    return this;
  }

  /** Gives every running node a cluster file that places the one group on these. */
  void reconfigure(List<String> nodes) {
    placement = place(List.of(nodes));
    running.values().forEach(node -> node.reconfigure(addresses, placement));
  }

  void start(String name) throws IOException {
    start(name, addresses);
  }

  void start(String name, Map<String, Address> peers) throws IOException {
    var links =
        new LinkConfig(name, Objects.requireNonNull(addresses.get(name)), peers, "secret", null);
    var config =
        new GroupsConfig(
            links,
            data(name),
            placement,
            new Catalog(),
            Settings.defaults("test"),
            Map.of(),
            8 << 20,
            snapshotBytes,
            snapshotEntries,
            scrubPeriod,
            marks(name));
    running.put(
        name,
        new HostedGroups(
            new Witnesses(
                () -> false, _ -> name.equals(behind), _ -> true, Witnesses.NONE.backedUp()),
            config,
            (_, _, _, store, term, _, _) ->
                new CounterMachine(store, term, () -> onHold.run(), lineage -> resumedAt = lineage),
            Clock.offset(Clock.systemUTC(), skews.getOrDefault(name, Duration.ZERO))));
  }

  HostedGroups node(String name) {
    return Objects.requireNonNull(running.get(name));
  }

  void kill(String name) {
    Objects.requireNonNull(running.remove(name)).halt();
  }

  void stop(String name) {
    Objects.requireNonNull(running.remove(name)).close();
  }

  Path data(String name) {
    return root.resolve(name);
  }

  Path marks(String name) {
    return root.resolve(sharesMarks ? "marks" : "marks-" + name);
  }

  /** Runs one command through the node that hosts nothing. */
  Reply run(int group, String verb, String input) {
    return node("out")
        .execute(group, List.of(CounterMachine.command(verb, input)))
        .join()
        .getFirst();
  }

  List<Integer> choose(String... winners) {
    List<String> names = placement.replicas().stream().map(Object::toString).toList();
    return node("out").chooseHistory(names, List.of(winners), false).join().groups();
  }

  long add(int group) {
    leader(group);
    return CounterMachine.countOf(run(group, "add", "x"));
  }

  /** Adds history that does not compress, and returns the count. */
  long addNoise(int megabytes) {
    byte[] noise = new byte[96 << 10];
    long count = 0;
    for (int added = 0; added < 8 * megabytes; ) {
      ThreadLocalRandom.current().nextBytes(noise);
      count = CounterMachine.countOf(run(0, "add", Base64.getEncoder().encodeToString(noise)));
      added += count > 0 ? 1 : 0;
    }
    return count;
  }

  /** The sizes of the files in a replica's snapshot, by name. */
  Map<String, Long> snapshotFiles(String name) {
    Path snapshots = GroupsConfig.replicaFolder(data(name), 0).resolve("raft/snapshots");
    var sizes = new HashMap<String, Long>();
    for (File snapshot : Objects.requireNonNullElse(snapshots.toFile().listFiles(), new File[0])) {
      for (File file : Objects.requireNonNullElse(snapshot.listFiles(), new File[0])) {
        sizes.put(file.getName(), file.length());
      }
    }
    return sizes;
  }

  long read(int group) {
    leader(group);
    return CounterMachine.countOf(run(group, "read", ""));
  }

  String leader(int group) {
    List<String> found = new ArrayList<>();
    await(
        "group " + group + " has a leader",
        () -> {
          node("out").status(group).join().stream()
              .filter(status -> status.state() == State.LEADER)
              .forEach(status -> found.add(status.node()));
          return !found.isEmpty();
        });
    return found.getFirst();
  }

  ReplicaStatus status(String name) {
    return node(name).localStatus().getFirst();
  }

  void awaitHealthy() {
    await(
        "every replica is healthy",
        () ->
            running.values().stream()
                .flatMap(node -> node.localStatus().stream())
                .allMatch(status -> status.healthy() && status.leader() != null));
  }

  void awaitCaughtUp(String name) {
    long applied = status(leader(0)).appliedIndex();
    await(
        name + " has caught up",
        () -> status(name).healthy() && status(name).appliedIndex() >= applied);
  }

  @Override
  public void close() {
    running.values().parallelStream().forEach(HostedGroups::halt);
  }
}
