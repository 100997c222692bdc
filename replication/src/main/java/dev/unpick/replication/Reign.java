package dev.unpick.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A term whose first entry has committed, with a number that its leader then drew at random. The
 * first one of a group is its founding.
 */
public record Reign(Position start, long token) {
  private static final int BYTES = 3 * Long.BYTES;

  /** In one history each term starts once, and later terms start later in the log. */
  public boolean contradicts(Reign other) {
    int byTerm = Long.compare(start.term(), other.start.term());
    return byTerm != Long.compare(start.index(), other.start.index())
        || (byTerm == 0 && token != other.token);
  }

  public static int encodedBytes(List<Reign> reigns) {
    return Integer.BYTES + reigns.size() * BYTES;
  }

  public static ByteBuffer write(ByteBuffer out, List<Reign> reigns) {
    out.putInt(reigns.size());
    reigns.forEach(it -> out.putLong(it.start.term()).putLong(it.start.index()).putLong(it.token));
    return out;
  }

  public static List<Reign> read(ByteBuffer in) {
    var reigns = new ArrayList<Reign>();
    for (int left = in.getInt(); left > 0; left--) {
      reigns.add(new Reign(new Position(in.getLong(), in.getLong()), in.getLong()));
    }
    return reigns;
  }
}
