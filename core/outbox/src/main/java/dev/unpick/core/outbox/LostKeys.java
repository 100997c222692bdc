package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lost repairs that came to no change are not redone, so nobody is asked about their steps. Yet a
 * receiver then has what stands under another key.
 */
record LostKeys(String cluster, OutboxStore book, long lossFoundAt) {
  /** The action is null unless it ran live, and is on record. */
  void doubt(OutboxCommand.LostTakeBack lost, @Nullable Action action) {
    EffectId id = lost.effect();
    Run.Effect recorded =
        (action == null ? List.<Run.Effect>of() : action.run().effects())
            .stream().filter(it -> it.name().equals(id.name())).findFirst().orElse(null);
    boolean isLostOffshoot = recorded == null && id.name().contains("#") && book.find(id) == null;
    Entry stored = book.findOrDelivered(id);
    if (isLostOffshoot || stored.listing(lost.repair()) != null || isOrWasInQuestion(stored)) {
      return;
    }
    Entry entry = book.spelledOut(id, recorded);
    if (action != null && entry.key.isEmpty()) {
      entry.key = action.key();
    }
    if (entry.held != null) {
      PresumedKeys.presume(entry, entry.heldOperation, entry.sendKey(cluster, entry.heldOperation));
    }
    book.save(entry);
  }

  /** {@link LostSteps} has those. */
  private boolean isOrWasInQuestion(Entry entry) {
    return entry.stage != Stage.SETTLED
        || (!entry.listings.isEmpty()
            && entry.decisions.stream().anyMatch(it -> it.atMicros() >= lossFoundAt));
  }
}
