package dev.unpick.core.repair;

import dev.unpick.core.partition.ErasedKeys;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Era;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a call that only a replay makes behind the erasures that came before its request, as a live
 * call would have waited for them. A call that already has a place keeps it.
 */
final class AddedPlaces {
  private final ErasedKeys erased;
  private final RepairQueue queue;
  private final Drafts drafts;

  AddedPlaces(ErasedKeys erased, RepairQueue queue, Drafts drafts) {
    this.erased = erased;
    this.queue = queue;
    this.drafts = drafts;
  }

  /**
   * What a call runs behind.
   *
   * @param inLane the live call that it follows, if that ran after its parent
   */
  @Nullable Position predecessor(Call call, Call.Place place, @Nullable Position inLane, Era era) {
    Position taken = taken(call, place, inLane);
    Position erasure = taken == null ? erased.lastBefore(call.key(), era) : null;
    return erasure != null ? behind(erasure, inLane) : taken != null ? taken : inLane;
  }

  /** Whether it has been drafted or published, whichever erasures have come since. */
  boolean isPlaced(Call call, Call.Place place, @Nullable Position inLane) {
    return taken(call, place, inLane) != null;
  }

  /** Whether a scout, which knows of no erasures, has put a call where it does not belong. */
  boolean isTooEarly(Action call) {
    Position erasure = erased.lastBefore(call.key(), call.rootEra());
    return erased.holdsUp(call.key(), call.rootEra())
        || (erasure != null && call.position().isBefore(erasure.pastChildren()));
  }

  /** The predecessor behind which the call lies. Null if it has no place, or its key no mark. */
  private @Nullable Position taken(Call call, Call.Place place, @Nullable Position inLane) {
    if (!erased.isMarked(call.key())) {
      return null;
    }
    Position first = inLane == null ? Position.START : inLane;
    return Stream.concat(
            Stream.of(first), erased.erasuresOf(call.key()).stream().map(it -> behind(it, inLane)))
        .filter(it -> isTaken(place.parent().child(place.index(), call.identity(), it)))
        .findFirst()
        .orElse(null);
  }

  private static Position behind(Position erasure, @Nullable Position inLane) {
    return inLane == null ? erasure.pastChildren() : Position.max(inLane, erasure.pastChildren());
  }

  private boolean isTaken(Position position) {
    return queue.offer(position) != null || drafts.action(position) != null;
  }
}
