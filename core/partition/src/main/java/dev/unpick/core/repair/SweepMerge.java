package dev.unpick.core.repair;

import dev.unpick.core.history.HistoryView;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.history.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks several sweeps together, in the order of their actions. If each ran to its end in turn, a
 * key would be drafted with some of its earlier actions still to be found.
 */
final class SweepMerge {
  private final HistoryView history;
  private final long through;
  private final List<@Nullable Sweep> rests;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  /** The next action of the sweep with an index. */
  private record Head(Position position, int index, Sweep sweep) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      return position.compareTo(other.position);
    }
  }

  /** It walks up to a clock value. */
  SweepMerge(List<Sweep> sweeps, HistoryView history, long through) {
    this.history = history;
    this.through = through;
    rests = new ArrayList<>(sweeps);
    for (int index = 0; index < sweeps.size(); index++) {
      open(index, sweeps.get(index));
    }
  }

  private void open(int index, @Nullable Sweep sweep) {
    Position first = sweep == null ? null : sweep.first(history, through);
    if (sweep == null || first == null) {
      rests.set(index, null);
    } else {
      rests.set(index, sweep.from(Position.before(first.clock())));
      heads.add(new Head(first, index, sweep));
    }
  }

  /** Tells of each action once, until the quota is spent. It is null if it did not run live. */
  void walk(Quota quota, BiConsumer<Position, @Nullable Action> visitor) {
    while (!heads.isEmpty() && !quota.isSpent()) {
      Position position = heads.element().position;
      Action action = history.live(position);
      quota.spend(action == null ? 0 : action.run().loadedChars() + action.run().outputChars());
      boolean concerns = false;
      while (!heads.isEmpty() && heads.element().position.equals(position)) {
        Head head = heads.remove();
        concerns = concerns || head.sweep.concerns(action);
        open(head.index, head.sweep.mask() == 0 ? null : head.sweep.from(position));
      }
      if (concerns) {
        visitor.accept(position, action);
      }
    }
  }

  /**
   * What is left of the sweep with an index, or null if it has nothing more up to the clock value.
   */
  @Nullable Sweep rest(int index) {
    return rests.get(index);
  }
}
