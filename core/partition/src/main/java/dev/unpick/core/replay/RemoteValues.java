package dev.unpick.core.replay;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Reads;
import dev.unpick.model.store.StoreReader;
import dev.unpick.model.store.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What notices and answers have said about other partitions' cells: a step function for each.
 *
 * <p>The partition's thread changes it while workers read it. A worker may then see either value at
 * the read points that are being assigned, and their readers are visited again afterwards. That
 * visit trusts a draft whose reads still hold, so one judgement must not see both: it reads through
 * a {@link Steady}.
 *
 * <p>A cell's function can be moved to the epoch's part of the store. It leaves the heap only once
 * the store has it, so whoever misses it here finds it there.
 */
public final class RemoteValues {
  private static final long IN_MEMORY = -1;
  private static final Said UNCHANGED = new Said(false, null, IN_MEMORY);

  private final Map<RemoteCell, Steps> steps = new ConcurrentHashMap<>();
  private final int space;

  /** By action, what a scout says that its look-ups will find. Only its own draft sees that. */
  private final Map<Position, List<Reads.Remote>> guesses = new ConcurrentHashMap<>();

  /** Only for the partition's thread. A job brings its own. */
  private final StoreReader store;

  private volatile boolean someAreStored;

  public RemoteValues(StoreReader store, int space) {
    this.store = store;
    this.space = space;
  }

  /**
   * A cell has a value at the read points from one to another, both included.
   *
   * @param value null if it is unknown, or has an address
   * @param address among the epoch's blocks
   */
  public record Assignment(
      int partition,
      RowRef row,
      int cell,
      Position first,
      Position last,
      @Nullable Value value,
      long address) {
    /** Added to the cell's number if an address follows. */
    static final int ADDRESSED = Long.SIZE;

    public static final Codec<Assignment> CODEC = new Codec<>(Assignment::write, Assignment::read);

    public Assignment(
        int partition, RowRef row, int cell, Position first, Position last, @Nullable Value value) {
      this(partition, row, cell, first, last, value, IN_MEMORY);
    }

    public Assignment storedAt(long other) {
      return new Assignment(partition, row, cell, first, last, null, other);
    }

    private Said said() {
      return new Said(true, value, address);
    }

    public Assignment unknown() {
      return storedAt(IN_MEMORY);
    }

    private static void write(Encoder out, Assignment a) {
      out.number(a.partition)
          .row(a.row)
          .number(a.cell + (a.address == IN_MEMORY ? 0 : ADDRESSED))
          .position(a.first)
          .position(a.last)
          .optional(a.value, Encoder::value);
      if (a.address != IN_MEMORY) {
        out.number(a.address);
      }
    }

    private static Assignment read(Decoder in) {
      int partition = in.count();
      RowRef row = in.row();
      int cell = in.count();
      return new Assignment(
          partition,
          row,
          cell % ADDRESSED,
          in.position(),
          in.position(),
          in.optional(Decoder::value),
          cell < ADDRESSED ? IN_MEMORY : in.number());
    }
  }

  /** One cell's function. Its own lock guards it. */
  private static final class Steps {
    /** Most cells only ever have one assignment. Null once there is a map. */
    @Nullable RemoteCell sole;

    private @Nullable NavigableMap<Position, Said> byPoint;
    boolean read;

    NavigableMap<Position, Said> byPoint() {
      if (byPoint == null) {
        byPoint = new TreeMap<>();
        if (sole != null) {
          assign(sole.assignment());
          sole = null;
        }
      }
      return byPoint;
    }

    void assign(RemoteCell packed, Assignment next) {
      if (sole == null && byPoint == null) {
        sole = packed;
      } else {
        assign(next);
      }
    }

    private void assign(Assignment next) {
      Position end = next.last.successor();
      var beyond = byPoint().floorEntry(end);
      byPoint().put(end, beyond == null ? UNCHANGED : beyond.getValue());
      byPoint().put(next.first, next.said());
      byPoint().subMap(next.first, false, end, false).clear();
    }

    Map.@Nullable Entry<Position, Said> floor(Position point) {
      if (sole == null) {
        return byPoint == null ? null : byPoint.floorEntry(point);
      }
      Assignment only = sole.assignment();
      if (only.last.isBefore(point)) {
        return Map.entry(only.last.successor(), UNCHANGED);
      }
      return point.isBefore(only.first) ? null : Map.entry(only.first, only.said());
    }

    byte[] encode() {
      var out = new Encoder();
      byPoint()
          .forEach(
              (point, said) ->
                  out.position(point)
                      .flag(said.changed)
                      .optional(said.value, Encoder::value)
                      .signed(said.address));
      return out.toBytes();
    }

    /** Nobody knows any more whether it has been read. */
    static Steps decode(byte[] bytes) {
      var cell = new Steps();
      cell.read = true;
      for (var in = new Decoder(bytes); in.hasMore(); ) {
        cell.byPoint()
            .put(in.position(), new Said(in.flag(), in.optional(Decoder::value), in.signed()));
      }
      return cell;
    }
  }

