package dev.unpick.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.BufferUnderflowException;
import java.nio.CharBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A place in the one serial order of all actions.
 *
 * <p>An action that ran live has its partition's clock and no suffix. A call that exists only in a
 * replay borrows the clock and partition of the live action that it follows, and adds a suffix: its
 * distance from that action, then the path to it. Ordering by distance first keeps the calls from
 * one partition to one key in the order of their parents, and the suffix grows by a few units a
 * hop.
 *
 * @param issuer the partition, and in front of its five digits the lineage: 0 until the partition
 *     has lost history, and after that a number that tells its positions from the lost ones
 */
public record Position(long clock, int issuer, String suffix) implements Comparable<Position> {
  private static final int LINEAGE_UNIT = 100_000;
  public static final int LAST_LINEAGE = Integer.MAX_VALUE / LINEAGE_UNIT - 1;

  /** Comes before a lineage in {@link #issuerUnits}. No suffix begins with it. */
  private static final char LINEAGE = Character.MAX_VALUE;

  private static final int LAST_PARTITION = Character.MAX_VALUE;
  private static final char NAME = 0;
  private static final char AFTER_PREDECESSOR = 1;
  private static final char AFTER_PARENT = 2;
  private static final char WIDE_INDEX = Character.MAX_VALUE;

  public static final Position START = new Position(0, 0, "");
  public static final Position END = after(Long.MAX_VALUE);

  public static Position live(long clock, int partition) {
    return new Position(clock, partition, "");
  }

  public static Position live(long clock, int partition, int lineage) {
    return new Position(clock, lineage * LINEAGE_UNIT + partition, "");
  }

  public int partition() {
    return partitionOf(issuer);
  }

  static int partitionOf(int issuer) {
    return issuer % LINEAGE_UNIT;
  }

  static int compareIssuers(int one, int other) {
    int order = partitionOf(one) - partitionOf(other);
    return order != 0 ? order : Integer.compare(one, other);
  }

  /** The issuer as text that sorts as it does, whichever suffix follows. */
  public String issuerUnits() {
    return issuer < LINEAGE_UNIT
        ? String.valueOf((char) issuer)
        : "" + (char) partition() + LINEAGE + (char) (issuer / LINEAGE_UNIT);
  }

  public static int readIssuer(CharBuffer units) {
    int partition = units.get();
    if (units.remaining() < 2 || units.charAt(0) != LINEAGE) {
      return partition;
    }
    units.get();
    return units.get() * LINEAGE_UNIT + partition;
  }

  /** Below every action with this clock value. */
  public static Position before(long clock) {
    return new Position(clock, 0, "");
  }

  /** Above every action with this clock value: the form of a read point. */
  public static Position after(long clock) {
    return new Position(clock, LAST_PARTITION, "");
  }

  /**
   * Where a replay-only call of this action runs.
   *
   * @param index orders it among the action's calls
   * @param identity the hash of its name and target
   * @param predecessor where the previous live call from this partition to that key ran, if any
   */
  public Position child(int index, long identity, @Nullable Position predecessor) {
    String place =
        index < WIDE_INDEX
            ? "" + (char) index
            : "" + WIDE_INDEX + (char) (index >>> 16) + (char) index;
    String step = place + unitsOf(identity);
    if (predecessor != null && predecessor.compareTo(this) > 0) {
      var path = new StringBuilder().append((char) 1).append(AFTER_PREDECESSOR);
      for (int shift = 48; shift >= 0; shift -= 16) {
        path.append((char) (clock >>> shift));
      }
      path.append(issuerUnits()).append(isLive() ? "\0" : suffix).append(step);
      return new Position(predecessor.clock, predecessor.issuer, path.toString());
    }
    String path =
        isLive() ? "\1" + AFTER_PARENT : (char) (suffix.charAt(0) + 1) + suffix.substring(1);
    return new Position(clock, issuer, path + step);
  }

  /**
   * What all the places of one replay-only call have in common, whichever calls are made beside it:
   * the live action that has led to it, and the identities on the way. It is no action's position.
   */
  public Position name() {
    if (isLive() || isName()) {
      return this;
    }
    var identities = new StringBuilder().append(NAME);
    try {
      Position root = trace(clock, issuer, CharBuffer.wrap(suffix), identities);
      return new Position(root.clock, root.issuer, identities.toString());
    } catch (BufferUnderflowException _) {
      return this; // Somebody has made it up.
    }
  }

