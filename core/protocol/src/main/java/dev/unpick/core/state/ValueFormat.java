package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.List;

/**
 * One version for all the keyed values of a store: the numbers of spaces, the tags and keys in
 * them, and the encodings of values, JSON included. Raise it when any of those changes.
 */
public final class ValueFormat {
  public static final long CURRENT = 6;

  public static final long FIRST = 1;

  private ValueFormat() {}

  /** Whether the store has to be converted before a machine can use it. */
  public static boolean isOutdated(Store store) {
    return of(store) < CURRENT;
  }

  /** Raises the store's format by one, in the batch that converts it. */
  public static void markConverted(Staging staging) {
    marker(staging).set(of(staging.store()) + 1);
  }

  /** Each batch of a conversion notes the one before the first of them, and itself. */
  public static void noteStep(Staging staging) {
    List<Long> span = List.of(lastLeadersBatch(staging.store()), staging.openBatch());
    staging.put(Spaces.META, new byte[] {Tables.Meta.CONVERSION}, Codec.NUMBERS.encode(span));
  }

  /**
   * A store's last batch, but for those that have converted it since. They have a later term, so
   * they would seem to include all that the leader before them did.
   */
  public static long lastLeadersBatch(Store store) {
    byte[] noted = store.get(Spaces.META, new byte[] {Tables.Meta.CONVERSION});
    List<Long> span = noted == null ? List.of(0L, 0L) : Codec.NUMBERS.decode(noted);
    return span.getLast() == store.lastBatch() ? span.getFirst() : store.lastBatch();
  }

  /** Refuses a store of a later format. A new store is marked by its first batch. */
  static void checkOrMark(Staging staging) {
    long format = of(staging.store());
    if (format > CURRENT) {
      throw new IllegalStateException(
          "This store's values have format %d, and this release reads format %d. Run the release that wrote them, or a later one"
              .formatted(format, CURRENT));
    }
    if (staging.store().lastBatch() == 0) {
      marker(staging).setLazily(CURRENT);
    }
  }

  public static long of(Store store) {
    byte[] marker = store.get(Spaces.META, new byte[] {Tables.Meta.VALUE_FORMAT});
    if (marker == null) {
      return store.lastBatch() == 0 ? CURRENT : FIRST;
    }
    return Codec.NUMBER.decode(marker);
  }

  private static Register<Long> marker(Staging staging) {
    return staging.register(Spaces.META, Tables.Meta.VALUE_FORMAT, Codec.NUMBER, FIRST);
  }
}
