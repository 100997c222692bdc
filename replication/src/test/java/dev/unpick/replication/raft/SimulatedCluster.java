package dev.unpick.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import dev.unpick.replication.Census;
import dev.unpick.replication.Fork;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.PeerSnapshot;
import dev.unpick.replication.Resumption;
import dev.unpick.replication.TextEntries;
import dev.unpick.replication.Whereabouts;
import dev.unpick.replication.disk.SharedLog;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.commons.io.FileUtils;
import org.slf4j.LoggerFactory;

/**
 * Real replicas with real files on a {@link SimulatedNetwork}. Each one's state is its list of
 * entries. It notes a violation whenever what they are told breaks a promise of the log.
 */
final class SimulatedCluster implements AutoCloseable {
  private static final Logger LIBRARY = (Logger) LoggerFactory.getLogger("io.microraft");

  final SimulatedNetwork network;
  final Map<String, Replica> replicas = new TreeMap<>();

  /** As in a cluster file. One that has never started answers that it has no replica. */
  final List<String> nodes = new ArrayList<>();

  /** A removed node's history stops no other, so the group serves on beside it. */
  final Set<String> removed = new HashSet<>();

  final List<String> violations = new ArrayList<>();

  /** Every entry that any replica was given, in order. */
  final List<String> history = new ArrayList<>();

  /** While a test has made two histories, it checks for itself what replicas are given. */
  boolean forked;

  private final Path root;
  private final int logWindow;
  private final Map<Long, String> leaders = new HashMap<>();
  private final Thread thread = Thread.currentThread();

  /** MicroRaft only logs what its handlers throw. */
  private final AppenderBase<ILoggingEvent> swallowed =
      new AppenderBase<>() {
        @Override
        protected void append(ILoggingEvent event) {
          if (event.getThrowableProxy() != null && Thread.currentThread().equals(thread)) {
            violations.add(ThrowableProxyUtil.asString(event.getThrowableProxy()));
          }
        }
      };

  private long latestCommittingTerm;
  private int entries;

  SimulatedCluster(Path root, long seed, int logWindow) {
    this.root = root;
    this.logWindow = logWindow;
    network = new SimulatedNetwork(seed);
    swallowed.start();
    LIBRARY.addAppender(swallowed);
  }

  void start(String name, List<String> firstMembers) throws IOException {
    start(name, name, firstMembers);
  }

  /** If the machine has another name, the replica can dial the others, but nobody dials it. */
  void start(String machine, String name, List<String> firstMembers) throws IOException {
    List<String> others = nodes.stream().filter(it -> !firstMembers.contains(it)).toList();
    start(
        machine,
        name,
        new Known(firstMembers, others, network.knowThatItHasRun.contains(name), removed));
  }

  void start(String machine, String name, Whereabouts where) throws IOException {
    var replica = new Replica(machine);
    replica.log =
        new RaftGroup(
            "test",
            folder(machine),
            where,
            replica,
            network.host(name, marks(machine), logWindow, replica.sharedLog));
    replicas.put(machine, replica);
    network.start(machine, replica.log);
  }

  void kill(String name) {
    stop(name, true);
  }

  void cutPower(String name) throws IOException {
    stop(name, false);
    FileUtils.deleteDirectory(marks(name).toFile());
  }

  Path folder(String name) {
    return root.resolve(name);
  }

  /** Goes on without the stopped replicas. Entries after the first so many may be lost. */
  void resume(int keptEntries) {
    int applied = replicas.values().stream().mapToInt(it -> it.state.size()).max().orElse(0);
    goBackTo(Math.max(keptEntries, applied));
    Census census = fork().census();
    Resumption order = census.resumption(network.now());
    tell(census.survivors(), log -> log.resume(order));
  }

  /** Of the running replicas. */
  Fork fork() {
    var fork = new Fork(new Census(), new HashMap<>());
    for (Replica replica : replicas.values()) {
      fork.census().add(replica.log.status());
      fork.histories().put(replica.name, replica.log.history());
    }
    return fork;
  }

  void tell(List<String> names, Function<RaftGroup, CompletableFuture<?>> order) {
    for (String name : names) {
      CompletableFuture<?> done = order.apply(replicas.get(name).log);
      runUntil(name + " has obeyed", done::isDone);
      done.join();
    }
  }

  /** Entries after the first so many may be lost. */
  void goBackTo(int keptEntries) {
    history.subList(keptEntries, history.size()).clear();
    forgetTerms();
  }

