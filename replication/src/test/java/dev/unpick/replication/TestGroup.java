package dev.unpick.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.replication.link.Address;
import dev.unpick.replication.link.LinkConfig;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Replicas of one log in this process, on real sockets and files. */
final class TestGroup implements AutoCloseable {
  /** Of the nodes that do not use their usual ones. */
  final Map<String, Path> folders = new HashMap<>();

  private final Path root;
  private final List<String> members;
  private final Map<String, Address> addresses = new HashMap<>();
  private final Map<String, TestNode> running = new TreeMap<>();

  TestGroup(Path root, String... members) {
    this.root = root;
    this.members = List.of(members);
    Stream.of("a", "b", "c", "d", "e")
        .forEach(name -> addresses.put(name, new Address("127.0.0.1", Ports.reserve())));
  }

  TestGroup startAll() throws IOException {
    for (String member : members) {
      start(member);
    }
    awaitCurrent();
    return this;
  }

  TestNode start(String name) throws IOException {
    return start(name, members, List.of());
  }

  TestNode start(String name, List<String> firstMembers, List<String> initial) throws IOException {
    var config =
        new LinkConfig(
            name, Objects.requireNonNull(addresses.get(name)), addresses, "secret", null);
    var node = new TestNode(config, folder(name), marks(name), firstMembers, initial);
    running.put(name, node);
    return node;
  }

  void kill(String name) {
    Objects.requireNonNull(running.remove(name)).close();
  }

  Path folder(String name) {
    return folders.getOrDefault(name, root.resolve(name));
  }

  /** What a restart of its machine does to a stopped node. */
  void loseMark(String name) throws IOException {
    FileUtils.deleteDirectory(marks(name).toFile());
  }

  void wipe(String name) throws IOException {
    FileUtils.deleteDirectory(folder(name).toFile());
  }

  void backUp(String name) throws IOException {
    // A node that runs renames its temporary files, and reads none of them after a start.
    FileUtils.copyDirectory(
        folder(name).toFile(),
        root.resolve(name + ".old").toFile(),
        file -> !file.getName().endsWith(".tmp"));
  }

  void rollBack(String name) throws IOException {
    wipe(name);
    Files.move(root.resolve(name + ".old"), folder(name));
  }

  TestNode leader() {
    TestNode[] found = {null};
    Await.until(
        "there is a leader",
        () -> {
          running.values().stream().filter(it -> it.leadingTerm > 0).forEach(it -> found[0] = it);
          return found[0] != null;
        });
    return found[0];
  }

  List<String> followers() {
    String leader = leader().name;
    return running.keySet().stream().filter(name -> !name.equals(leader)).toList();
  }

  TestNode node(String name) {
    return Objects.requireNonNull(running.get(name));
  }

  void write(String... entries) {
    TestNode leader = leader();
    for (String entry : entries) {
      assertThat(leader.propose(leader.leadingTerm, entry).join()).as(entry).isTrue();
    }
  }

  void awaitEverywhere(String... entries) {
    Await.until(
        "every replica has the entries",
        () -> running.values().stream().allMatch(node -> node.entries.equals(List.of(entries))));
  }

  /** Goes on without the nodes that are not running. */
  void resume() {
    var census = new Census();
    running.values().forEach(node -> census.add(node.log.status()));
    Resumption order = census.resumption(0);
    census.survivors().forEach(name -> node(name).log.resume(order).join());
  }

  void awaitCurrent() {
    Await.until(
        "every disk is current",
        () -> running.values().stream().allMatch(node -> node.disk() == LogStatus.Disk.CURRENT));
  }

  @Override
  public void close() {
    running.values().parallelStream().forEach(TestNode::close);
  }

  private Path marks(String name) {
    return root.resolve("marks-" + name);
  }
}
