package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import java.util.ArrayList;
import java.util.List;

/** The versions of one row that somebody may still ask for. Any thread may use it. */
final class Past {
  private record Version(Position written, Cells cells) {}

  private final List<Version> versions = new ArrayList<>(2);

  /** The row after all the writes before a point. */
  synchronized Cells at(Position point) {
    int count = countBefore(point);
    return count == 0 ? Cells.EMPTY : versions.get(count - 1).cells;
  }

  /** Adds the newest version, and drops those that were replaced before the horizon. */
  synchronized void add(Position written, Cells cells, Position horizon) {
    // Waiting until half can go keeps the cost of shifting the rest constant for each write.
    if (versions.size() > 1 && versions.get(versions.size() / 2).written.isBefore(horizon)) {
      versions.subList(0, countBefore(horizon) - 1).clear();
    }
    versions.add(new Version(written, cells));
  }

  private int countBefore(Position point) {
    int low = 0;
    int high = versions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle).written.isBefore(point)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
