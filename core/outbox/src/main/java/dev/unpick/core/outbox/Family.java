package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An effect and its {@link DerivedEntries}. Once a correction has failed, two of them stand for one
 * message. Its recipient believes one thing, so only one may act at a time.
 */
record Family(OutboxStore store, Reconciler reconciler) {
  Entry originOf(Entry entry) {
    Entry parent =
        entry.linkedTo == null ? null : store.find(new EffectId(entry.id.action(), entry.linkedTo));
    return parent == null ? entry : originOf(parent);
  }

  /** All of an entry's family, its origin first. */
  List<Entry> of(Entry entry) {
    Entry origin = originOf(entry);
    var all = new ArrayList<>(List.of(origin));
    all.addAll(offshootsOf(origin));
    return all;
  }

  /**
   * The entries whose holdings a receiver knows only as one total with this entry's, in the
   * family's order. Where a kind is adjusted, a failed step's entry stands for a share of it.
   */
  List<Entry> sharingTotalWith(Entry entry) {
    if ((entry.linkedTo != null && !entry.isOfFailure()) || !reconciler.isAdjustable(entry)) {
      return List.of(entry);
    }
    String addressee = entry.addressee();
    return of(entry).stream()
        .filter(
            it ->
                it.id.equals(entry.id)
                    || ((it.linkedTo == null || it.isOfFailure())
                        && (it.held != null || it.wanted != null || it.operation != null)
                        && it.addressee().equals(addressee)))
        .toList();
  }

  /** Makes a new entry an offshoot of another. */
  void adopt(Entry origin, Entry offshoot) {
    offshoot.key = origin.key;
    offshoot.linkedTo = origin.id.name();
    origin.spares = Entry.plus(origin.spares, offshoot.id.name());
    store.save(origin);
  }

  /** The first of a family that holds what was sent under a key, and has not finished with it. */
  @Nullable Entry holderOf(Entry origin, String key) {
    return of(origin).stream()
        .filter(it -> holds(it, key))
        .filter(it -> it.linkedTo == null || hasWork(it))
        .findFirst()
        .orElse(null);
  }

  boolean holds(Entry entry, String key) {
    return entry.held != null && reconciler.heldKey(entry).equals(key);
  }

  /** The other entries that have yet to do something about an entry's message. */
  List<Entry> rivalsOf(Entry entry) {
    return entry.held == null
        ? List.of()
        : of(entry).stream().filter(it -> hasWork(it) && isOneMessage(entry, it)).toList();
  }

  /** The entry whose correction of an entry's message is under way, or else itself. */
  Entry actorFor(Entry entry) {
    return rivalsOf(entry).stream().filter(this::isUnderWay).findFirst().orElse(entry);
  }

  /** Whether a listing's compensation has been said to have failed. */
  boolean hasFailed(Entry entry, Entry.Listing listing) {
    return ConfirmedCorrection.about(originOf(entry).told, reconciler.takenBackKey(entry, listing))
        .stream()
        .filter(it -> it.key().equals(listing.compensation()))
        .map(ConfirmedCorrection::failed)
        .findAny()
        .orElseGet(() -> store.find(entry.linkedId(listing.repair())) != null);
  }

  /**
   * Whether the last correction of an entry's message that is known to have arrived withdrew it.
   */
  boolean isWithdrawn(Entry entry) {
    return entry.held != null
        && ConfirmedCorrection.belief(originOf(entry).told, reconciler.heldKey(entry), entry.held)
            == null;
  }

  private static boolean hasWork(Entry entry) {
    return entry.stage() != Stage.SETTLED || entry.words.isLeft();
  }

  List<Entry> offshootsOf(Entry origin) {
    var ids = new ArrayList<EffectId>();
    if (!origin.words.decisions().isEmpty()) {
      origin.listings.forEach(listing -> ids.add(origin.linkedId(listing.repair())));
    }
    origin.spares.forEach(name -> ids.add(new EffectId(origin.id.action(), name)));
    var all = new ArrayList<Entry>();
    for (Entry offshoot : store.retained(ids)) {
      all.add(offshoot);
      all.addAll(offshootsOf(offshoot));
    }
    return all;
  }

  /** Otherwise the origin has withdrawn that message, and what it has sent since is another. */
  boolean isOneMessage(Entry origin, Entry offshoot) {
    return origin.held != null
        && offshoot.held != null
        && !origin.id.equals(offshoot.id)
        && reconciler.heldKey(origin).equals(reconciler.heldKey(offshoot))
        && reconciler.isCorrected(offshoot);
  }

  /** Whether an entry has to wait for another's correction, or for its origin to take one over. */
  boolean isBehind(Entry entry) {
    return rivalsOf(entry).stream().anyMatch(it -> isUnderWay(it) || goesBefore(it, entry));
  }

  /** An origin with work goes before its offshoots, once it has taken over those that it can. */
  private boolean goesBefore(Entry rival, Entry entry) {
    return rival.linkedTo == null
        ? !rival.words.isLeft() && !rival.isRight()
        : entry.linkedTo == null && mayHandOver(rival);
  }

  /** Whether a correction of it may yet arrive, or turn out to have. */
  boolean isUnderWay(Entry entry) {
    return reconciler.carrierOf(entry).isUnderWay();
  }

  boolean mayHandOver(Entry offshoot) {
    return isIdle(offshoot) && offshoot.words.question() != Cause.MAYBE_FAILED;
  }

  /** Whether it has work, and that can be dropped. */
  boolean isIdle(Entry offshoot) {
    return offshoot.held != null && hasWork(offshoot) && !isUnderWay(offshoot);
  }
}
