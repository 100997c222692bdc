package dev.unpick.model;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A list of positions in rising order, each with a fixed number of words. It has no object for an
 * item, so a search follows no pointers, and the collector has little to copy.
 */
public final class Positions {
  private static final int CLOCK = 0;
  private static final int ISSUER = 1;
  private static final int WORDS = 2;

  private final int stride;
  private long[] data;

  /** Null while every position is of an action that ran live. */
  private String @Nullable [] suffixes;

  private int size;

  public Positions(int words, int capacity) {
    stride = WORDS + words;
    data = new long[stride * Math.max(1, capacity)];
  }

  public int size() {
    return size;
  }

  public Position get(int index) {
    return new Position(clock(index), issuer(index), suffix(index));
  }

  public long clock(int index) {
    return data[index * stride + CLOCK];
  }

  public int issuer(int index) {
    return (int) data[index * stride + ISSUER];
  }

  public String suffix(int index) {
    return suffixes == null ? "" : suffixes[index];
  }

  public long word(int index, int word) {
    return data[index * stride + WORDS + word];
  }

  public void setWord(int index, int word, long value) {
    data[index * stride + WORDS + word] = value;
  }

  /**
   * As {@link Encoder#position} would write it, unless it shares its path with the one before. The
   * calls of a replay-only chain have ever longer paths, which differ only in their first unit, the
   * depth, and at the end. Those get no clock, and the shared length in place of their issuer.
   */
  public Encoder write(int index, Encoder out) {
    String path = suffix(index);
    int shared = 1;
    if (index > 0 && clock(index) == clock(index - 1) && issuer(index) == issuer(index - 1)) {
      String previous = suffix(index - 1);
      int most = Math.min(path.length(), previous.length());
      while (shared < most && path.charAt(shared) == previous.charAt(shared)) {
        shared++;
      }
    }
    return shared == 1
        ? out.number(clock(index)).number(issuer(index)).text(path)
        : out.number(0).number(shared).text(path.charAt(0) + path.substring(shared));
  }

  /** Reads what was written after the last of this list. */
  public Position readNext(Decoder in) {
    Position read = in.position();
    if (read.clock() != 0 || read.isLive() || size == 0) {
      return read;
    }
    String own = read.suffix();
    String path = own.charAt(0) + suffix(size - 1).substring(1, read.issuer()) + own.substring(1);
    return new Position(clock(size - 1), issuer(size - 1), path);
  }

  /** Compares the position at an index with another. */
  public int compare(int index, Position other) {
    long clock = clock(index);
    if (clock != other.clock()) {
      return clock < other.clock() ? -1 : 1;
    }
    int order = Position.compareIssuers(issuer(index), other.issuer());
    return order != 0 ? order : suffix(index).compareTo(other.suffix());
  }

  public boolean isAt(int index, Position position) {
    return index < size && compare(index, position) == 0;
  }

  public int countBelow(Position position, boolean orEqual) {
    int limit = orEqual ? 1 : 0;
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, position) < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The caller keeps the order, and sets the words. */
  public void insert(int index, Position position) {
    if ((size + 1) * stride > data.length) {
      data = Arrays.copyOf(data, 2 * data.length);
      suffixes = suffixes == null ? null : Arrays.copyOf(suffixes, 2 * suffixes.length);
    }
    move(index, index + 1);
    set(index, position);
  }

  /** The caller keeps the order. */
  public void set(int index, Position position) {
    data[index * stride + CLOCK] = position.clock();
    data[index * stride + ISSUER] = position.issuer();
    if (suffixes == null && !position.isLive()) {
      suffixes = new String[data.length / stride];
      Arrays.fill(suffixes, "");
    }
    if (suffixes != null) {
      suffixes[index] = position.suffix();
    }
  }

  /** Removes the items from one index up to another, which is excluded. */
  public void remove(int from, int to) {
    move(to, from);
  }

  /** Moves the items from an index on into a new list. */
  public Positions cut(int from) {
    var rest = new Positions(stride - WORDS, Math.max(size - from, from + 1));
    rest.size = size - from;
    System.arraycopy(data, from * stride, rest.data, 0, rest.size * stride);
    if (suffixes != null) {
      rest.suffixes = Arrays.copyOfRange(suffixes, from, from + rest.data.length / stride);
    }
    size = from;
    return rest;
  }

  /** Moves all the items from an index on, so that they begin at another. */
  private void move(int from, int to) {
    System.arraycopy(data, from * stride, data, to * stride, (size - from) * stride);
    if (suffixes != null) {
      System.arraycopy(suffixes, from, suffixes, to, size - from);
    }
    size += to - from;
  }
}
