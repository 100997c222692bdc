package dev.unpick.model.history;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;

/** One step on the path from a changed action back to a ruling. */
public sealed interface Trigger {
  /** A ruling names the action. */
  record Ruled() implements Trigger {}

  /** Its parent changed, withdrew or newly made the call. */
  record Amended() implements Trigger {}

  /** A cell that it saw has another value before a point: its own position, or a read point. */
  record Read(int partition, RowRef row, int cell, Position point) implements Trigger {}
}
