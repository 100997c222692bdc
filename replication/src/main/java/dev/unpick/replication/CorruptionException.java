package dev.unpick.replication;

import java.io.IOException;

/** Stored data is damaged, so the replica has to be rebuilt from its peers. */
public sealed class CorruptionException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }

  /**
   * A snapshot arrived damaged, and has already replaced the replica's own. The replica was so far
   * behind that it holds nothing which the group needs.
   */
  public static final class InFetchedSnapshot extends CorruptionException {
    private static final long serialVersionUID = 1;

    public InFetchedSnapshot(Throwable cause) {
      super("The leader's snapshot arrived damaged: " + cause.getMessage(), cause);
    }
  }
}
