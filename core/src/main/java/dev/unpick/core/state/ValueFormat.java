package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;

/**
 * One version for all the keyed values of a store: the numbers of spaces, the tags and keys in
 * them, and the encodings of values, JSON included. Raise it when any of those changes.
 */
final class ValueFormat {
  static final long CURRENT = 1;

  /** The marker's own place and encoding never change, so that every release can read it. */
  static final char TAG = 'F';

  private static final long UNMARKED = 0;

  private ValueFormat() {}

  /** Refuses a store of another format. A new store is marked by its first batch. */
  static void checkOrMark(Staging staging) {
    Register<Long> marker = staging.register(Spaces.META, TAG, Codec.NUMBER, UNMARKED);
    if (marker.get() == UNMARKED) {
      marker.setLazily(CURRENT);
    } else if (marker.get() != CURRENT) {
      throw new IllegalStateException(
          "This store's values have format %d, and this release reads format %d. Run the release that wrote them, or a later one"
              .formatted(marker.get(), CURRENT));
    }
  }
}
