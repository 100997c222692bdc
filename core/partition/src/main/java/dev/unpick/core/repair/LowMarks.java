package dev.unpick.core.repair;

import dev.unpick.core.state.Clock;
import dev.unpick.model.Position;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The least positions at which an attempt's unfinished work lies. */
final class LowMarks {
  private final Clock clock;
  private final RepairQueue queue;
  private final Sweeps sweeps;
  private final List<WorkSource> sources;
  private final Scouting scouting;
  private final Amendments amendments;
  private final Arrivals arrivals;
  private final Messenger messenger;

  LowMarks(
      Clock clock,
      RepairQueue queue,
      Sweeps sweeps,
      List<WorkSource> sources,
      Scouting scouting,
      Amendments amendments,
      Arrivals arrivals,
      Messenger messenger) {
    this.clock = clock;
    this.queue = queue;
    this.sweeps = sweeps;
    this.sources = sources;
    this.scouting = scouting;
    this.amendments = amendments;
    this.arrivals = arrivals;
    this.messenger = messenger;
  }

  Position queuedFrom() {
    Position least = Position.min(queue.lowMark(), sweeps.lowMark());
    for (WorkSource source : sources) {
      least = Position.min(least, source.lowMark());
    }
    return least;
  }

  Position ofWork(boolean alone) {
    if (!alone) {
      return ofWorkWithout(Set.of());
    }
    return arrivals.isBusy() ? Position.START : Position.min(queuedFrom(), scouting.lowMark());
  }

  /** Whether all that is left waits for the absent partitions. */
  boolean restWithout(Set<Integer> absent) {
    return ofWorkWithout(absent).equals(Position.END);
  }

  private Position ofWorkWithout(Set<Integer> absent) {
    return Position.min(queuedFrom(), Position.min(amendments.lowMark(absent), scouting.lowMark()));
  }

  /** Leaves out what waits for the absent partitions. */
  Position inOutage(Set<Integer> absent, UnaryOperator<Set<Integer>> unconfirmed, long now) {
    Set<Integer> peers = new TreeSet<>(messenger.sent().keySet());
    peers.removeAll(absent);
    return Stream.of(ofWorkWithout(absent), messenger.leastTo(unconfirmed.apply(peers)))
        .reduce(Position.before(clock.advance(now) + 1), Position::min);
  }
}
