package dev.unpick.core.repair;

import dev.unpick.model.Position;
import java.util.Objects;

/**
 * The keys that wait for the frontier, by the position that it must pass. Nearly all are due at the
 * repair's order. Those lie by their last actions, so that one is found at once, and so that
 * publishing goes through history and the index of revisions in one pass.
 */
final class DueKeys {
  private final PositionQueue<OpenKey> others = new PositionQueue<>();
  private final PositionQueue<OpenKey> crowd = new PositionQueue<>();
  private Position crowdDueAt = Position.START;

  /** The key must have a draft. */
  void add(OpenKey key, Position due, Position order) {
    key.dueAt = due;
    if (due.equals(order) && (crowd.size() == 0 || crowdDueAt.equals(order))) {
      crowdDueAt = order;
      key.dueRank = Objects.requireNonNull(key.status).last();
      crowd.add(key.dueRank, key);
    } else {
      others.add(due, key);
    }
  }

  /** Does nothing unless it is there. */
  void remove(OpenKey key) {
    if (key.dueRank != null) {
      crowd.remove(key.dueRank, key);
    } else if (key.dueAt != null) {
      others.remove(key.dueAt, key);
    }
    key.dueAt = null;
    key.dueRank = null;
  }

  boolean hasAnyBefore(Position position) {
    return others.hasAnyBefore(position) || (crowd.size() > 0 && crowdDueAt.isBefore(position));
  }

  OpenKey removeFirst() {
    OpenKey first = (crowd.size() == 0 || others.hasAnyBefore(crowdDueAt) ? others : crowd).first();
    remove(first);
    return first;
  }
}
