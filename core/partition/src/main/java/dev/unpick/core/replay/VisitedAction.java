package dev.unpick.core.replay;

import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.store.RevisionEntry;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.StoredAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The action at a visit's position, and what its epoch has made of it so far.
 *
 * @param stored as history has it
 * @param created itself, if it is a call that only drafts have
 * @param drafted its entry in the epoch's blocks
 * @param old its entry in its key's draft
 * @param offered the input that it is given now, or null if it is withdrawn
 * @param guessed whether it was drafted on a scout's guess, which did not know where it has moved
 *     from
 * @param early whether this epoch has published it, as can happen during an outage
 */
public record VisitedAction(
    Position position,
    Revised stored,
    @Nullable Action created,
    @Nullable RevisionEntry drafted,
    @Nullable DraftEntry old,
    @Nullable String offered,
    boolean guessed,
    boolean early) {

  /** Null if the key has none there. The index is a hint, and may lead to another's or to none. */
  static @Nullable VisitedAction find(KeyView view, Position position, Visit visit) {
    StoredAction history = view.stored(position, visit.recorded());
    Revised stored = history.revised();
    RevisionRef ref = view.ref(position);
    RevisionEntry drafted =
        ref == null ? null : history.blocks().entry(ref, stored == null ? null : stored.action());
    Action offeredAction = visit.created();
    boolean guessed =
        stored == null
            && drafted != null
            && offeredAction != null
            && offeredAction.isKnownElsewhere()
            && !offeredAction.equals(drafted.created());
    Action created =
        stored != null ? null : drafted != null && !guessed ? drafted.created() : offeredAction;
    stored = created == null ? stored : Revised.never(created);
    if (stored == null) {
      view.bench.visits.foundNothing(position);
    }
    if (stored == null || !stored.action().key().equals(view.draft.key)) {
      return null;
    }
    Visit.Offer offer = visit.offer();
    return new VisitedAction(
        position,
        stored,
        created,
        drafted,
        view.draft.entry(position),
        offer != null ? offer.input() : lastOffered(stored, drafted),
        guessed,
        isRevisedIn(history, view.setting.epoch()));
  }

  private static boolean isRevisedIn(StoredAction history, long epoch) {
    return !history.refs().isEmpty()
        && history.refs().stream().anyMatch(it -> it.revises() && it.epoch() == epoch);
  }

  /** The input that an action was given last. */
  public static @Nullable String lastOffered(Revised stored, @Nullable RevisionEntry entry) {
    if (entry != null && entry.waiting() != null) {
      return entry.waiting().offered();
    }
    return entry != null && entry.revision() != null
        ? entry.revision().offered()
        : stored.offered();
  }

  /** Null if it stands as published. */
  @Nullable Revision revision() {
    return drafted == null ? null : drafted.revision();
  }

  boolean is(int anyFlag) {
    return old != null && old.is(anyFlag);
  }

  List<Step> steps() {
    return old == null ? List.of() : old.steps();
  }
}
