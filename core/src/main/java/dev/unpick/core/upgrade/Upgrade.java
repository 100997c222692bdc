package dev.unpick.core.upgrade;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import java.util.List;

/** Converts a store of format 1. Its first leader commits this before it does anything else. */
public final class Upgrade {
  private static final List<Conversion> CONVERSIONS =
      List.of(new EarlierCode(), new RevocationLists());

  private Upgrade() {}

  /** Adds the whole conversion to the open batch. */
  public static void stage(int group, Catalog catalog, Staging staging) {
    CONVERSIONS.forEach(conversion -> conversion.convert(group, catalog, staging));
    ValueFormat.markConverted(staging);
  }
}
