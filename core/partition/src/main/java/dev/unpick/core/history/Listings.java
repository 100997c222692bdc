package dev.unpick.core.history;

import dev.unpick.core.state.CommittedTimelines;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The actions that each repair has published, and those that await a decision now. */
public final class Listings {
  /** In a listing's mask, beside the bit of the action's status: its outside effects changed. */
  public static final long OUTSIDE = 1 << 8;

  /** In a listing's mask: a refused request that would now succeed. */
  public static final long WOULD_SUCCEED = 1 << 9;

  /** The whole mask of an action that has no revision yet, and waits for an answer. */
  public static final long WAITING = 1 << 10;

  /** In a listing's mask: a plan stood in for a serial number, so it must be drafted again. */
  public static final long PREVIEWS = 1 << 11;

  private static final int FIRST_HANDLER_BIT = 16;
  private static final int FORGOTTEN_AT_ONCE = 256;

  private final Store store;
  private final RevisionStore revisions;

  /** What 0.3.0 published, by repair. */
  private final Timelines<Long, Boolean> earlier;

  private final Timelines<Boolean, Boolean> undecided;

  /** Those that an epoch has settled, each with that epoch, while reviews may need them. */
  private final Timelines<Boolean, Long> answered;

  private final Register<Long> askedLive;

  // How far the pass that forgets answers has got, if one is under way, and what it began with.
  private @Nullable Position forgottenTo;
  private long forgottenThrough;
  private List<Long> spared = List.of();

  public Listings(Staging staging, RevisionStore revisions) {
    askedLive = staging.register(Spaces.POSTINGS, Tables.Postings.LIVE_DECISIONS, Codec.NUMBER, 0L);
    store = staging.store();
    this.revisions = revisions;
    earlier =
        new Timelines<>(
            staging,
            Spaces.POSTINGS,
            Tables.Postings.EARLIER_LISTINGS,
            Encoder::number,
            Timelines.NO_VALUE);
    undecided =
        new Timelines<>(
            staging, Spaces.POSTINGS, Tables.Postings.UNDECIDED, Encoder::flag, Timelines.NO_VALUE);
    answered =
        new Timelines<>(
            staging, Spaces.POSTINGS, Tables.Postings.ANSWERED, Encoder::flag, Codec.NUMBER);
  }

  /** An open epoch's drafts, each with its address. They stay as its listing if it is applied. */
  public static Timelines<Boolean, Long> ofEpoch(Staging staging, long epoch) {
    return new Timelines<>(
        staging, Spaces.ofRevisions(epoch), Tables.Revisions.LISTING, Encoder::flag, Codec.NUMBER);
  }

  @SuppressWarnings("EnumOrdinal") // Stored enums only ever gain constants at the end.
  public static long bit(Status status) {
    return 1L << status.ordinal();
  }

  /** The bit of a handler's actions. Handlers may share one. */
  public static long bit(String handler) {
    return 1L
        << (FIRST_HANDLER_BIT
            + Math.floorMod(Hashes.of(0, handler), Long.SIZE - FIRST_HANDLER_BIT));
  }

  public static long mask(Action action, Revision revision, boolean outside) {
    return bit(revision.status())
        | bit(action.handler())
        | (outside ? OUTSIDE : 0)
        | (revision.wouldSucceed() ? WOULD_SUCCEED : 0);
  }

  /** An action awaits a decision that no repair has raised. */
  public void askLive(Position position) {
    askedLive.set(askedLive.get() + 1);
    setUndecided(position, true);
  }

  /** How often that has happened. */
  public long askedLive() {
    return askedLive.get();
  }

  public void setUndecided(Position position, boolean awaitsDecision) {
    if (awaitsDecision) {
      undecided.put(true, position, 1, true);
    } else {
      undecided.remove(true, position);
    }
  }

  /**
   * A closed repair's next action with any bit of a mask, as it was when published. It may have
   * expired.
   */
  public @Nullable Position next(long repair, Position after, long mask) {
    Position next = nextWhole(repair, after, mask);
    for (long epoch : revisions.epochsOf(repair)) {
      next = Position.earlier(next, nextOfEpoch(epoch, after, mask));
    }
    return next;
  }

  /** The same among those that 0.3.0 has published, whose listings have no epoch. */
  public @Nullable Position nextWhole(long repair, Position after, long mask) {
    var item = earlier.next(repair, after, mask);
    return item == null ? null : item.position();
  }

  /** The same for a closed epoch. */
  public @Nullable Position nextOfEpoch(long epoch, Position after, long mask) {
    var item =
        new CommittedTimelines<Boolean, Long>(
                store,
                Spaces.ofRevisions(epoch),
                Tables.Revisions.LISTING,
                Encoder::flag,
                Codec.NUMBER)
            .next(true, after, mask);
    return item == null ? null : item.position();
  }

  public int countUndecided(int limit) {
    return undecided.count(true, _ -> 1, limit);
  }

  public @Nullable Position nextUndecided(Position after) {
    var item = undecided.next(true, after, 1);
    return item == null ? null : item.position();
  }

  /** An epoch has published whether an action awaits a decision. */
  public void setUndecided(Position position, boolean awaitsDecision, long epoch) {
    if (!awaitsDecision && undecided.get(true, position) != null) {
      answered.put(true, position, 1, epoch);
    }
    setUndecided(position, awaitsDecision);
  }

  /**
   * With those whose answers are not to be relied on yet: a later epoch has settled them, and what
   * follows from that may be unpublished, or a repair has that may be stopped.
   *
   * @param stoppable the epochs of those repairs
   */
  public @Nullable Position nextUndecidedSince(
      long epoch, Collection<Long> stoppable, Position after) {
    Position open = nextUndecided(after);
    var item = answered.next(true, after, 1);
    while (item != null
        && isFinal(item.value(), epoch, stoppable)
        && (open == null || item.position().isBefore(open))) {
      item = answered.next(true, item.position(), 1);
    }
    return Position.earlier(open, item == null ? null : item.position());
  }

  private static boolean isFinal(long answeredIn, long through, Collection<Long> stoppable) {
    return answeredIn <= through && !stoppable.contains(answeredIn);
  }

  /**
   * Forgets some of the answers that no review will ask for. Call it again and again.
   *
   * @param epoch no review is for an earlier one
   * @param withheld has every repair that may be stopped
   */
  public void forgetAnswered(long epoch, List<Long> withheld) {
    if (forgottenTo == null && (epoch != forgottenThrough || !withheld.equals(spared))) {
      forgottenTo = Position.START;
      forgottenThrough = epoch;
      spared = withheld;
    }
    if (forgottenTo == null) {
      return;
    }
    List<Long> stoppable =
        withheld.stream().flatMap(it -> revisions.epochsOf(it).stream()).toList();
    for (int i = 0; i < FORGOTTEN_AT_ONCE && forgottenTo != null; i++) {
      var next = answered.next(true, forgottenTo, 1);
      forgottenTo = next == null ? null : next.position();
      if (next != null && isFinal(next.value(), epoch, stoppable)) {
        answered.remove(true, next.position());
      }
    }
  }
}
