package dev.unpick.core.scout;

import dev.unpick.model.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A scout's predictions on their way out, and how far it may get ahead of their confirmation. */
final class Dispatches {
  private static final int FIRST_LEAD = 128;
  private static final int MAX_LEAD = 4096;
  private static final int STEPS_PER_DISPATCH = 128;
  private static final long HEARTBEAT_MICROS = 20_000;

  private final Position scout;
  private final Scout.Radio radio;

  /** Has an entry for every partition that waits for this scout. */
  private final Map<Integer, List<Signal.Prediction>> unsent = new TreeMap<>();

  private final ArrayDeque<Mark> unconfirmed = new ArrayDeque<>();
  private Position through = Position.START;
  private Mark chainEnd = new Mark(Position.START, 0);
  private long steps;
  private long sentSteps;
  private long confirmedSteps;
  private long sentAt;

  private record Mark(Position through, long steps) {}

  Dispatches(Position scout, Scout.Radio radio, long now) {
    this.scout = scout;
    this.radio = radio;
    sentAt = now;
  }

  List<Signal.Prediction> involve(int partition) {
    return unsent.computeIfAbsent(partition, _ -> new ArrayList<>());
  }

  void predict(int partition, Signal.Prediction prediction) {
    involve(partition).add(prediction);
  }

  void passed(Position position) {
    through = position;
    steps++;
  }

  Position through() {
    return through;
  }

  /** The last step has made the chain longer. */
  void deepened() {
    chainEnd = new Mark(through, steps);
  }

  void safeUpTo(Position safe) {
    while (!unconfirmed.isEmpty() && !safe.isBefore(unconfirmed.getFirst().through)) {
      confirmedSteps = unconfirmed.removeFirst().steps;
    }
  }

  /** The lead grows with what has proved right, so a wrong turn wastes no more than was gained. */
  boolean mayGoOn() {
    return steps - confirmedSteps < Math.min(MAX_LEAD, FIRST_LEAD + 2 * confirmedSteps);
  }

  void sendIfDue(long now) {
    if (steps - sentSteps >= (mayGoOn() ? STEPS_PER_DISPATCH : 1)
        || Math.abs(now - sentAt) >= HEARTBEAT_MICROS) {
      send(Signal.State.GOING);
      sentAt = now;
    }
  }

  void send(Signal.State state) {
    // What lies past the end of the chain is left to each partition's own pace.
    unsent.forEach(
        (partition, list) ->
            radio.send(partition, new Signal.Predicted(scout, chainEnd.through, state, list)));
    unsent.replaceAll((_, _) -> new ArrayList<>());
    if (steps > sentSteps) {
      unconfirmed.add(chainEnd);
      sentSteps = steps;
    }
  }
}
