package dev.unpick.model.history;

import dev.unpick.model.Hashes;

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
}
