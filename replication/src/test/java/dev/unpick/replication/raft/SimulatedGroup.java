package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.LogStatus;
import dev.unpick.replication.LogStatus.Disk;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** The steps that simulations of one group share. */
abstract class SimulatedGroup {
  static final String NODES = "abcdef";

  @TempDir Path root;

  SimulatedCluster cluster;
  SimulatedNetwork network;
  List<String> placed;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12))
        .map(seed -> seed + Long.getLong("first", 1));
  }

  @AfterEach
  void check() {
    cluster.close();
    assertThat(cluster.violations).isEmpty();
  }

  /** On a, b and c, with one entry that all of them have. */
  void found(long seed) throws IOException {
    found(seed, "abc");
  }

  void found(long seed, String nodes) throws IOException {
    cluster = new SimulatedCluster(root, seed, 10_000);
    cluster.nodes.addAll(names(NODES));
    network = cluster.network;
    start(nodes, nodes);
    write(1);
    finishMove();
  }

  void beginRandomMove() throws IOException {
    int kept = 1 + network.random.nextInt(3);
    List<String> fresh = shuffled("def").subList(0, kept == 3 ? 2 : 3 - kept);
    var next = new ArrayList<>(shuffled("abc").subList(0, kept));
    next.addAll(fresh);
    placed = next;
    for (String name : fresh) {
      if (network.random.nextInt(4) > 0) {
        cluster.start(name, placed);
      }
    }
  }

  /** Stops at a random point, which may be before the order or after its end. */
  void workOnTheMove() {
    network.runFor(network.random.nextInt(3000));
    for (int steps = network.random.nextInt(40); steps > 0; steps--) {
      for (Replica leader : cluster.leaders()) {
        var _ = leader.write();
        var _ = leader.log.changeMembers(placed);
      }
      network.runFor(network.random.nextInt(8));
    }
  }

  void finishMove() throws IOException {
    for (String name : placed) {
      if (!cluster.replicas.containsKey(name)) {
        cluster.start(name, placed);
      }
    }
    cluster.runUntil(
        "the group is whole on " + placed,
        () -> {
          for (Replica leader : cluster.leaders()) {
            var _ = leader.log.changeMembers(placed);
          }
          return cluster.leaders().size() == 1 && placed.stream().allMatch(this::isWhole);
        });
  }

  /** As an operator does whom the status tells to. Returns whether that was needed. */
  boolean resumeIfTooManyForgot() {
    network.runFor(5000);
    boolean halted = cluster.leaders().isEmpty();
    if (halted) {
      assertThat(cluster.fork().census().needsResume()).isTrue();
      cluster.resume(cluster.history.size());
    }
    return halted;
  }

  /** These nodes start with no record of those others, as if they had joined later. */
  void startUnawareOf(String others, String nodes, String placement) throws IOException {
    cluster.nodes.removeAll(names(others));
    start(nodes, placement);
    cluster.nodes.addAll(names(others));
  }

  boolean isWhole(String name) {
    LogStatus status = status(name);
    return status.disk() == Disk.CURRENT
        && status.members().size() == placed.size()
        && status.members().containsAll(placed)
        && cluster.replicas.get(name).state.equals(cluster.history);
  }

  void write(int entries) {
    for (int i = 0; i < entries; i++) {
      CompletableFuture<Boolean> committed = leader().write();
      cluster.runUntil("it is decided", committed::isDone);
      assertThat(committed.join()).isTrue();
    }
  }

  Replica leader() {
    if (cluster.leaders().size() != 1) {
      cluster.runUntil("one leads", () -> cluster.leaders().size() == 1);
    }
    return cluster.leaders().getFirst();
  }

  void start(String nodes, String placement) throws IOException {
    placed = names(placement);
    for (String name : names(nodes)) {
      cluster.start(name, placed);
    }
  }

  void stop(String name) throws IOException {
    if (network.random.nextBoolean()) {
      cluster.kill(name);
    } else {
      cluster.cutPower(name);
    }
  }

  void wipe(String name) throws IOException {
    cluster.kill(name);
    FileUtils.deleteDirectory(cluster.folder(name).toFile());
  }

  LogStatus status(String name) {
    return cluster.replicas.get(name).log.status();
  }

  List<String> shuffled(String nodes) {
    var names = new ArrayList<>(names(nodes));
    Collections.shuffle(names, network.random);
    return names;
  }

  static List<String> names(String nodes) {
    return List.of(nodes.split(""));
  }

  /** It leaves them stopped. */
  Path backUp(String nodes) throws IOException {
    Path backup = Files.createDirectory(root.resolve("backup"));
    for (String name : nodes.isEmpty() ? List.<String>of() : names(nodes)) {
      cluster.kill(name);
      FileUtils.copyDirectory(cluster.folder(name).toFile(), backup.resolve(name).toFile());
      Path shared = Files.createDirectories(root.resolve("shared-" + name));
      FileUtils.copyDirectoryToDirectory(shared.toFile(), backup.toFile());
    }
    return backup;
  }

  /** With nothing, where the backup has no copy. */
  void restore(Path backup, String nodes) throws IOException {
    for (String name : names(nodes)) {
      for (String folder : List.of(name, "shared-" + name)) {
        FileUtils.deleteDirectory(root.resolve(folder).toFile());
        moveAll(List.of(folder), backup, root);
      }
    }
  }

  void workThroughElections() throws IOException {
    for (int terms = network.random.nextInt(4); terms >= 0; terms--) {
      write(1 + network.random.nextInt(3));
      if (terms > 0) {
        leader().log.standAgain(leader().term);
      }
      network.runFor(500);
      finishMove();
    }
  }

  static void moveAll(List<String> names, Path from, Path to) throws IOException {
    for (String name : names) {
      if (Files.exists(from.resolve(name))) {
        FileUtils.deleteDirectory(to.resolve(name).toFile());
        Files.move(from.resolve(name), to.resolve(name));
      }
    }
  }
}
