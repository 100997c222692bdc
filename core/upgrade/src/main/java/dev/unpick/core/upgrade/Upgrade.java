package dev.unpick.core.upgrade;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;

/**
 * Converts a store of an earlier format, one format at a time. Its first leader commits this before
 * it does anything else.
 */
public final class Upgrade {
  /** Backups began with this format. Its steps need no code, and nor do later ones. */
  private static final long FIRST_BACKED_UP = 4;

  private Upgrade() {}

  /** The last repair that an earlier release recorded in a coordinator's store, or 0. */
  public static long lastEarlierRepair(Store store) {
    return RepairPhases.converted(new Staging(store, 0, 1)).get();
  }

  /** Converts a copy from a backup. */
  public static void convertCopy(int group, Store store) {
    while (ValueFormat.isOutdated(store) && ValueFormat.of(store) >= FIRST_BACKED_UP) {
      var staging = new Staging(store, 0, 1);
      stage(group, new Catalog(), staging);
      store.apply(requireNonNull(staging.seal()));
    }
  }

  /** What a step writes. */
  public static long bytesOf(Batch step) {
    long bytes = 0;
    for (Batch.Put put : step.puts()) {
      byte[] value = put.value();
      bytes += put.key().length + (value == null ? 0L : value.length);
    }
    return bytes;
  }

  /** Adds the next step to the open batch. A format's last step raises the store's format. */
  public static void stage(int group, Catalog catalog, Staging staging) {
    ValueFormat.noteStep(staging);
    Format format =
        Format.EARLIER.get(Math.toIntExact(ValueFormat.of(staging.store()) - ValueFormat.FIRST));
    if (!format.first().convertSome(group, staging)) {
      format.last().forEach(conversion -> conversion.convert(group, catalog, staging));
      ValueFormat.markConverted(group, staging);
    }
  }
}
