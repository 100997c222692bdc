package dev.unpick.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.replication.link.LinkConfig;
import dev.unpick.replication.link.Links;
import dev.unpick.replication.raft.RaftReplication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A node with one replica, whose state is the list of its entries. */
final class TestNode implements LogListener, AutoCloseable {
  final String name;
  final List<String> entries = new CopyOnWriteArrayList<>();
  final List<Integer> expected = new CopyOnWriteArrayList<>();
  final Links links;
  final ReplicatedLog log;
  volatile long leadingTerm;
  volatile @Nullable Exception failure;
  volatile @Nullable Path fetchedSnapshot;
  private final Replication replication;

  TestNode(LinkConfig config, Path folder, Path marks, List<String> members, List<String> initial)
      throws IOException {
    name = config.self();
    entries.addAll(initial);
    links = Links.open(config, InstantSource.system());
    replication =
        new RaftReplication(
            links,
            marks,
            folder.resolveSibling(name + "-shared-log"),
            _ -> true,
            _ -> false,
            Long.MAX_VALUE);
    try {
      log =
          replication.open("test", folder, new Whereabouts.Fixed(members, List.of(), false), this);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** Gives it a second replica, of a group whose other members never run. */
  void openAnother(Path folder) throws IOException {
    var where = new Whereabouts.Fixed(List.of(name, "d", "e"), List.of(), false);
    var _ = replication.open("other", folder, where, this);
  }

  /** Completes with whether the entry committed. */
  CompletableFuture<Boolean> propose(long term, String entry) {
    return TextEntries.propose(log, term, entry, () -> entries.add(entry));
  }

  /** What an entry's file is called while it is being fetched. */
  static String stagedName(String name, String entry) {
    return name + "." + Integer.toHexString(Integer.toString(entry.hashCode()).hashCode());
  }

  LogStatus.Disk disk() {
    return log.status().disk();
  }

  @Override
  public void expect(int bytes) {
    expected.add(bytes);
  }

  @Override
  public void committed(long index, ByteBuffer entry) {
    entries.add(UTF_8.decode(entry).toString());
  }

  @Override
  public void leadershipStarted(long term) {
    leadingTerm = term;
  }

  @Override
  public void leadershipEnded() {
    leadingTerm = 0;
  }

  @Override
  public boolean hasInitialState() {
    return !entries.isEmpty();
  }

  /** One file for each entry, so that later snapshots share files with earlier ones. */
  @Override
  public CompletableFuture<Map<String, String>> saveSnapshot(Path directory) {
    Map<String, String> checksums = new HashMap<>();
    try {
      for (int i = 0; i < entries.size(); i++) {
        Files.writeString(directory.resolve("entry-" + i), entries.get(i));
        checksums.put("entry-" + i, Integer.toString(entries.get(i).hashCode()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return CompletableFuture.completedFuture(checksums);
  }

  @Override
  public void loadSnapshot(Path directory, boolean fetched) throws IOException {
    entries.clear();
    for (int i = 0; Files.exists(directory.resolve("entry-" + i)); i++) {
      entries.add(Files.readString(directory.resolve("entry-" + i)));
    }
    fetchedSnapshot = fetched ? directory : null;
  }

  @Override
  public Map<String, String> buildSnapshot(PeerSnapshot offered, @Nullable Path own, Path directory)
      throws IOException {
    for (var file : offered.files().entrySet()) {
      offered.fetch(
          file.getKey(),
          arrived -> {
            if (!Integer.toString(Files.readString(arrived).hashCode()).equals(file.getValue())) {
              throw new CorruptionException(arrived + " is wrong");
            }
          });
    }
    return offered.files();
  }

  @Override
  public void verifySnapshot(Path directory) {}

  @Override
  public void failed(Exception cause) {
    failure = cause;
  }

  /** The links go first, so peers see what they would of a killed process. */
  @Override
  public void close() {
    links.close();
    replication.close();
  }
}
