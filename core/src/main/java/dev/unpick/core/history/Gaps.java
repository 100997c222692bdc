package dev.unpick.core.history;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Long stretches of a row's postings in which history has no write to it: drafts that are not
 * published, and actions that were undone. Without this cache, each search for a row's next write
 * would walk them again.
 */
final class Gaps {
  private static final int MAX_ROWS = 4096;

  private final LinkedHashMap<RowRef, Map<Long, Gap>> byRow = new LinkedHashMap<>(16, 0.75f, true);

  /** No posting after the one position, up to and including the other, has a published write. */
  private record Gap(Position after, Position through) {
    boolean holds(Position position) {
      return !position.isBefore(after) && !through.isBefore(position);
    }
  }

  /** Where a search under a mask may go on from, instead of a position. */
  Position skip(RowRef row, long mask, Position position) {
    Map<Long, Gap> gaps = byRow.isEmpty() ? null : byRow.get(row);
    Gap gap = gaps == null ? null : gaps.get(mask);
    return gap != null && gap.holds(position) ? gap.through : position;
  }

  void note(RowRef row, long mask, Position after, Position through) {
    byRow.computeIfAbsent(row, _ -> new HashMap<>()).put(mask, new Gap(after, through));
    if (byRow.size() > MAX_ROWS) {
      byRow.pollFirstEntry();
    }
  }

  /**
   * History now has a write to a row at a position. Publishing goes forward, so the rest is kept.
   */
  void written(RowRef row, Position position) {
    Map<Long, Gap> gaps = byRow.isEmpty() ? null : byRow.get(row);
    if (gaps != null) {
      gaps.replaceAll((_, gap) -> gap.holds(position) ? new Gap(position, gap.through) : gap);
    }
  }
}
