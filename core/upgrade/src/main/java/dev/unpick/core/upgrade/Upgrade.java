package dev.unpick.core.upgrade;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.coordinator.StandingOrders;
import dev.unpick.core.outbox.UnloggedHandovers;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Store;
import java.util.List;

/**
 * Converts a store of an earlier format, one format at a time. Its first leader commits this before
 * it does anything else.
 */
public final class Upgrade {
  private static final long THIRD = 3;
  private static final long FOURTH = 4;

  private static final List<Conversion> FROM_FIRST =
      List.of(new OpenEpochs(), new EarlierCode(), new EarlierTexts(), new RevocationLists());

  /** These also meet what {@link #FROM_FIRST} has just written, in today's encodings. */
  private static final List<Conversion> FROM_SECOND =
      List.of(new EarlierRepairs(), new EarlierEffects(), new EarlierTimes());

  /** These too meet what the earlier steps have written. */
  private static final List<Conversion> FROM_THIRD = List.of(new EpochPhases());

  private static final List<Conversion> FROM_FOURTH =
      List.of(
          (group, _, staging) -> {
            if (group == Catalog.COORDINATOR) {
              StandingOrders.index(staging);
            }
          });

  private static final List<Conversion> FROM_FIFTH =
      List.of(
          (group, _, staging) -> {
            if (group != Catalog.COORDINATOR) {
              UnloggedHandovers.endHere(staging, group);
            }
          });

  private static final List<List<Conversion>> BY_FORMAT =
      List.of(FROM_FIRST, FROM_SECOND, FROM_THIRD, FROM_FOURTH, FROM_FIFTH);

  private Upgrade() {}

  /** The last repair that an earlier release recorded in a coordinator's store, or 0. */
  public static long lastEarlierRepair(Store store) {
    return RepairPhases.converted(new Staging(store, 0, 1)).get();
  }

  /**
   * Converts a copy from a backup. Those began with the fourth format, whose steps need no code.
   */
  public static void convertCopy(int group, Store store) {
    while (ValueFormat.isOutdated(store) && ValueFormat.of(store) > THIRD) {
      var staging = new Staging(store, 0, 1);
      stage(group, new Catalog(), staging);
      store.apply(requireNonNull(staging.seal()));
    }
  }

  /** Adds the next step to the open batch. A format's last step raises the store's format. */
  public static void stage(int group, Catalog catalog, Staging staging) {
    long format = ValueFormat.of(staging.store());
    ValueFormat.noteStep(staging);
    if (format == ValueFormat.FIRST && PublishedVerdicts.convertSome(group, staging)) {
      return;
    }
    if (format == THIRD && RepairPhases.convertSome(group, staging)) {
      return;
    }
    if (format == FOURTH && ReplacedRows.convertSome(staging)) {
      return;
    }
    for (Conversion conversion : BY_FORMAT.get(Math.toIntExact(format - ValueFormat.FIRST))) {
      conversion.convert(group, catalog, staging);
    }
    ValueFormat.markConverted(staging);
  }
}
