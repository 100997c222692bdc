package dev.unpick.replication.jraft;

import dev.unpick.replication.LogListener;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.replication.Replication;
import dev.unpick.replication.link.Lane;
import dev.unpick.replication.link.Links;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** {@link Replication} on SOFAJRaft, with every group on the node's one set of links. */
public final class JraftReplication implements Replication {
  static {
    Tuning.setSystemProperties();
  }

  /** For requests that block. Each member of a group has only a few of them open at a time. */
  private static final Executor WORKERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("raft-worker-", 0).daemon().factory());

  private final Map<String, RaftGroup> groups = new ConcurrentHashMap<>();
  private final RaftGroup.Host host;
  private final ScheduledExecutorService watch =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("raft-watch").daemon().factory());

  /**
   * Starts serving Raft's lanes. The caller still owns the links.
   *
   * @param marks a directory in memory-backed storage, outside every replica's folder. With none,
   *     each restart has to be treated as a disk that may have been rolled back.
   */
  public JraftReplication(Links links, @Nullable Path marks) {
    host = new RaftGroup.Host(links.self(), new RaftClient(links, WORKERS), WORKERS, marks);
    var service = new RaftService(groups, WORKERS);
    links.serve(Lane.SNAPSHOTS, service);
    links.serve(
        Lane.RAFT,
        new Links.Service() {
          @Override
          public void handle(String peer, byte[] request, Consumer<byte[]> respond) {
            service.handle(peer, request, respond);
          }

          @Override
          public void peerLost(String peer) {
            groups.values().forEach(group -> group.peerLost(peer));
          }
        });
    var _ =
        watch.scheduleWithFixedDelay(
            this::tick, ElectionPace.TICK_MILLIS, ElectionPace.TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** This user's directory in the machine's memory-backed storage, if it has any. */
  public static @Nullable Path defaultMarks() {
    Path memory = Path.of("/dev/shm");
    return Files.isWritable(memory)
        ? memory.resolve("unpick-marks-" + System.getProperty("user.name"))
        : null;
  }

  @Override
  public ReplicatedLog open(
      String name, Path directory, List<String> firstMembers, LogListener listener)
      throws IOException {
    RaftGroup previous = groups.get(name);
    if (previous != null && !previous.isClosed()) {
      throw new IllegalStateException("The replica of " + name + " is already open");
    }
    var group = new RaftGroup(name, directory, listener, host);
    groups.put(name, group);
    try {
      group.start(firstMembers);
    } catch (IOException | RuntimeException e) {
      group.close();
      throw e;
    }
    watch.execute(group::tick);
    return group;
  }

  @Override
  public void close() {
    watch.shutdown();
    groups.values().forEach(RaftGroup::close);
  }

  private void tick() {
    groups.values().removeIf(RaftGroup::isClosed);
    groups.values().forEach(RaftGroup::tick);
  }
}
