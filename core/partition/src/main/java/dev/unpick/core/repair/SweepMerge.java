package dev.unpick.core.repair;

import dev.unpick.core.history.HistoryView;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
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

  /** Is told of an action, unless it did not run live, and whether that has its run. */
  interface Visitor {
    void visit(Position position, @Nullable Action action, boolean whole);
  }

  /**
   * Tells of each action once, until the quota is spent.
   *
   * @param wantedBytes the visitor has no use for the run of a longer record
   */
  void walk(Quota quota, int wantedBytes, Visitor visitor) {
    var arrived = new ArrayList<Head>();
    while (!heads.isEmpty() && !quota.isSpent()) {
      Position position = heads.element().position;
      boolean likely = false;
      while (!heads.isEmpty() && heads.element().position.equals(position)) {
        arrived.add(heads.remove());
        likely |= arrived.getLast().sweep.likelyConcerns(position);
      }
      Action action = likely ? history.outline(position, wantedBytes) : history.live(position);
      boolean whole = action != null && !(likely && action.run().equals(Run.CANCELLED));
      quota.spend(action == null ? 0 : action.run().loadedChars() + action.run().outputChars());
      boolean concerns = !whole;
      for (Head head : arrived) {
        concerns = concerns || head.sweep.concerns(action);
        open(head.index, head.sweep.mask() == 0 ? null : head.sweep.from(position));
      }
      arrived.clear();
      if (concerns) {
        visitor.visit(position, action, whole);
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
