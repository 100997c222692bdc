package dev.unpick.model.history;

import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * A message from a run to a handler. Its name and target identify it within its parent.
 *
 * @param index its place among the calls of the run that sent it live. For any other, a number that
 *     orders it among those others
 * @param after {@link #LIVE} if the parent's first run sent it; otherwise the index of the call to
 *     the same key, sent by that run, that it follows, or {@link #FIRST}
 * @param former where it was before it moved to this place, or null if it has not moved
 */
public record Call(
    String name,
    String service,
    String handler,
    String key,
    String input,
    int index,
    int after,
    @Nullable Place former) {
  public static final int LIVE = -2;
  public static final int FIRST = -1;

  /** Where a call was made: its parent's position, and its place among that one's calls. */
  public record Place(Position parent, int index, int after) {}

  /** A call as a handler makes it. */
  public Call(String name, String service, String handler, String key, String input, int index) {
    this(name, service, handler, key, input, index, LIVE, null);
  }

  public boolean wasSentLive() {
    return after == LIVE;
  }

  /** The hash of its name and target. */
  public long identity() {
    return Hashes.of(Hashes.of(Hashes.of(Hashes.of(0, name), service), handler), key);
  }

  public Call placed(int otherIndex, int otherAfter, @Nullable Place from) {
    return new Call(name, service, handler, key, input, otherIndex, otherAfter, from);
  }

  /** Without its place, for comparing what two runs sent. */
  public Call unplaced() {
    return placed(0, LIVE, null);
  }

  public Call withInput(String other) {
    return new Call(name, service, handler, key, other, index, after, former);
  }

  /**
   * The action of a call that exists only in a replay. Its version is still to be set.
   *
   * @param predecessor see {@link Position#child}
   */
  public Action create(
      int source,
      int target,
      Position parent,
      long wallMicros,
      int depth,
      boolean posted,
      @Nullable Ancestry ancestry,
      @Nullable Position predecessor) {
    return new Action(
        parent.child(index, identity(), predecessor),
        wallMicros,
        new Origin.Called(source, parent, name, index, depth, target, null, posted, ancestry),
        key,
        handler,
        0,
        Run.CANCELLED);
  }
}
