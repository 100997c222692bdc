package dev.unpick.core.coordinator;

import dev.unpick.model.Position;

/** A plan has caught up once it is drafted past the moment when every partition had its rulings. */
final class CatchUp {
  private long clock;
  private int briefed;
  private int drafted;

  void observe(Position frontier, int rulings, long furthestClock) {
    if (!frontier.equals(Position.START) && briefed != rulings) {
      briefed = rulings;
      clock = furthestClock;
    }
    drafted = frontier.clock() > clock ? briefed : drafted;
  }

  boolean covers(int rulings) {
    return drafted == rulings;
  }
}
