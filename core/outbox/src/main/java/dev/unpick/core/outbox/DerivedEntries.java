package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import dev.unpick.model.history.Run;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries for what a receiver has of an effect besides what the effect's own entry says: what a
 * failed compensation did not take back, and what was set aside for another.
 */
record DerivedEntries(OutboxStore store, Listings listings, Reconciler reconciler) {
  /**
   * The old status stands. What the receiver turns out to hold becomes an effect of its own.
   *
   * @param entry has had what was sent under the key last
   * @param report has the listing whose compensation has failed, and the question to ask
   */
  void openFailed(Entry entry, String key, Entry report, long repair, long now) {
    Entry.Listing listing = report.listings.getFirst();
    Entry origin = family().originOf(entry);
    Entry linked = failureOf(entry, report.id, listing);
    Run.Effect sent = origin.named(Objects.requireNonNull(listing.takenBack()));
    linked.release = listing.takenBackRelease();
    linked.received(sent, linked.inherit(key), listing.takenBackAnswer());
    noteFailure(origin, key, listing);
    boolean isOne = family().isOneMessage(origin, linked);
    linked.wanted = isOne ? origin.wanted : lastMeant(origin, key);
    linked.wanted = linked.corrected();
    Run.Effect believed = beliefOf(origin, linked);
    if (believed != null && !believed.equals(linked.wanted)) {
      linked.held = believed;
      for (Entry sibling : family().rivalsOf(linked)) {
        if (sibling.isOfFailure() && family().isIdle(sibling)) {
          reconciler.abandon(reconciler.carrierOf(sibling), now);
          sibling.held = believed;
          reconciler.reconcile(sibling, now);
        }
      }
    }
    if (isOne && believed != null && (origin.operation != null || !origin.isRight())) {
      origin.held = believed;
      reconciler.reconcile(origin, now);
    }
    linked.words.ask(report.words.question());
    // A lost history may have heard of this failure too, and made up for it.
    Unheard here = store.unheardOf(entry.id);
    linked.doubts.doubt(here == null ? report.doubts.unheard() : here);
    listings.open(linked, repair, sent);
    reconciler.reconcile(linked, now);
    if (!linked.isRight() && reconciler.isAdjustable(linked)) {
      askBeforeNextStep(origin, now);
    }
  }

  /** A step that has yet to leave rests on the adjustment that has failed. */
  private void askBeforeNextStep(Entry origin, long now) {
    if (origin.isRight()
        || origin.words.isLeft()
        || origin.words.question() != null
        || reconciler.carrierOf(origin).isUnderWay()) {
      return;
    }
    origin.words.ask(Cause.ASKED_BEFORE);
    if (origin.operation == null) {
      reconciler.reconcile(origin, now);
    } else {
      reconciler.abandon(origin, now);
    }
  }

  /** Records a failure that concerns another effect by now. */
  void passedOn(Entry entry, Entry.Listing listing, EffectId taker, long now) {
    Entry linked = failureOf(entry, entry.id, listing);
    noteFailure(family().originOf(entry), reconciler.takenBackKey(entry, listing), listing);
    listings.open(linked, listing.repair(), Objects.requireNonNull(listing.takenBack()));
    reconciler.giveUp(linked, "What was sent has passed to " + taker, now);
  }

  /** An effect's own first failure in a repair has a plain name, and any other a marked one. */
  private Entry failureOf(Entry entry, EffectId reported, Entry.Listing listing) {
    EffectId plain = entry.linkedId(listing.repair());
    if (entry.id.equals(reported) && store.find(plain) == null) {
      var linked = new Entry(plain);
      linked.key = entry.key;
      linked.linkedTo = Objects.requireNonNullElse(entry.linkedTo, entry.id.name());
      return linked;
    }
    Entry origin = family().originOf(entry);
    var linked = new Entry(new EffectId(plain.action(), plain.name() + "-" + origin.spares.size()));
    family().adopt(origin, linked);
    return linked;
  }

  private void noteFailure(Entry origin, String message, Entry.Listing listing) {
    String failed = ConfirmedCorrection.keyOf(listing);
    origin.told =
        EarlierCorrections.told(origin, reconciler).stream()
            .map(it -> it.message().equals(message) ? it.failedIf(failed) : it)
            .toList();
    store.save(origin);
  }

  /** What a message should say that the origin has given away, if its taker is not on record. */
  private Run.@Nullable Effect lastMeant(Entry origin, String message) {
    List<ConfirmedCorrection> own = ConfirmedCorrection.about(origin.told, message);
    Run.Effect meant = own.isEmpty() ? null : own.getLast().after();
    return meant == null || family().holderOf(origin, message) != null ? null : origin.named(meant);
  }

  /** A repair has changed an effect, and has to start from all that its receiver has. */
  void reopen(Entry origin, long repair, long now) {
    store.save(origin);
    for (Entry offshoot : family().offshootsOf(origin)) {
      if (offshoot.operation == null && (offshoot.held == null || offshoot.isRight())) {
        continue;
      }
      if (family().isOneMessage(origin, offshoot)
          || (reconciler.isCorrected(offshoot) && offshoot.isOfFailure())) {
        followCorrection(origin, offshoot, repair, now);
      } else {
        // Netting gives it to the origin if that wants it again.
        relist(origin, offshoot, repair);
        reconciler.reconcile(offshoot, now);
      }
    }
    recall(origin);
  }

  /** A failed correction that needed no other in its place has left an entry's holding stale. */
  private void recall(Entry entry) {
    if (entry.held != null && !family().isBehind(entry)) {
      entry.held = Objects.requireNonNullElse(beliefOf(entry, entry), entry.held);
    }
  }

  /** Lets an entry go on that was behind another of its family, if it can by now. */
  void catchUp(Entry behind, long now) {
    Entry origin = family().originOf(behind);
    // A doubt that was left has to end after all, since it decides what is to be said.
    for (Entry other : family().of(origin)) {
      if (other.words.isLeft()
          && family().isOneMessage(behind, other)
          && family().isUnderWay(other)) {
        other.words.takeUp();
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
    if (behind.stage() == Stage.BEHIND && !family().isBehind(behind)) {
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
    if (offshoot.words.isLeft()) {
      relist(origin, offshoot, repair);
    }
    reconciler.reconcile(offshoot, now);
  }

  private void relist(Entry origin, Entry offshoot, long repair) {
    offshoot.words.askAgainIfLeft();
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
    if (offshoot.words.isLeftAlone()) {
      origin.words.ask(Cause.LEFT_BEFORE);
    }
    store.save(origin);
    reconciler.giveUp(offshoot, "What was sent has passed to " + origin.id, now);
    return true;
  }

  /**
   * Ends the work of a message's other entries, so that the message can move. One whose correction
   * is under way is left to the caller.
   */
  void unite(Entry entry, long now) {
    for (Entry rival : family().rivalsOf(entry)) {
      if (family().mayHandOver(rival) && !takeOver(entry, rival, now)) {
        reconciler.giveUp(rival, "What was sent has passed to " + entry.id, now);
      }
    }
    recall(entry);
  }

  private Run.@Nullable Effect beliefOf(Entry origin, Entry offshoot) {
    Run.Effect believed =
        ConfirmedCorrection.belief(
            family().originOf(origin).told, reconciler.heldKey(offshoot), offshoot.held);
    return believed == null ? null : origin.named(believed);
  }

  private Family family() {
    return reconciler.family;
  }
}
