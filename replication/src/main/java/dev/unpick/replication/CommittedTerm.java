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
public record CommittedTerm(Position start, long token, long priorTerm) {
  private static final int BYTES = 4 * Long.BYTES;

  /** Stands for a log's part from before release 0.4.0. Every reign has a later term. */
  public static CommittedTerm unrecordedThrough(long term) {
    return new CommittedTerm(new Position(term, 0), 0, 0);
  }

  /**
   * Stands for one of the last entries of that part, which is all that can show whose history it
   * is. Its index is negated, and its token is a digest of its data, or 0 if the log has none.
   */
  public static CommittedTerm sample(Position entry, long digest) {
    return new CommittedTerm(new Position(entry.term(), -entry.index()), digest, 0);
  }

  /** The same for an entry with no data since the snapshot, whose digest is made negative. */
  public static CommittedTerm idleSample(Position entry, long stateDigest) {
    return sample(entry, stateDigest | Long.MIN_VALUE);
  }

  /** Of a sample. */
  boolean hasData() {
    return token > 0;
  }

  boolean isSample() {
    return start.index() < 0;
  }

  boolean hasOtherData(CommittedTerm sample) {
    return start.equals(sample.start)
        && token != sample.token
        && Long.signum(token) * Long.signum(sample.token) > 0;
  }

  public boolean isRecorded() {
    return start.index() > 0;
  }

  /** In one history each term starts once, and terms never fall along the log. */
  public boolean contradicts(CommittedTerm other) {
    if (start.index() == other.start.index()) {
      return !equals(other);
    }
    return start.index() < other.start.index() ? !other.mayFollow(this) : !mayFollow(other);
  }

  private boolean mayFollow(CommittedTerm earlier) {
    long term = earlier.start.term();
    return start.term() > term && (priorTerm == 0 || priorTerm >= term);
  }

  public static int encodedBytes(List<CommittedTerm> reigns) {
    return Integer.BYTES + reigns.size() * BYTES;
  }

  /** The prior terms come last, since release 0.4.0 stored none. */
  public static ByteBuffer write(ByteBuffer out, List<CommittedTerm> reigns) {
    out.putInt(reigns.size());
    reigns.forEach(it -> out.putLong(it.start.term()).putLong(it.start.index()).putLong(it.token));
    reigns.forEach(it -> out.putLong(it.priorTerm));
    return out;
  }

  public static List<CommittedTerm> read(ByteBuffer in) {
    var reigns = new ArrayList<CommittedTerm>();
    for (int left = in.getInt(); left > 0; left--) {
      reigns.add(new CommittedTerm(new Position(in.getLong(), in.getLong()), in.getLong(), 0));
    }
    if (in.hasRemaining()) {
      reigns.replaceAll(it -> new CommittedTerm(it.start, it.token, in.getLong()));
    }
    return reigns;
  }
}
