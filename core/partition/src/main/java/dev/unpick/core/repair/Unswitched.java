package dev.unpick.core.repair;

import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.PastValues;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Position;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.StoredAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history of a row that has yet to switch. Its key's entries are published before it, and a
 * past value that was worked out from those and the live row would belong to neither history.
 *
 * @param leastAddress of those entries. The epoch may have published an earlier draft whole, whose
 *     corrected before-images can lie at any later position
 * @param switched the addresses of those that have switched with a part of their key
 */
record Unswitched(
    HistoryView history, long epoch, long leastAddress, Timelines<Boolean, Long> switched)
    implements PastValues.Basis {
  @Override
  public @Nullable Revised published(Position position) {
    return without(position, history.stored(position, null)).revised();
  }

  /** The history of a row that two epochs have yet to switch. This one has published last. */
  PastValues.Basis and(Unswitched earlier) {
    return new PastValues.Basis() {
      @Override
      public HistoryView history() {
        return history;
      }

      @Override
      public @Nullable Revised published(Position position) {
        return earlier
            .without(position, without(position, history.stored(position, null)))
            .revised();
      }
    };
  }

  private StoredAction without(Position position, StoredAction stored) {
    List<RevisionRef> refs = stored.refs();
    boolean ahead =
        !refs.isEmpty()
            && refs.getLast().epoch() == epoch
            && refs.getLast().address() >= leastAddress
            && !hasSwitched(position, refs.getLast());
    return ahead ? stored.before(refs.getLast()) : stored;
  }

  private boolean hasSwitched(Position position, RevisionRef ref) {
    var item = switched.get(true, position);
    return item != null && item.value() == ref.address();
  }
}
