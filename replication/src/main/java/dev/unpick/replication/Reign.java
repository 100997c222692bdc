package dev.unpick.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A term whose first entry has committed, with a number that its leader then drew at random. The
 * first one of a group is its founding.
 *
 * @param priorTerm that of the entry before the start. Zero if there is none, or if release 0.4.0
 *     noted the reign.
 */
public record Reign(Position start, long token, long priorTerm) {
  private static final int BYTES = 4 * Long.BYTES;

  /** In one history each term starts once, and terms never fall along the log. */
  public boolean contradicts(Reign other) {
    if (start.index() == other.start.index()) {
      return !equals(other);
    }
    return start.index() < other.start.index() ? !other.mayFollow(this) : !mayFollow(other);
  }

  private boolean mayFollow(Reign earlier) {
    long term = earlier.start.term();
    return start.term() > term && (priorTerm == 0 || priorTerm >= term);
  }

  public static int encodedBytes(List<Reign> reigns) {
    return Integer.BYTES + reigns.size() * BYTES;
  }

  /** The prior terms come last, since release 0.4.0 stored none. */
  public static ByteBuffer write(ByteBuffer out, List<Reign> reigns) {
    out.putInt(reigns.size());
    reigns.forEach(it -> out.putLong(it.start.term()).putLong(it.start.index()).putLong(it.token));
    reigns.forEach(it -> out.putLong(it.priorTerm));
    return out;
  }

  public static List<Reign> read(ByteBuffer in) {
    var reigns = new ArrayList<Reign>();
    for (int left = in.getInt(); left > 0; left--) {
      reigns.add(new Reign(new Position(in.getLong(), in.getLong()), in.getLong(), 0));
    }
    if (in.hasRemaining()) {
      reigns.replaceAll(it -> new Reign(it.start, it.token, in.getLong()));
    }
    return reigns;
  }
}