  /** The {@link #name} of a replay-only call that is made from here. */
  public Position nameOfChild(long identity) {
    Position own = name();
    return new Position(
        own.clock, own.issuer, (isLive() ? "" + NAME : own.suffix) + unitsOf(identity));
  }

  private static String unitsOf(long identity) {
    return "" + (char) (identity >>> 16) + (char) identity;
  }

  public boolean isName() {
    return !isLive() && suffix.charAt(0) == NAME;
  }

  /** Reads a path, and returns the live action at its start. */
  private static Position trace(long clock, int issuer, CharBuffer path, StringBuilder steps) {
    var depths = new ArrayDeque<Character>();
    var root = new Position(clock, issuer, "");
    for (char depth = path.get(); depth != 0; depth = path.get()) {
      depths.push(depth);
      if (path.get() != AFTER_PREDECESSOR) {
        break;
      }
      long parentClock = 0;
      for (int part = 0; part < 4; part++) {
        parentClock = parentClock << 16 | path.get();
      }
      root = new Position(parentClock, readIssuer(path), "");
    }
    for (char depth : depths) {
      for (int step = 0; step < depth; step++) {
        if (path.get() == WIDE_INDEX) {
          path.get();
          path.get();
        }
        steps.append(path.get()).append(path.get());
      }
    }
    return root;
  }

  /**
   * For a live action that makes no calls: the first of a row of places right after it. For one of
   * those places: the next.
   */
  public Position nextChild() {
    int index = 0;
    if (!isLive()) {
      char unit = suffix.charAt(2);
      index = 1 + (unit < WIDE_INDEX ? unit : suffix.charAt(3) << 16 | suffix.charAt(4));
    }
    return new Position(clock, issuer, "").child(index, index, null);
  }

  /**
   * For a live action: the predecessor of a call that must also follow its {@linkplain #nextChild
   * row of places}. That call still precedes every later live action.
   */
  public Position pastChildren() {
    return before(clock + 1);
  }

  /** The least position above this one: a bound, never an action's. */
  public Position successor() {
    return new Position(clock, issuer, suffix + "\0");
  }

  public boolean isLive() {
    return suffix.isEmpty();
  }

  public boolean isBefore(Position other) {
    return compareTo(other) < 0;
  }

  public static Position min(Position one, Position other) {
    return other.isBefore(one) ? other : one;
  }

  /** The earlier of those that are not null. */
  public static @Nullable Position earlier(@Nullable Position one, @Nullable Position other) {
    return one == null ? other : other == null ? one : min(one, other);
  }

  public static Position max(Position one, Position other) {
    return one.isBefore(other) ? other : one;
  }

  public long hash() {
    return Hashes.of(Hashes.of(clock, issuer), suffix);
  }

  @Override
  public int compareTo(Position other) {
    if (clock != other.clock) {
      return Long.compare(clock, other.clock);
    }
    return issuer != other.issuer
        ? compareIssuers(issuer, other.issuer)
        : suffix.compareTo(other.suffix);
  }

  @JsonValue
  @Override
  public String toString() {
    var text = new StringBuilder().append(clock).append('.').append(issuer);
    suffix.chars().forEach(unit -> text.append('.').append(Integer.toHexString(unit)));
    return text.toString();
  }

  @JsonCreator
  public static Position parse(String text) {
    String[] parts = text.split("\\.", -1);
    if (parts.length < 2) {
      throw new IllegalArgumentException("\"" + text + "\" is not a position");
    }
    var suffix = new StringBuilder();
    for (int i = 2; i < parts.length; i++) {
      suffix.append((char) Integer.parseInt(parts[i], 16));
    }
    return new Position(Long.parseLong(parts[0]), Integer.parseInt(parts[1]), suffix.toString());
  }

  // Written out: a record's own versions are slow until compiled, and a first repair is cold.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position that
        && clock == that.clock
        && issuer == that.issuer
        && suffix.equals(that.suffix);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(clock * 0x9E3779B97F4A7C15L) + suffix.hashCode();
  }
}
