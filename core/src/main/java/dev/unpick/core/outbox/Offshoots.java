package dev.unpick.core.outbox;

import dev.unpick.model.history.Run;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries for what a receiver has of an effect besides what the effect's own entry says: what a
 * failed compensation did not take back, and what was set aside for another.
 */
record Offshoots(Book book, Listings listings, Reconciler reconciler) {
  /** The old status stands. What the receiver turns out to hold becomes an effect of its own. */
  void openFailed(Entry failed, Entry.Listing listing, Cause question, long now) {
    Run.Effect sent = Objects.requireNonNull(listing.takenBack());
    var linked = new Entry(failed.linkedId(listing.repair()));
    linked.key = failed.key;
    linked.release = listing.takenBackRelease();
    linked.linkedTo = Objects.requireNonNullElse(failed.linkedTo, failed.id.name());
    int number = listing.takenBackOperation();
    String foreignKey = failed.inherited.get(number);
    linked.received(
        sent, foreignKey == null ? number : linked.inherit(foreignKey), listing.takenBackAnswer());
    Entry origin = family().originOf(failed);
    boolean isOne = family().isOneMessage(origin, linked);
    linked.wanted = isOne ? origin.wanted : null;
    linked.wanted = linked.corrected();
    origin.told = origin.told.stream().map(it -> it.failedIf(listing.compensation())).toList();
    book.save(origin);
    Run.Effect believed = beliefOf(origin, linked);
    if (believed != null && !believed.equals(linked.wanted)) {
      linked.held = believed;
    }
    if (isOne && believed != null && (origin.operation != null || !origin.isRight())) {
      origin.held = believed;
      reconciler.reconcile(origin, now);
    }
    linked.question = question;
    listings.open(linked, listing.repair(), sent);
    reconciler.reconcile(linked, now);
  }

  /** A repair has changed an effect, and has to start from all that its receiver has. */
  void reopen(Entry origin, long repair, long now) {
    book.save(origin);
    for (Entry offshoot : family().offshootsOf(origin)) {
      if (offshoot.operation == null && (offshoot.held == null || offshoot.isRight())) {
        continue;
      }
      if (reconciler.isCorrected(offshoot) && !origin.spares.contains(offshoot.id.name())) {
        followCorrection(origin, offshoot, repair, now);
      } else if (offshoot.left || offshoot.stage == Stage.PARKED) {
        // Netting gives it to the origin if that wants it again. Otherwise a person is asked.
        relist(origin, offshoot, repair);
        reconciler.reconcile(offshoot, now);
      }
    }
    if (origin.held != null && !family().isBehind(origin)) {
      origin.held = Objects.requireNonNullElse(beliefOf(origin, origin), origin.held);
    }
  }

  /** Lets an entry go on that was behind another of its family, if it can by now. */
  void catchUp(Entry behind, long now) {
    Entry origin = family().originOf(behind);
    // A doubt that was left has to end after all, since it decides what is to be said.
    for (Entry other : Entry.plus(family().offshootsOf(origin), origin)) {
      if (other.left && family().isOneMessage(behind, other) && family().isUnderWay(other)) {
        other.left = false;
        reconciler.reconcile(other, now);
      }
    }
    if (!origin.isRight()) {
      for (Entry offshoot : family().offshootsOf(origin)) {
        if (family().isOneMessage(origin, offshoot) && takeOver(origin, offshoot, now)) {
          reconciler.reconcile(origin, now);
        }
      }
    }
    if (behind.stage == Stage.BEHIND && !family().isBehind(behind)) {
      reconciler.reconcile(behind, now);
    }
  }

  private void followCorrection(Entry origin, Entry offshoot, long repair, long now) {
    boolean isOne = family().isOneMessage(origin, offshoot);
    boolean isWithdrawn =
        origin.held == null && origin.operation == null && offshoot.wanted == null;
    if ((isOne || isWithdrawn) && takeOver(origin, offshoot, now)) {
      return;
    }
    if (isOne) {
      offshoot.wanted = origin.wanted;
      offshoot.wanted = offshoot.corrected();
    }
    if (offshoot.left) {
      relist(origin, offshoot, repair);
    }
    reconciler.reconcile(offshoot, now);
  }

  private void relist(Entry origin, Entry offshoot, long repair) {
    if (offshoot.left && offshoot.question == null) {
      offshoot.question = Cause.LEFT_BEFORE;
    }
    offshoot.left = false;
    offshoot.epoch = origin.epoch;
    listings.open(offshoot, repair, offshoot.subject());
  }

  /** A recipient believes one thing, so the origin takes over what the failed correction missed. */
  private boolean takeOver(Entry origin, Entry offshoot, long now) {
    if (!family().mayHandOver(offshoot) || reconciler.carrierOf(origin).isUnderWay()) {
      return false;
    }
    if (origin.operation != null) {
      reconciler.abandon(reconciler.carrierOf(origin), now);
    }
    origin.held = beliefOf(origin, offshoot);
    origin.release = offshoot.release;
    String key = offshoot.inherited.get(offshoot.heldOperation);
    origin.heldOperation = key == null ? offshoot.heldOperation : origin.inherit(key);
    if (offshoot.left && origin.question == null) {
      origin.question = Cause.LEFT_BEFORE;
    }
    book.save(origin);
    reconciler.giveUp(offshoot, "What was sent has passed to " + origin.id, now);
    return true;
  }

  private Run.@Nullable Effect beliefOf(Entry origin, Entry offshoot) {
    return Told.belief(origin.told, reconciler.heldKey(offshoot), offshoot.held);
  }

  private Family family() {
    return reconciler.family;
  }
}
