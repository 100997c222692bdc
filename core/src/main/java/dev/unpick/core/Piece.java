package dev.unpick.core;

import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;

/**
 * Some of a service's code, and what it is about to be given. Every node names it alike.
 *
 * @param name of a handler or of a kind of effect
 */
public record Piece(Catalog release, Part part, String service, String name, String input) {
  /** Which of the service's code it is. */
  public enum Part {
    DECODING,
    HANDLER,
    COMPENSATION
  }

  public long hash() {
    long code = Hashes.of(release.fingerprint(), part.name());
    return Hashes.of(Hashes.of(Hashes.of(code, service), name), input);
  }
}
