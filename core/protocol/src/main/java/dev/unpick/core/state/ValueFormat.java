package dev.unpick.core.state;

import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.List;

/**
 * One version for all the keyed values of a store: the numbers of spaces, the tags and keys in
 * them, and the encodings of values, JSON included. Raise it when any of those changes.
 *
 * <p>A restore by an earlier release reads the orders in the coordinator's latest store, which a
 * later release may have converted. So the records of orders stay as they are, and a coordinator's
 * conversions are counted in a marker of their own, which only its leader checks.
 */
public final class ValueFormat {
  public static final long CURRENT = 7;

  public static final long FIRST = 1;

  /** The records of orders have not changed since this format, which is that of release 0.7.0. */
  private static final long ORDERS_FROZEN = 6;

  private ValueFormat() {}

  /** Whether the store has to be converted before a machine can use it. */
  public static boolean isOutdated(Store store) {
    return of(store) < CURRENT;
  }

  /** Raises the store's format by one, in the batch that converts it. */
  public static void markConverted(int group, Staging staging) {
    long format = of(staging.store());
    boolean keepsOrdersReadable = group == Catalog.COORDINATOR && format >= ORDERS_FROZEN;
    marker(staging, keepsOrdersReadable ? Tables.Meta.LEADERS_FORMAT : Tables.Meta.VALUE_FORMAT)
        .set(format + 1);
  }

  /** Each batch of a conversion notes the one before the first of them, and itself. */
  public static void noteStep(Staging staging) {
    noteStep(staging, lastLeadersBatch(staging.store()));
  }

  /** The same for a batch that brings the store to where another leader's batch had left it. */
  public static void noteStep(Staging staging, long leadersBatch) {
    List<Long> span = List.of(leadersBatch, staging.openBatch());
    staging.put(Spaces.META, new byte[] {Tables.Meta.CONVERSION}, Codec.NUMBERS.encode(span));
  }

  /**
   * A store's last batch, but for those that have converted or rebuilt it since. They have a later
   * term, so they would seem to include all that the leader before them did.
   */
  public static long lastLeadersBatch(Store store) {
    byte[] noted = store.get(Spaces.META, new byte[] {Tables.Meta.CONVERSION});
    List<Long> span = noted == null ? List.of(0L, 0L) : Codec.NUMBERS.decode(noted);
    return span.getLast() == store.lastBatch() ? span.getFirst() : store.lastBatch();
  }

  /** Refuses a store that this release cannot read. A new store is marked by its first batch. */
  static void checkOrMark(Staging staging) {
    requireKnown(readersFormat(staging.store()));
    if (staging.store().lastBatch() == 0) {
      marker(staging, Tables.Meta.VALUE_FORMAT).setLazily(CURRENT);
    }
  }

  /** Refuses a store that this release cannot lead. */
  public static void requireLeadable(Store store) {
    requireKnown(of(store));
  }

  private static void requireKnown(long format) {
    if (format > CURRENT) {
      throw new IllegalStateException(
          "This store's values have format %d, and this release reads format %d. Run the release that wrote them, or a later one"
              .formatted(format, CURRENT));
    }
  }

  public static long of(Store store) {
    byte[] marker = store.get(Spaces.META, new byte[] {Tables.Meta.LEADERS_FORMAT});
    return marker == null ? readersFormat(store) : Codec.NUMBER.decode(marker);
  }

  private static long readersFormat(Store store) {
    byte[] marker = store.get(Spaces.META, new byte[] {Tables.Meta.VALUE_FORMAT});
    if (marker == null) {
      return store.lastBatch() == 0 ? CURRENT : FIRST;
    }
    return Codec.NUMBER.decode(marker);
  }

  private static Register<Long> marker(Staging staging, char tag) {
    return staging.register(Spaces.META, tag, Codec.NUMBER, FIRST);
  }
}
