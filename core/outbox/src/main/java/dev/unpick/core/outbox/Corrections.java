package dev.unpick.core.outbox;

import dev.unpick.model.history.Run;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a correction that is confirmed means for the {@link Family} of its message. */
record Corrections(OutboxStore store, Reconciler reconciler, Family family) {
  /** Records that what an entry holds is about to be corrected. */
  ConfirmedCorrection note(Entry entry, String key, Run.@Nullable Effect after) {
    Entry origin = family.originOf(entry);
    String message = reconciler.heldKey(entry);
    Run.Effect held = Objects.requireNonNull(entry.held);
    if (WriteOffs.mayHaveComeLast(entry)) {
      // Should this one fail, the recipient may believe the late step, whatever was confirmed
      // since.
      var late = new ConfirmedCorrection(message, entry.id.name(), held, held, false);
      origin.told = Entry.plus(origin.told, late);
    }
    var told = new ConfirmedCorrection(message, key, held, after, false);
    origin.told = Entry.plus(origin.told, told);
    if (entry.listings.stream().noneMatch(Entry.Listing::mayBeCompensated)) {
      entry.correctedAgain(key);
    }
    store.save(origin);
    return told;
  }

  /** An entry's correction makes up for those that failed before. The caller reconciles it. */
  void makeUp(Entry entry, ConfirmedCorrection told, long now) {
    boolean isWithdrawn = told.after() == null;
    for (Entry other : family.of(entry)) {
      if (other.id.equals(entry.id)
          || !family.holds(other, told.message())
          || family.isUnderWay(other)) {
        continue;
      }
      if (other.linkedTo == null) {
        if (isWithdrawn) {
          // Whatever is right by now is a new message, which only the origin sends.
          entry.wanted = null;
          reconciler.abandon(reconciler.carrierOf(other), now);
          other.held = null;
          reconciler.reconcile(other, now);
        }
      } else if (!WriteOffs.mayHaveComeLast(other)) {
        if (family.isIdle(other)) {
          reconciler.giveUp(other, "A later correction has made up for it", now);
        }
      } else if (isWithdrawn) {
        if (other.isRight()) {
          other.words.ask(Cause.NOT_LOST);
        }
        other.wanted = null;
        reconciler.reconcile(other, now);
      }
    }
  }
}
