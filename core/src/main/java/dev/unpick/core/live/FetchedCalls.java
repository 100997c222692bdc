package dev.unpick.core.live;

import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.CallKey;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Shelf;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Spaces;

/**
 * The waiting calls that may have run before, in a history that this partition has lost. Their
 * outside effects then left under keys that are lost too.
 */
final class FetchedCalls {
  private final Parts parts;
  private final Shelf<CallKey, Long> waiting;
  private final Register<Long> count;

  FetchedCalls(Parts parts) {
    this.parts = parts;
    waiting = parts.staging().shelf(Spaces.PACKETS, 'f', CallKey::bytes, Codec.NUMBER);
    count = parts.staging().register(Spaces.PACKETS, 'F', Codec.NUMBER, 0L);
  }

  void add(Position parent, int index) {
    waiting.put(new CallKey(parent, index), 0L);
    count.set(count.get() + 1);
  }

  /** Returns whether an action was one of them. If so, so are its calls to this partition. */
  boolean ran(Action action) {
    if (count.get() == 0
        || !(action.origin() instanceof Origin.Called origin)
        || waiting.get(new CallKey(origin.parent(), origin.index())) == null) {
      return false;
    }
    waiting.put(new CallKey(origin.parent(), origin.index()), null);
    count.set(count.get() - 1);
    for (Call call : action.run().calls()) {
      if (parts.catalog().targetOf(call) == parts.id()) {
        add(action.position(), call.index());
      }
    }
    return true;
  }
}
