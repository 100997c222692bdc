package dev.unpick.replication;

import java.io.IOException;

/** A later release wrote this. It is not damage, so every file stays as it is. */
public final class LaterFormatException extends IOException {
  private static final long serialVersionUID = 1;

  public LaterFormatException(String subject, String format) {
    super(
        "%s has format %s, which this release cannot read. Run the release that wrote it, or a later one"
            .formatted(subject, format));
  }
}