  /** Each lineage counts its own. */
  void forgetTerms() {
    leaders.clear();
  }

  /** All that think they lead. */
  List<Replica> leaders() {
    return replicas.values().stream().filter(replica -> replica.term > 0).toList();
  }

  void runUntil(String what, BooleanSupplier condition) {
    for (long deadline = network.now() + 30_000; !condition.getAsBoolean(); network.runFor(10)) {
      assertThat(violations).isEmpty();
      if (network.now() > deadline) {
        throw new AssertionError(
            "Gave up waiting until "
                + what
                + ": "
                + replicas.values().stream().map(it -> it.log.status()).toList());
      }
    }
  }

  @Override
  public void close() {
    LIBRARY.detachAppender(swallowed);
    replicas.values().forEach(replica -> replica.log.close());
    replicas.values().forEach(replica -> replica.sharedLog.close());
  }

  /** With the shared log closed first, the replica cannot move its entries out of it. */
  private void stop(String name, boolean noticed) {
    replicas.remove(name).sharedLog.close();
    network.stop(name, noticed);
  }

  private Path marks(String name) {
    return root.resolve("marks-" + name);
  }

  private record Known(
      List<String> placed, List<String> others, boolean hasRun, Set<String> removed)
      implements Whereabouts {
    @Override
    public boolean counts(String node) {
      return Whereabouts.super.counts(node) && !removed.contains(node);
    }
  }

  final class Replica implements LogListener {
    final String name;
    final List<String> state = new ArrayList<>();

    /** It outlives the loss or rollback of the folder, which is the harder case. */
    final SharedLog sharedLog;

    RaftGroup log;
    long term;

    Replica(String name) {
      this.name = name;
      sharedLog = new SharedLog(root.resolve("shared-" + name), 2000);
    }

    CompletableFuture<Boolean> write() {
      return write("entry " + ++entries);
    }

    CompletableFuture<Boolean> write(String entry) {
      long proposedIn = term;
      return TextEntries.propose(
          log,
          term,
          entry,
          () -> {
            latestCommittingTerm = Math.max(latestCommittingTerm, proposedIn);
            take(entry);
          });
    }

    void confirm() {
      boolean isDeposed = term < latestCommittingTerm;
      var _ =
          log.confirmLeadership(term)
              .thenAccept(yes -> require(!yes || !isDeposed, "confirmed a term that had passed"));
    }

    @Override
    public void committed(long index, ByteBuffer entry) {
      take(UTF_8.decode(entry).toString());
    }

    @Override
    public void leadershipStarted(long started) {
      require(forked || leaders.put(started, name) == null, "started term " + started + " again");
      term = started;
    }

    @Override
    public void leadershipEnded() {
      term = 0;
    }

    @Override
    public long stateDigest() {
      return state.hashCode();
    }

    @Override
    public boolean hasInitialState() {
      return false;
    }

    @Override
    public CompletableFuture<Map<String, String>> saveSnapshot(Path directory) {
      List<String> saved = List.copyOf(state);
      var done = new CompletableFuture<Map<String, String>>();
      try {
        Files.write(directory.resolve("state"), saved);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      network.after(
          network.random.nextInt(300), () -> done.complete(Map.of("state", "" + saved.hashCode())));
      return done;
    }

    @Override
    public Map<String, String> buildSnapshot(PeerSnapshot offered, Path own, Path directory)
        throws IOException {
      offered.fetch("state", _ -> {});
      return offered.files();
    }

    @Override
    public void loadSnapshot(Path directory, boolean fetched) throws IOException {
      state.clear();
      Files.readAllLines(directory.resolve("state")).forEach(this::take);
    }

    @Override
    public void verifySnapshot(Path directory) {}

    @Override
    public void failed(Exception cause) {
      var trace = new StringWriter();
      cause.printStackTrace(new PrintWriter(trace));
      require(false, "failed: " + trace);
    }

    private void take(String entry) {
      if (forked) {
        state.add(entry);
        return;
      }
      if (state.size() == history.size()) {
        history.add(entry);
      }
      String expected = history.get(state.size());
      require(expected.equals(entry), "was given " + entry + " in place of " + expected);
      state.add(entry);
    }

    private void require(boolean holds, String otherwise) {
      if (!holds) {
        violations.add("At %s ms, %s %s".formatted(network.now(), name, otherwise));
      }
    }
  }
}
