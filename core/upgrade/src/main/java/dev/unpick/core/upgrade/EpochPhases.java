package dev.unpick.core.upgrade;

import dev.unpick.core.repair.AttemptPhase;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;

/**
 * Format 3 had two flags for an open epoch. The first reads as a phase, and this adds the other.
 */
final class EpochPhases implements Conversion {
  private static final byte[] OPEN = {Tables.Meta.OPEN_EPOCHS};
  private static final byte[] ENDS_ALONE = {Tables.Epoch.FORMER_ENDS_ALONE};

  @Override
  public void convert(int group, Catalog catalog, Staging staging) {
    byte[] open = staging.store().get(Spaces.META, OPEN);
    if (group == Catalog.COORDINATOR || open == null) {
      return;
    }
    for (long epoch : Codec.NUMBERS.decode(open)) {
      if (staging.store().get(Spaces.ofEpoch(epoch), ENDS_ALONE) != null) {
        AttemptPhase.stored(staging, epoch).set(AttemptPhase.ENDING_ALONE);
      }
    }
  }
}
