package dev.unpick.core.upgrade;

import static dev.unpick.core.upgrade.Conversion.ofCoordinator;
import static dev.unpick.core.upgrade.Conversion.ofPartitions;

import dev.unpick.core.coordinator.StandingOrders;
import dev.unpick.core.coordinator.StoredRepairs;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.outbox.UnloggedHandovers;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timestamps;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Limits;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;

/**
 * An earlier {@link ValueFormat}, and how a store leaves it. Each step writes today's encodings, so
 * a later one also meets those.
 *
 * @param first what is too large for one batch
 * @param last these commit together, with the next format's number
 */
record Format(Paged first, List<Conversion> last) {
  /** From {@link ValueFormat#FIRST} on. One goes once its release need no longer open. */
  static final List<Format> EARLIER =
      List.of(
          // 1: release 0.3.0, as 54952cf
          new Format(
              PublishedVerdicts::convertSome,
              List.of(
                  new OpenEpochs(),
                  new EarlierCode(),
                  ofPartitions((staging, _) -> assumeLongestTexts(staging)),
                  new RevocationLists())),
          // 2: release 0.3.0, as c61fad5d
          new Format(
              Paged.NOTHING,
              List.of(
                  ofCoordinator(StoredRepairs::index),
                  ofPartitions((staging, _) -> Outbox.upgraded(staging)),
                  ofPartitions((staging, _) -> new Timestamps(staging).beginReading()))),
          // 3: release 0.4.0
          new Format(RepairPhases::convertSome, List.of(new EpochPhases())),
          // 4: release 0.5.0
          new Format(
              (_, staging) -> ReplacedRows.convertSome(staging),
              List.of(ofCoordinator(StandingOrders::index))),
          // 5: release 0.6.0
          new Format(Paged.NOTHING, List.of(ofPartitions(UnloggedHandovers::endHere))),
          // 6: release 0.7.0
          new Format(Paged.NOTHING, List.of()));

  /** A conversion that takes several batches. */
  interface Paged {
    Paged NOTHING = (_, _) -> false;

    /** Returns whether more is left for another batch. */
    boolean convertSome(int group, Staging staging);
  }

  /** Format 1 does not say how long its texts are. */
  private static void assumeLongestTexts(Staging staging) {
    staging
        .register(Spaces.META, Tables.Meta.LONGEST_TEXT, Codec.NUMBER, 0L)
        .set((long) Limits.VALUE_CHARS);
  }
}
