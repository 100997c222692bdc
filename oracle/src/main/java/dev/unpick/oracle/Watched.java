package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows and answers that some action read at an earlier point, with their pasts. The replay
 * keeps the past of these alone, and only as far back as a later action will look. That costs one
 * more pass over the history, and saves keeping every version.
 */
final class Watched {
  /** The history is summed up in stretches of at most this many actions of one partition. */
  private static final int LONGEST_STRETCH = 1024;

  private final int windowActions;
  private final int stretch;
  private final List<Map<RowRef, Past>> rows;
  private final Set<Position> answers = ConcurrentHashMap.newKeySet();

  /** By the clock at which a stretch ends, the earliest point that was read in it or later. */
  private final NavigableMap<Long, Position> earliestReads = new ConcurrentSkipListMap<>();

  private volatile Position horizon = Position.START;

  private Watched(int partitions, int windowActions) {
    this.windowActions = windowActions;
    stretch = Math.min(windowActions, LONGEST_STRETCH);
    rows = Stream.<Map<RowRef, Past>>generate(ConcurrentHashMap::new).limit(partitions).toList();
  }

  static Watched in(List<Store> stores, int windowActions, Executor readers) {
    var watched = new Watched(stores.size(), windowActions);
    Feed.onEach(
        stores,
        readers,
        (partition, store) -> watched.survey(new Feed(partition, store, Runnable::run)));
    Position earliest = Position.END;
    for (long end : watched.earliestReads.descendingKeySet()) {
      earliest = watched.earliestReads.merge(end, earliest, Position::min);
    }
    return watched;
  }

  /** The same rows with no past yet, for another replay of the same history. */
  Watched afresh() {
    var copy = new Watched(rows.size(), windowActions);
    for (int index = 0; index < rows.size(); index++) {
      for (RowRef row : rows.get(index).keySet()) {
        copy.rows.get(index).put(row, new Past());
      }
    }
    copy.answers.addAll(answers);
    copy.earliestReads.putAll(earliestReads);
    return copy;
  }

  private void survey(Feed feed) {
    Position earliest = Position.END;
    long clock = 0;
    long count = 0;
    for (Revised entry = feed.next(); entry != null; entry = feed.next()) {
      clock = entry.action().position().clock();
      earliest = add(entry.action().run(), earliest);
      for (Revision revision : entry.revisions()) {
        earliest = add(revision.run(), earliest);
      }
      if (++count % stretch == 0) {
        earliestReads.merge(clock, earliest, Position::min);
        earliest = Position.END;
      }
    }
    earliestReads.merge(clock, earliest, Position::min);
  }

  private Position add(Run run, Position earliestSoFar) {
    Position earliest = earliestSoFar;
    for (Reads.Remote remote : run.reads().remotes()) {
      earliest = Position.min(earliest, remote.point());
      Map<RowRef, Past> known = rows.get(remote.partition() - 1);
      // Asking first keeps the readers of a hot row from queueing on its lock.
      if (!known.containsKey(remote.row())
          && known.putIfAbsent(remote.row(), new Past()) == null
          && remote.row().table() == RowRef.ANSWERS) {
        answers.add(Position.parse(remote.row().key()));
      }
    }
    return earliest;
  }

  /** Rising clock values that cut the history into windows. */
  List<Long> windowEnds() {
    var ends = new ArrayList<Long>();
    int stretches = 0;
    for (long end : earliestReads.keySet()) {
      if (++stretches % Math.ceilDiv(windowActions, stretch) == 0
          || end == earliestReads.lastKey()) {
        ends.add(end);
      }
    }
    return ends;
  }

  /** Says that every action up to this clock value has been judged, and will not look again. */
  void passed(long clock) {
    Map.Entry<Long, Position> later = earliestReads.higherEntry(clock);
    horizon = Position.min(Position.after(clock), later == null ? Position.END : later.getValue());
  }

  /** A watched row after all the writes before a point, or null if it is not watched. */
  @Nullable Cells at(int partition, RowRef row, Position point) {
    if (point.isBefore(horizon)) {
      throw new IllegalStateException("The past of " + row + " at " + point + " is forgotten");
    }
    Past past = rows.get(partition - 1).get(row);
    return past == null ? null : past.at(point);
  }

  void written(int partition, RowRef row, Position position, Cells cells) {
    Past past = rows.get(partition - 1).get(row);
    if (past != null) {
      past.add(position, cells, horizon);
    }
  }

  void answered(int partition, Position action, Run run) {
    if (answers.contains(action)) {
      written(partition, RowRef.answerOf(action), action, run.answerCells());
    }
  }
}
