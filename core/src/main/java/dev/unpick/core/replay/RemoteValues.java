package dev.unpick.core.replay;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What notices and answers have said about other partitions' cells: a step function for each.
 *
 * <p>The partition's thread changes it while workers read it. A worker may then see either value at
 * the read points that are being assigned, and their readers are visited again afterwards. That
 * visit trusts a draft whose reads still hold, so one judgement must not see both: it reads through
 * a {@link Steady}.
 */
public final class RemoteValues {
  private static final Said UNCHANGED = new Said(false, null);

  private final Map<Key, Steps> steps = new ConcurrentHashMap<>();

  /** A cell has a value at the read points from one to another, both included. Null is unknown. */
  public record Assignment(
      int partition, RowRef row, int cell, Position first, Position last, @Nullable Value value) {
    public static final Codec<Assignment> CODEC =
        new Codec<>(
            (out, a) ->
                out.number(a.partition)
                    .row(a.row)
                    .number(a.cell)
                    .position(a.first)
                    .position(a.last)
                    .optional(a.value, Encoder::value),
            in ->
                new Assignment(
                    in.count(),
                    in.row(),
                    in.count(),
                    in.position(),
                    in.position(),
                    in.optional(Decoder::value)));
  }

  /** One cell's function. Its own lock guards it. */
  private static final class Steps {
    final NavigableMap<Position, Said> byPoint = new TreeMap<>();
    int assignments;
    boolean read;
  }

  private record Said(boolean changed, @Nullable Value value) {
    @Nullable Value or(@Nullable Value recorded) {
      return changed ? value : recorded;
    }
  }

  private record Key(int partition, RowRef row, int cell) {
    // Written out: a record's own versions are slow until compiled, and a first repair is cold.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key that
          && partition == that.partition
          && cell == that.cell
          && row.equals(that.row);
    }

    @Override
    public int hashCode() {
      return (row.hashCode() * 31 + cell) * 31 + partition;
    }
  }

  private record Read(Key key, Position point) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Read that && key.equals(that.key) && point.equals(that.point);
    }

    @Override
    public int hashCode() {
      return key.hashCode() * 31 + point.hashCode();
    }
  }

  /** A view for one thread, in which each value stays as it was first read. */
  final class Steady {
    private final Map<Read, Said> seen = new HashMap<>(4);

    /** See {@link RemoteValues#at}. */
    @Nullable Value at(
        int partition, RowRef row, int cell, Position point, @Nullable Value recorded) {
      var key = new Key(partition, row, cell);
      var read = new Read(key, point);
      Said said = seen.get(read);
      if (said == null) {
        said = said(key, point);
        seen.put(read, said);
      }
      return said.or(recorded);
    }
  }

  Steady steady() {
    return new Steady();
  }

  /**
   * The value at a read point, or null if its source must be asked.
   *
   * @param recorded what a published run saw there, which holds unless a notice says otherwise
   */
  public @Nullable Value at(
      int partition, RowRef row, int cell, Position point, @Nullable Value recorded) {
    return said(new Key(partition, row, cell), point).or(recorded);
  }

  private Said said(Key key, Position point) {
    var step = floor(key, point, true);
    return step == null ? UNCHANGED : step.getValue();
  }

  /** Whether what was said about a read point took effect before the frontier. */
  public boolean isFinal(int partition, RowRef row, int cell, Position point, Position frontier) {
    var step = floor(new Key(partition, row, cell), point, true);
    return step != null && !frontier.isBefore(step.getKey());
  }

  /** Whether anything has been said about any of an assignment's read points. */
  public boolean mentions(Assignment other) {
    var step = floor(new Key(other.partition, other.row, other.cell), other.last, false);
    return step != null && (step.getValue().changed || other.first.isBefore(step.getKey()));
  }

  public void assign(Assignment next) {
    if (next.last.isBefore(next.first)) {
      return;
    }
    Steps cell =
        steps.computeIfAbsent(new Key(next.partition, next.row, next.cell), _ -> new Steps());
    Position end = next.last.successor();
    // It must be one step to a worker, or a read point beyond the end could get the new value.
    synchronized (cell) {
      var beyond = cell.byPoint.floorEntry(end);
      cell.byPoint.put(end, beyond == null ? UNCHANGED : beyond.getValue());
      cell.byPoint.put(next.first, new Said(true, next.value));
      cell.byPoint.subMap(next.first, false, end, false).clear();
      cell.assignments++;
    }
  }

  /**
   * Takes an assignment back, if it is its cell's only one, nobody has read that, and a test
   * allows.
   */
  public boolean forgetIfUnread(Assignment only, BooleanSupplier allowed) {
    var key = new Key(only.partition, only.row, only.cell);
    Steps cell = steps.get(key);
    if (cell == null) {
      return false;
    }
    synchronized (cell) {
      if (cell.read || cell.assignments > 1 || !allowed.getAsBoolean()) {
        return false;
      }
      cell.byPoint.clear();
      steps.remove(key);
      return true;
    }
  }

  private Map.@Nullable Entry<Position, Said> floor(Key key, Position point, boolean reads) {
    Steps cell = steps.isEmpty() ? null : steps.get(key);
    if (cell == null) {
      return null;
    }
    synchronized (cell) {
      cell.read |= reads;
      return cell.byPoint.floorEntry(point);
    }
  }
}
