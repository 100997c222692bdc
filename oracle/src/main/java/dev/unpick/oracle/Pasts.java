package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The versions of some rows that somebody may still ask for. Any thread may use it. */
final class Pasts {
  private static final int BYTES_PER_ROW = 256;
  private static final int BYTES_PER_VERSION = 96;
  private static final int BYTES_PER_CELL = 32;

  private record Version(Position written, Cells cells) {
    static final Version NONE = new Version(Position.START, Cells.EMPTY);
    static final Codec<Version> CODEC =
        new Codec<>(
            (out, it) -> out.position(it.written).cells(it.cells),
            in -> new Version(in.position(), in.cells()));

    long bytes() {
      return BYTES_PER_VERSION + (long) BYTES_PER_CELL * cells.width() + cells.chars();
    }
  }

  private static final class Past {
    /** Oldest first. All are newer than those on disk. */
    final List<Version> versions = new ArrayList<>(2);

    @Nullable Version lastSpilled;

    int countBefore(Position point) {
      int low = 0;
      int high = versions.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (versions.get(middle).written.isBefore(point)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }

  /** By row, and then newest first. */
  private final Scratch.Space spilled;

  private final long memoryBytes;
  private Map<PartitionRow, Past> rows = new HashMap<>();
  private long bytes;
  private long versionsSpilled;

  Pasts(Scratch scratch, long memoryBytes) {
    spilled = scratch.newSpace();
    this.memoryBytes = memoryBytes;
  }

  /** A row after all the writes before a point. */
  synchronized Cells at(PartitionRow row, Position point) {
    Past past = pastOf(row);
    int count = past.countBefore(point);
    if (count > 0) {
      return past.versions.get(count - 1).cells;
    }
    if (past.lastSpilled == null) {
      past.lastSpilled = spilledBefore(row, Position.END);
    }
    return (past.lastSpilled.written.isBefore(point) ? past.lastSpilled : spilledBefore(row, point))
        .cells;
  }

  /** Adds a row's newest version, and drops those that were replaced before the horizon. */
  synchronized void add(PartitionRow row, Position written, Cells cells, Position horizon) {
    Past past = pastOf(row);
    List<Version> versions = past.versions;
    // Waiting until half can go keeps the cost of shifting the rest constant for each write.
    if (versions.size() > 1 && versions.get(versions.size() / 2).written.isBefore(horizon)) {
      List<Version> replaced = versions.subList(0, past.countBefore(horizon) - 1);
      replaced.forEach(version -> bytes -= version.bytes());
      replaced.clear();
    }
    versions.add(new Version(written, cells));
    bytes += versions.getLast().bytes();
  }

  private Past pastOf(PartitionRow row) {
    if (bytes > memoryBytes) {
      spill();
    }
    return rows.computeIfAbsent(
        row,
        _ -> {
          bytes += BYTES_PER_ROW;
          return new Past();
        });
  }

  private void spill() {
    rows.forEach(
        (row, past) -> {
          for (Version version : past.versions) {
            spilled.put(
                key(row, version.written.clock(), ++versionsSpilled),
                Version.CODEC.encode(version));
          }
        });
    spilled.flush();
    rows = new HashMap<>();
    bytes = 0;
  }

  private Version spilledBefore(PartitionRow row, Position point) {
    return spilled
        .entries(key(row, point.clock(), Long.MAX_VALUE), key(row, 0, 0), 1)
        .map(entry -> Version.CODEC.decode(entry.value()))
        .filter(version -> version.written.isBefore(point))
        .findFirst()
        .orElse(Version.NONE);
  }

  private static byte[] key(PartitionRow row, long clock, long number) {
    byte[] prefix = row.toBytes();
    return ByteBuffer.allocate(prefix.length + 2 * Long.BYTES)
        .put(prefix)
        .putLong(~clock)
        .putLong(~number)
        .array();
  }
}
