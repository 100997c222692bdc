package dev.unpick.replication;

import java.io.IOException;

/** Stored data is damaged, so the replica has to be rebuilt from its peers. */
public final class CorruptionException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }
}
