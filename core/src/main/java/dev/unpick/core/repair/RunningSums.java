package dev.unpick.core.repair;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * For each counter, the sum of its changed adds before some positions. Only a cache: when it has
 * grown, every other sum goes, so old stretches get sparse and none is lost whole.
 */
final class RunningSums {
  private static final int MAX_CELLS = 16_384;
  private static final Map.Entry<Position, Long> NOTHING_YET = Map.entry(Position.START, 0L);

  private final CellCache<TreeMap<Position, Long>> sums = new CellCache<>(MAX_CELLS, TreeMap::new);
  private final int thinAfter;
  private int added;

  /** It holds up to twice this many sums, and two more for each cell. */
  RunningSums(int thinAfter) {
    this.thinAfter = thinAfter;
  }

  /** The last known sum at or before a position. */
  Map.Entry<Position, Long> floor(Cell cell, Position position) {
    TreeMap<Position, Long> known = sums.find(cell);
    Map.Entry<Position, Long> found = known == null ? null : known.floorEntry(position);
    return found == null ? NOTHING_YET : found;
  }

  void put(Cell cell, Position position, long sum) {
    if (++added == thinAfter) {
      added = 0;
      sums.forEach(RunningSums::thin);
    }
    sums.findOrAdd(cell).put(position, sum);
  }

  private static void thin(NavigableMap<Position, Long> known) {
    boolean keep = true;
    for (var positions = known.descendingKeySet().iterator(); positions.hasNext(); keep = !keep) {
      positions.next();
      if (!keep) {
        positions.remove();
      }
    }
  }

  void forgetAfter(RowRef row, long cells, Position position) {
    sums.forEach(row, cells, known -> known.tailMap(position, false).clear());
  }
}
