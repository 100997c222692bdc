package dev.unpick.model.history;

import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * A message from a run to a handler. Its name and target identify it within its parent.
 *
 * @param index its place among the calls of the run that sent it live, or else of this run
 * @param after {@link #LIVE} if the parent's first run sent it; otherwise the index of the last
 *     such call to the same key that comes before it in this run, or {@link #FIRST}
 */
public record Call(
    String name, String service, String handler, String key, String input, int index, int after) {
  public static final int LIVE = -2;
  public static final int FIRST = -1;

  public boolean wasSentLive() {
    return after == LIVE;
  }

  /** The hash of its name and target. */
  public long identity() {
    return Hashes.of(Hashes.of(Hashes.of(Hashes.of(0, name), service), handler), key);
  }

  public Call placed(int otherIndex, int otherAfter) {
    return new Call(name, service, handler, key, input, otherIndex, otherAfter);
  }

  /**
   * The action of a call that exists only in a replay. Its version is still to be set.
   *
   * @param predecessor see {@link Position#child}
   */
  public Action create(
      int source, Position parent, long wallMicros, int depth, @Nullable Position predecessor) {
    return new Action(
        parent.child(index, identity(), predecessor),
        wallMicros,
        new Origin.Called(source, parent, name, index, depth),
        key,
        handler,
        0,
        Run.CANCELLED);
  }
}
