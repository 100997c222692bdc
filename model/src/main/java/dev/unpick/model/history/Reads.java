package dev.unpick.model.history;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that a run saw. It is re-executed when any of this differs at its position. */
public record Reads(List<Local> rows, List<Guard> guards, List<Scan> scans, List<Remote> remotes) {
  public static final Reads NONE = new Reads(List.of(), List.of(), List.of(), List.of());

  /** The cells of a mask in one of the partition's own rows. */
  public record Local(RowRef row, long mask, Cells values) {}

  public record Guard(RowRef row, int cell, long floor, boolean held) {}

  /** The keys that existed in the range that a scan really covered, {@code to} excluded. */
  public record Scan(int table, String from, String to, List<String> keys) {
    boolean startsLike(Scan other) {
      return table == other.table && from.equals(other.from);
    }

    /** What another scan finds if nothing has changed, or null if this one does not tell. */
    private @Nullable List<String> answer(
        int otherTable, String otherFrom, String otherTo, int limit) {
      boolean covers =
          table == otherTable
              && from.equals(otherFrom)
              && (to.compareTo(otherTo) >= 0 || keys.size() >= limit);
      return covers ? firstBelow(keys, otherTo, limit) : null;
    }

    /** Up to a number of some sorted keys that are before an end. */
    public static List<String> firstBelow(List<String> keys, String end, int limit) {
      int count = Math.min(limit, keys.size());
      while (count > 0 && keys.get(count - 1).compareTo(end) >= 0) {
        count--;
      }
      return List.copyOf(count == keys.size() ? keys : keys.subList(0, count));
    }
  }

  /**
   * Cells that were read at an earlier point, usually in another partition.
   *
   * @param cited whether a client cited them from a receipt; otherwise the handler looked them up
   */
  public record Remote(
      int partition, RowRef row, Position point, long mask, Cells values, boolean cited) {
    public Remote with(long otherMask, Cells other) {
      return new Remote(partition, row, point, otherMask, other, cited);
    }

    private boolean isOf(int otherPartition, RowRef otherRow) {
      return partition == otherPartition && row.equals(otherRow);
    }
  }

  /** What was seen in one of the partition's own cells, or null if it was not read. */
  public @Nullable Value cell(RowRef row, int cell) {
    for (Local read : rows) {
      if (Cells.has(read.mask, cell) && read.row.equals(row)) {
        return read.values.get(cell);
      }
    }
    return null;
  }

  /** A guard whose outcome another on the same counter must share, or null if none tells. */
  public @Nullable Guard guardImplying(RowRef row, int cell, long floor) {
    for (Guard guard : guards) {
      boolean implies = guard.held ? floor <= guard.floor : floor >= guard.floor;
      if (implies && guard.cell == cell && guard.row.equals(row)) {
        return guard;
      }
    }
    return null;
  }

  /** What a scan finds if nothing has changed, or null if no recorded scan tells. */
  public @Nullable List<String> keys(int table, String from, String to, int limit) {
    for (Scan scan : scans) {
      List<String> keys = scan.answer(table, from, to, limit);
      if (keys != null) {
        return keys;
      }
    }
    return null;
  }

  /**
   * The same for a handler's scan, which asks for more keys than it uses if it has inserted or
   * deleted rows in the range. The record has only those that it used.
   *
   * @param end where the scan ends if it gets these keys
   */
  public @Nullable List<String> scanned(
      int table, String from, String to, int limit, Function<List<String>, String> end) {
    List<String> all = keys(table, from, to, limit);
    if (all != null) {
      return all;
    }
    List<String> wholePrefix = null;
    for (Scan scan : scans) {
      if (scan.table == table && scan.from.equals(from)) {
        if (end.apply(scan.keys).compareTo(scan.to) <= 0) {
          return scan.keys;
        }
        // Release 0.3.0 ended the scan of a prefix a little sooner.
        if (scan.to.equals(from + Character.MAX_VALUE)) {
          wholePrefix = scan.keys;
        }
      }
    }
    return wholePrefix;
  }

  /** Where the handler looked a row up, or null if it did not. */
  public @Nullable Position lookupPoint(int partition, RowRef row) {
    for (Remote read : remotes) {
      if (!read.cited && read.isOf(partition, row)) {
        return read.point;
      }
    }
    return null;
  }

  /** What the handler found in a cell that it looked up, or null if it did not. */
  public @Nullable Value lookedUp(int partition, RowRef row, int cell) {
    for (Remote read : remotes) {
      if (!read.cited && Cells.has(read.mask, cell) && read.isOf(partition, row)) {
        return read.values.get(cell);
      }
    }
    return null;
  }

  /** What was last looked up or cited in a cell at a read point, or null if nothing was. */
  public @Nullable Value remote(int partition, RowRef row, Position point, int cell) {
    Value seen = null;
    for (Remote read : remotes) {
      if (Cells.has(read.mask, cell) && read.point.equals(point) && read.isOf(partition, row)) {
        seen = read.values.get(cell);
      }
    }
    return seen;
  }

  public List<Remote> citations() {
    for (int index = 0; index < remotes.size(); index++) {
      if (remotes.get(index).cited) {
        return remotes.stream().filter(Remote::cited).toList();
      }
    }
    return List.of();
  }

  /** Only what the handler itself read. */
  public Reads uncited() {
    return new Reads(rows, guards, scans, remotes.stream().filter(read -> !read.cited).toList());
  }

  /** These reads and those of another that are not among them. */
  public Reads plus(Reads other) {
    return new Reads(
        union(rows, other.rows),
        union(guards, other.guards),
        union(scans, other.scans),
        union(remotes, other.remotes));
  }

  public Reads citing(List<Remote> citations) {
    return citations.isEmpty() ? this : new Reads(rows, guards, scans, union(remotes, citations));
  }

  private static <T> List<T> union(List<T> one, List<T> other) {
    return other.isEmpty() ? one : Stream.concat(one.stream(), other.stream()).distinct().toList();
  }
}
