package dev.unpick.core;

import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;

/**
 * Some of a service's code, and what it is about to be given. Every node names it alike.
 *
 * @param name of a handler or of a kind of effect
 */
public record CodeInvocation(
    Catalog release, Part part, String service, String name, String input) {
  /** Which of the service's code it is. */
  public enum Part {
    DECODING,
    HANDLER,
    COMPENSATION
  }

  /** Whatever its input. */
  public long codeHash() {
    return Hashes.of(Hashes.of(Hashes.of(release.fingerprint(), part.name()), service), name);
  }

  public long hash() {
    return Hashes.of(codeHash(), input);
  }
}
