package dev.unpick.node.replica;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.replication.PeerSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shares a node's free disk among the snapshots that it fetches. A replica's old files go only once
 * its new ones are whole. So fetches run together only if all fit beside the reserve, and otherwise
 * one at a time, with half of the reserve to help. Thread-safe.
 */
final class FetchRoom {
  static final Duration USUAL_PATIENCE = Duration.ofSeconds(1);

  /** A leader offers its snapshot again well within this. */
  private static final long COMPLAINT_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * For this many patiences no fetch may have ended. Renewed snapshots free some room meanwhile.
   */
  private static final int STUCK_PATIENCES = 10;

  /** Builds a snapshot from the files of a peer's. */
  interface Build<T> {
    T from(PeerSnapshot files) throws IOException;
  }

  private record Complaint(String text, long atNanos) {}

  private final Supplier<NodeReport.Disk> disk;
  private final ToLongFunction<String> sizeOf;
  private final Duration patience;

  /** By group, the most that each running fetch can take. */
  private final Map<Integer, Long> claims = new HashMap<>();

  /** By group, the least that it is known to take. History that is here already takes nothing. */
  private final Map<Integer, Long> needs = new HashMap<>();

  /** By group, what its last fetch took beside its downloads, as for copies of its own history. */
  private final Map<Integer, Long> copies = new HashMap<>();

  private final Map<Integer, Complaint> complaints = new ConcurrentHashMap<>();

  /** By group, what its snapshot would take with nothing here. */
  private final Map<Integer, Long> wholeSizes = new ConcurrentHashMap<>();

  /** When a fetch last ran, or a replica was told to start over. */
  private long changedAtNanos = System.nanoTime();

  /**
   * @param disk measures it anew
   * @param sizeOf a file, by its checksum
   */
  FetchRoom(Supplier<NodeReport.Disk> disk, ToLongFunction<String> sizeOf, Duration patience) {
    this.disk = disk;
    this.sizeOf = sizeOf;
    this.patience = patience;
  }

  /** Whether any replica waits for room. */
  boolean isWanted() {
    return complaints.keySet().stream().anyMatch(group -> problemOf(group) != null);
  }

  /** Null unless its replica waits for room. */
  @Nullable String problemOf(int group) {
    Complaint last = complaints.get(group);
    return last != null && System.nanoTime() - last.atNanos < COMPLAINT_NANOS ? last.text : null;
  }

  /**
   * Whether a replica should give up its old files: no fetch can go on, and its own then could. It
   * says so to one replica at a time, since the others may fit after that one.
   */
  synchronized boolean shouldStartOver(int group, long oldBytes) {
    long now = System.nanoTime();
    boolean should =
        claims.isEmpty()
            && now - changedAtNanos >= STUCK_PATIENCES * patience.toNanos()
            && needs.getOrDefault(group, 0L) > Math.max(0, usableBytes())
            && wholeSizes.getOrDefault(group, Long.MAX_VALUE) <= usableBytes() + oldBytes;
    changedAtNanos = should ? now : changedAtNanos;
    return should;
  }

  /**
   * A fetch that cannot go on keeps no part, which might be the room that another one lacks.
   *
   * @throws PeerSnapshot.Postponed if there is no room for it now
   */
  <T> T fetch(int group, PeerSnapshot offered, Build<T> build) throws IOException {
    long most = 0;
    for (String name : offered.files().keySet()) {
      most += missingBytes(offered, name);
    }
    wholeSizes.put(group, offered.files().values().stream().mapToLong(sizeOf).sum());
    try {
      claim(group, most);
      T built = build.from(new Guarded(group, offered));
      forgetNeed(group);
      return built;
    } catch (IOException | RuntimeException e) {
      if (e instanceof PeerSnapshot.Postponed || usableBytes() < 0) {
        offered.discard();
      }
      throw e;
    } finally {
      release(group);
    }
  }

  private synchronized void claim(int group, long most) throws IOException {
    long need = Math.min(most + copies.getOrDefault(group, 0L), needs.getOrDefault(group, 0L));
    long deadline = System.nanoTime() + patience.toNanos();
    while (claims.isEmpty() ? usableBytes() < need : !fitsBesideOthers(most)) {
      long left = deadline - System.nanoTime();
      if (left <= 0) {
        throw postpone(group, need);
      }
      try {
        wait(left / 1_000_000 + 1);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw postpone(group, need);
      }
    }
    claims.put(group, most);
    complaints.remove(group);
  }

  private boolean fitsBesideOthers(long bytes) {
    NodeReport.Disk now = disk.get();
    long claimed = claims.values().stream().mapToLong(Long::longValue).sum();
    return claimed + bytes <= now.freeBytes() - now.reserveBytes();
  }

  private synchronized PeerSnapshot.Postponed postpone(int group, long need) {
    needs.put(group, need);
    String text =
        need > usableBytes() && claims.keySet().stream().allMatch(it -> it == group)
            ? "Its disk lacks room for the snapshot that it needs, of %d MiB or more"
                .formatted(Math.ceilDiv(need, 1 << 20))
            : "It waits for its turn to fetch a snapshot, since its disk lacks room for several";
    complaints.put(group, new Complaint(text, System.nanoTime()));
    return new PeerSnapshot.Postponed(text);
  }

  /** Others write to the disk too, and no copy is larger than the snapshot. */
  private synchronized PeerSnapshot.Postponed runOut(int group, long downloads, long otherBytes) {
    long copied = Math.clamp(otherBytes, 0, wholeSizes.getOrDefault(group, 0L));
    copies.put(group, copied);
    return postpone(group, downloads + copied);
  }

  private synchronized void forgetNeed(int group) {
    needs.remove(group);
    copies.remove(group);
  }

  private synchronized void release(int group) {
    if (claims.remove(group) != null) {
      changedAtNanos = System.nanoTime();
    }
    notifyAll();
  }

  private long usableBytes() {
    NodeReport.Disk now = disk.get();
    return now.freeBytes() - now.reserveBytes() / 2;
  }

  private long missingBytes(PeerSnapshot offered, String name) throws IOException {
    String checksum = offered.files().get(name);
    return checksum == null ? 0 : Math.max(0, sizeOf.applyAsLong(checksum) - offered.held(name));
  }

  /** Asks for room before each file, since the replicas that run write too. */
  private final class Guarded implements PeerSnapshot {
    private final int group;
    private final PeerSnapshot offered;
    private final long usableAtFirst = usableBytes();
    private long takenBytes;

    Guarded(int group, PeerSnapshot offered) {
      this.group = group;
      this.offered = offered;
    }

    @Override
    public Map<String, String> files() {
      return offered.files();
    }

    @Override
    public Path kept() {
      return offered.kept();
    }

    @Override
    public long held(String name) throws IOException {
      return offered.held(name);
    }

    @Override
    public void discard() throws IOException {
      offered.discard();
    }

    @Override
    public void fetch(String name, Check check) throws IOException {
      long bytes = missingBytes(offered, name);
      long usable = usableBytes();
      if (bytes > 0 && bytes > usable) {
        throw runOut(group, takenBytes + bytes, usableAtFirst - usable - takenBytes);
      }
      takenBytes += bytes;
      offered.fetch(name, check);
    }
  }
}
