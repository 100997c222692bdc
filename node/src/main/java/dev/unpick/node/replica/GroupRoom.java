package dev.unpick.node.replica;

import dev.unpick.core.DiskRoom;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How much room a group has, by the disks that each of its commits needs. Followers store whatever
 * comes, so their leader has to stop in time. Thread-safe. See journal/disks-at-their-limits.md.
 */
final class GroupRoom {
  private static final int FRESH_ROUNDS = 5;

  /** Of the reserve, the share that repairs and waiting calls leave alone. */
  private static final double UNTOUCHED_SHARE = 0.75;

  /**
   * At their pace they would take this long to use up what is left. News of a disk is up to three
   * seconds old, several nodes write to it, and it stores each byte several times.
   */
  private static final double SECONDS_LEFT = 64;

  private static final long AMPLE_BYTES = 2L << 30;
  private static final long LONGEST_PAUSE_NANOS = 30_000_000_000L;

  /** The fullest disk that a group cannot do without. */
  record Tightest(String node, long freeBytes, long reserveBytes) {
    /** Why writes are refused, if they are. */
    @Nullable String shortage() {
      return freeBytes < reserveBytes ? DiskSpace.describe(node, reserveBytes) : null;
    }

    private long spareBytes() {
      return freeBytes - reserveBytes;
    }

    private double usableBytes() {
      return freeBytes - UNTOUCHED_SHARE * reserveBytes;
    }
  }

  private record Heard(Tightest disk, long round) {}

  private final String self;
  private final Supplier<NodeReport.Disk> own;
  private final Map<String, Heard> peers = new ConcurrentHashMap<>();
  private volatile long round;
  private volatile long pausedUntilNanos;

  GroupRoom(String self, Supplier<NodeReport.Disk> own, long nowNanos) {
    this.self = self;
    this.own = own;
    pausedUntilNanos = nowNanos;
  }

  /** Once a second, from one thread. */
  void keepUp() {
    long now = round + 1;
    round = now;
    peers.values().removeIf(it -> now - it.round > FRESH_ROUNDS);
  }

  void tell(Encoder out) {
    Tightest disk = ownDisk();
    out.number(disk.freeBytes).number(disk.reserveBytes);
  }

  void heard(String peer, Decoder in) {
    peers.put(peer, new Heard(new Tightest(peer, in.number(), in.number()), round));
  }

  /** For a group that this node leads. A member that is not heard is of no help. */
  Tightest of(List<String> members) {
    var needed = new ArrayList<>(List.of(ownDisk()));
    members.stream()
        .map(peers::get)
        .filter(Objects::nonNull)
        .map(Heard::disk)
        .sorted(Comparator.comparingLong(Tightest::spareBytes).reversed())
        .limit(members.size() / 2)
        .forEach(needed::add);
    return needed.stream().min(Comparator.comparingLong(Tightest::spareBytes)).orElseThrow();
  }

  /** For work that no caller waits for. It slows down as the disk fills, and so stops in time. */
  DiskRoom forBackground(Tightest disk, long nowNanos) {
    if (disk.usableBytes() >= AMPLE_BYTES
        || (disk.usableBytes() > 0 && nowNanos - pausedUntilNanos >= 0)) {
      return DiskRoom.ENOUGH;
    }
    return disk.spareBytes() < 0 ? DiskRoom.NONE : DiskRoom.SCARCE;
  }

  /** Notes an entry that may have some of that work. */
  synchronized void spent(Tightest disk, long bytes, long nowNanos) {
    if (disk.usableBytes() < AMPLE_BYTES) {
      double nanos = 1e9 * SECONDS_LEFT * bytes / Math.max(1, disk.usableBytes());
      long owed = Math.max(0, pausedUntilNanos - nowNanos);
      pausedUntilNanos = nowNanos + (long) Math.min(LONGEST_PAUSE_NANOS, owed + nanos);
    }
  }

  private Tightest ownDisk() {
    NodeReport.Disk disk = own.get();
    return new Tightest(self, disk.freeBytes(), disk.reserveBytes());
  }
}
