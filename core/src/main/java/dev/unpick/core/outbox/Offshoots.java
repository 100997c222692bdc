package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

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
    linked.wanted = isOneMessage(failed, linked) ? failed.wanted : null;
    linked.wanted = reconciler.isCorrected(linked) ? linked.corrected() : null;
    linked.question = question;
    listings.open(linked, listing.repair(), sent);
    reconciler.reconcile(linked, now);
  }

  /** A repair has changed an effect, and has to start from all that its receiver has. */
  void reopen(Entry origin, long repair, long now) {
    for (Entry offshoot : of(origin)) {
      if (offshoot.held == null || offshoot.isRight()) {
        continue;
      }
      if (reconciler.isCorrected(offshoot) && !origin.spares.contains(offshoot.id.name())) {
        followCorrection(origin, offshoot, now);
      } else if (offshoot.left || offshoot.stage == Stage.PARKED) {
        // Netting gives it to the origin if that wants it again. Otherwise a person is asked.
        offshoot.question =
            offshoot.left && offshoot.question == null ? Cause.LEFT_BEFORE : offshoot.question;
        offshoot.left = false;
        offshoot.epoch = origin.epoch;
        listings.open(offshoot, repair, offshoot.subject());
        reconciler.reconcile(offshoot, now);
      }
    }
  }

  /** A recipient believes one thing, so the origin takes over what the failed correction missed. */
  private void followCorrection(Entry origin, Entry offshoot, long now) {
    Entry carrier = reconciler.carrierOf(offshoot);
    boolean isOne = isOneMessage(origin, offshoot);
    if (origin.operation == null
        && offshoot.question != Cause.MAYBE_FAILED
        && !carrier.isUnderWay()
        && (isOne || origin.held == null)
        && Objects.equals(origin.held, offshoot.wanted)) {
      reconciler.abandon(carrier, now);
      origin.held = offshoot.held;
      origin.release = offshoot.release;
      String key = offshoot.inherited.get(offshoot.heldOperation);
      origin.heldOperation = key == null ? offshoot.heldOperation : origin.inherit(key);
      if (offshoot.left && origin.question == null) {
        origin.question = Cause.LEFT_BEFORE;
      }
      offshoot.held = null;
      offshoot.wanted = null;
      offshoot.moved = "What was sent has passed to " + origin.id;
    } else if (isOne) {
      offshoot.wanted = origin.wanted;
      offshoot.wanted = offshoot.corrected();
    }
    offshoot.left &= offshoot.held != null;
    reconciler.reconcile(offshoot, now);
  }

  /** Otherwise the origin has withdrawn that message, and what it has sent since is another. */
  private boolean isOneMessage(Entry origin, Entry offshoot) {
    return origin.held != null && reconciler.heldKey(origin).equals(reconciler.heldKey(offshoot));
  }

  private List<Entry> of(Entry origin) {
    var ids = new ArrayList<EffectId>();
    if (!origin.decisions.isEmpty()) {
      origin.listings.forEach(listing -> ids.add(origin.linkedId(listing.repair())));
    }
    origin.spares.forEach(name -> ids.add(new EffectId(origin.id.action(), name)));
    var all = new ArrayList<Entry>();
    for (Entry offshoot : book.retained(ids)) {
      all.add(offshoot);
      all.addAll(of(offshoot));
    }
    return all;
  }
}