  private record Said(boolean changed, @Nullable Value value, long address) {
    @Nullable Value or(@Nullable Value recorded, LongFunction<Value> blocks) {
      return address != IN_MEMORY ? blocks.apply(address) : changed ? value : recorded;
    }
  }

  private record Read(RemoteCell key, Position point) {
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
    private final StoreReader reader;

    private final List<Reads.Remote> guessed;

    private Steady(StoreReader reader, List<Reads.Remote> guessed) {
      this.guessed = guessed;
      this.reader = reader;
    }

    /** See {@link RemoteValues#at}. */
    @Nullable Value at(
        int partition,
        RowRef row,
        int cell,
        Position point,
        @Nullable Value recorded,
        LongFunction<Value> blocks) {
      for (Reads.Remote guess : guessed) {
        if (guess.partition() == partition
            && Cells.has(guess.mask(), cell)
            && guess.row().equals(row)
            && guess.point().equals(point)) {
          return guess.values().get(cell);
        }
      }
      var key = RemoteCell.of(partition, row, cell);
      var read = new Read(key, point);
      Said said = seen.get(read);
      if (said == null) {
        said = said(key, point, reader);
        seen.put(read, said);
      }
      return said.or(recorded, blocks);
    }
  }

  Steady steady(StoreReader reader, Position action) {
    return new Steady(
        reader, guesses.isEmpty() ? List.of() : guesses.getOrDefault(action, List.of()));
  }

  /** The action must then be visited again, unless that changes no value. */
  public void guess(Position action, List<Reads.Remote> lookUps) {
    guesses.compute(action, (_, _) -> lookUps.isEmpty() ? null : lookUps);
  }

  /**
   * The value at a read point, or null if its source must be asked. Not for jobs.
   *
   * @param recorded what a published run saw there, which holds unless a notice says otherwise
   * @param blocks loads the value at an address
   */
  public @Nullable Value at(
      int partition,
      RowRef row,
      int cell,
      Position point,
      @Nullable Value recorded,
      LongFunction<Value> blocks) {
    return said(RemoteCell.of(partition, row, cell), point, store).or(recorded, blocks);
  }

  private Said said(RemoteCell key, Position point, StoreReader reader) {
    var step = floor(key, point, true, reader);
    return step == null ? UNCHANGED : step.getValue();
  }

  /** Whether what was said about a read point took effect before the frontier. */
  public boolean isFinal(int partition, RowRef row, int cell, Position point, Position frontier) {
    var step = floor(RemoteCell.of(partition, row, cell), point, true, store);
    return step != null && !frontier.isBefore(step.getKey());
  }

  /** Whether anything has been said about any of an assignment's read points. */
  public boolean mentions(Assignment other) {
    var step =
        floor(RemoteCell.of(other.partition, other.row, other.cell), other.last, false, store);
    return step != null && (step.getValue().changed || other.first.isBefore(step.getKey()));
  }

  /** The first argument is made of the second, which has at least one point. */
  public void assign(RemoteCell packed, Assignment next) {
    Steps cell =
        steps.computeIfAbsent(
            packed, key -> Objects.requireNonNullElseGet(stored(key, store), Steps::new));
    // It must be one step to a worker, or a read point beyond the end could get the new value.
    synchronized (cell) {
      cell.assign(packed, next);
    }
  }

  /**
   * Takes an assignment back, if it is its cell's only one, nobody has read that, and a test
   * allows.
   */
  public boolean forgetIfUnread(RemoteCell key, BooleanSupplier allowed) {
    Steps cell = steps.get(key);
    if (cell == null) {
      return false;
    }
    synchronized (cell) {
      if (cell.read || cell.sole == null || !allowed.getAsBoolean()) {
        return false;
      }
      cell.sole = null;
      steps.remove(key);
      return true;
    }
  }

  /** Adds a cell of the heap to the open batch. Returns its bytes. */
  public int save(RemoteCell key, Staging staging) {
    Steps cell = Objects.requireNonNull(steps.get(key));
    byte[] bytes;
    synchronized (cell) {
      cell.read = true;
      bytes = cell.encode();
    }
    staging.put(space, storeKey(key), bytes);
    return bytes.length;
  }

  /** Call it before the first {@link #evict}, or if an earlier leader has saved cells. */
  public void heedStore() {
    someAreStored = true;
  }

  /** The store must have the cell as it is now. */
  public void evict(RemoteCell key) {
    steps.remove(key);
  }

  private @Nullable Steps stored(RemoteCell key, StoreReader reader) {
    byte[] bytes = someAreStored ? reader.get(space, storeKey(key)) : null;
    return bytes == null ? null : Steps.decode(bytes);
  }

  private static byte[] storeKey(RemoteCell key) {
    return Staging.tagged(Tables.Epoch.REMOTE_STEPS, key.name());
  }

  private Map.@Nullable Entry<Position, Said> floor(
      RemoteCell key, Position point, boolean reads, StoreReader reader) {
    Steps held = steps.isEmpty() ? null : steps.get(key);
    Steps cell = held == null ? stored(key, reader) : held;
    if (cell == null) {
      return null;
    }
    synchronized (cell) {
      cell.read |= reads;
      return cell.floor(point);
    }
  }
}
