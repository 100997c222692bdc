package dev.unpick.core.outbox;

import dev.unpick.model.api.EffectId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * An effect and its {@link Offshoots}. Once a correction has failed, two of them stand for one
 * message. Its recipient believes one thing, so only one may act at a time. Changes nothing.
 */
record Family(Book book, Reconciler reconciler) {
  Entry originOf(Entry entry) {
    return entry.linkedTo == null
        ? entry
        : Objects.requireNonNullElse(
            book.find(new EffectId(entry.id.action(), entry.linkedTo)), entry);
  }

  List<Entry> offshootsOf(Entry origin) {
    var ids = new ArrayList<EffectId>();
    if (!origin.decisions.isEmpty()) {
      origin.listings.forEach(listing -> ids.add(origin.linkedId(listing.repair())));
    }
    origin.spares.forEach(name -> ids.add(new EffectId(origin.id.action(), name)));
    var all = new ArrayList<Entry>();
    for (Entry offshoot : book.retained(ids)) {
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
    if (entry.linkedTo != null) {
      Entry origin = originOf(entry);
      return isOneMessage(origin, entry)
          && (isUnderWay(origin) || (!origin.left && !origin.isRight()));
    }
    return !entry.decisions.isEmpty()
        && offshootsOf(entry).stream()
            .anyMatch(it -> isOneMessage(entry, it) && (isUnderWay(it) || mayHandOver(it)));
  }

  /** Whether a correction of it may yet arrive, or turn out to have. */
  boolean isUnderWay(Entry entry) {
    return reconciler.carrierOf(entry).isUnderWay();
  }

  boolean mayHandOver(Entry offshoot) {
    return isIdle(offshoot) && offshoot.question != Cause.MAYBE_FAILED;
  }

  /** Whether it has work, and that can be dropped. */
  boolean isIdle(Entry offshoot) {
    return offshoot.held != null
        && (offshoot.stage != Stage.SETTLED || offshoot.left)
        && !isUnderWay(offshoot);
  }
}
