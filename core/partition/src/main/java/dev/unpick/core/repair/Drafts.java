package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.history.Listings;
import dev.unpick.core.replay.VisitedAction;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.StoredAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One epoch's drafts by position. Once they are published, this is the repair's listing. */
public final class Drafts {
  private final long epoch;
  private final History history;
  private final Timelines<Boolean, Long> listing;

  Drafts(History history, Staging staging, long epoch) {
    this.epoch = epoch;
    this.history = history;
    listing = Listings.ofEpoch(staging, epoch);
  }

  /** Lists the entry at an address under a {@link Listings} mask, or with 0 lists nothing. */
  void put(Position position, long mask, long address) {
    if (mask == 0) {
      listing.remove(true, position);
    } else {
      listing.put(true, position, mask, address);
    }
  }

  /** The next drafted or published action with any bit of a {@link Listings} mask. */
  public @Nullable Position next(Position after, long mask) {
    var item = listing.next(true, after, mask);
    return item == null ? null : item.position();
  }

  /** The action with its drafted revision last. Null if it has none, or that is published. */
  public @Nullable Revised get(Position position) {
    StoredAction stored = history.stored(position, null);
    RevisionRef ref = unpublished(position, stored);
    return ref == null || !ref.revises() ? null : stored.plus(ref).revised();
  }

  /** Its outside effects without this epoch's draft. */
  List<Run.Effect> publishedEffects(Position position) {
    Revised published = history.stored(position, null).revised();
    return published == null ? List.of() : published.current().effects();
  }

  /** The action as this epoch has it so far, if there is one. */
  public @Nullable Revised drafted(Position position) {
    StoredAction stored = history.stored(position, null);
    RevisionRef ref = unpublished(position, stored);
    return (ref == null ? stored : stored.plus(ref)).revised();
  }

  /** The action at a position, which may so far exist only in this epoch. */
  @Nullable Action action(Position position) {
    Action live = history.live(position);
    Revised drafted = live == null ? drafted(position) : null;
    return drafted == null ? live : drafted.action();
  }

  /** The input that a call was last drafted with, or null if it is withdrawn. */
  @Nullable String offered(Position position) {
    StoredAction stored = history.stored(position, null);
    RevisionRef ref = unpublished(position, stored);
    Revised drafted = (ref == null ? stored : stored.plus(ref)).revised();
    return drafted == null
        ? null
        : VisitedAction.lastOffered(
            drafted, ref == null ? null : stored.blocks().entry(ref, drafted.action()));
  }

  boolean lists(Position position) {
    return listing.get(true, position) != null;
  }

  boolean isUnpublished(Position position) {
    return lists(position) && unpublished(position, history.stored(position, null)) != null;
  }

  private @Nullable RevisionRef unpublished(Position position, StoredAction stored) {
    var item = listing.get(true, position);
    var ref =
        item == null ? null : new RevisionRef(epoch, item.value(), item.mask() != Listings.WAITING);
    return ref == null || stored.refs().contains(ref) ? null : ref;
  }
}
