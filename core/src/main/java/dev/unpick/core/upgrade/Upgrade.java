package dev.unpick.core.upgrade;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import java.util.List;

/** Converts a store of format 1. Its first leader commits this before it does anything else. */
public final class Upgrade {
  private static final List<Conversion> CONVERSIONS =
      List.of(
          new EarlierCode(), new EarlierTexts(), new RevocationLists(), new PublishedVerdicts());

  private Upgrade() {}

  /** No action of format 1 has a later clock value. It is 0 in a store that never had any. */
  static long lastClock(Parts parts) {
    return parts.code().releases().numberedThrough();
  }

  /** Adds the next step to the open batch. The last one marks the store as converted. */
  public static void stage(int group, Catalog catalog, Staging staging) {
    if (OpenEpochs.convertSome(group, staging)) {
      return;
    }
    CONVERSIONS.forEach(conversion -> conversion.convert(group, catalog, staging));
    ValueFormat.markConverted(staging);
  }
}
