package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows and answers that some action read at an earlier point, with their pasts. The replay
 * keeps the past of little else, and only as far back as a later action will look. That costs one
 * more pass over the history, and saves keeping every version.
 */
final class Watched {
  /** The history is summed up in stretches of at most this many actions of one partition. */
  private static final int LONGEST_STRETCH = 1024;

  /** A run counts as one more action for each so many characters. */
  private static final int CHARS_PER_ACTION = 1024;

  private static final int STRIPES = 64;

  private final int windowActions;
  private final int stretch;
  private final BloomFilter wanted;

  /** By the clock at which a stretch ends, the earliest point that was read in it or later. */
  private final NavigableMap<Long, Position> earliestReads;

  private final List<Pasts> stripes;
  private volatile Position horizon = Position.START;

  private Watched(
      Scratch scratch,
      int windowActions,
      int stretch,
      BloomFilter wanted,
      NavigableMap<Long, Position> earliestReads) {

    this.windowActions = windowActions;
    this.wanted = wanted;
    this.earliestReads = earliestReads;
    this.stretch = stretch;
    stripes =
        Stream.generate(() -> new Pasts(scratch, scratch.pastBytes() / STRIPES))
            .limit(STRIPES)
            .toList();
  }

  /** Watches nothing until each partition has had its {@link #survey}. */
  Watched(Scratch scratch, int windowActions, Histories histories) {
    this(
        scratch,
        windowActions,
        // A window can take in the unfinished stretch of every partition.
        Math.clamp(windowActions / histories.partitions(), 1, LONGEST_STRETCH),
        new BloomFilter(histories.actionsEver() / 4, scratch.tableBytes()),
        new ConcurrentSkipListMap<>());
  }

  /** The same rows with no past yet, for one replay of the history that was surveyed. */
  Watched afresh(Scratch room) {
    var fromEach = new TreeMap<>(earliestReads);
    Position earliest = Position.END;
    for (long end : earliestReads.descendingKeySet()) {
      earliest = fromEach.merge(end, earliest, Position::min);
    }
    return new Watched(room, windowActions, stretch, wanted, fromEach);
  }

  /** Reads one partition's history, and shows it to a visitor too. */
  void survey(Feed feed, Consumer<Revised> visitor) {
    Position earliest = Position.END;
    long clock = 0;
    long count = 0;
    for (Revised entry = feed.next(); entry != null; entry = feed.next()) {
      visitor.accept(entry);
      clock = entry.action().position().clock();
      earliest = add(entry.action().run(), earliest);
      count += weight(entry.action().run());
      for (Revision revision : entry.revisions()) {
        earliest = add(revision.run(), earliest);
        count += weight(revision.run());
      }
      if (count >= stretch) {
        earliestReads.merge(clock, earliest, Position::min);
        earliest = Position.END;
        count = 0;
      }
    }
    earliestReads.merge(clock, earliest, Position::min);
  }

  private static long weight(Run run) {
    return 1 + (run.input().length() + run.outputChars() + run.loadedChars()) / CHARS_PER_ACTION;
  }

  private Position add(Run run, Position earliestSoFar) {
    Position earliest = earliestSoFar;
    for (Reads.Remote remote : run.reads().remotes()) {
      earliest = Position.min(earliest, remote.point());
      wanted.add(hash(remote.partition(), remote.row()));
      if (remote.row().table() == RowRef.ANSWERS) {
        wanted.add(Position.parse(remote.row().key()).hash());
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
    Pasts pasts = stripeOf(partition, row);
    return pasts == null ? null : pasts.at(new PartitionRow(partition, row), point);
  }

  void written(int partition, RowRef row, Position position, Cells cells) {
    Pasts pasts = stripeOf(partition, row);
    if (pasts != null) {
      pasts.add(new PartitionRow(partition, row), position, cells, horizon);
    }
  }

  void answered(int partition, Position action, Supplier<Cells> answer) {
    if (wanted.mayHave(action.hash())) {
      written(partition, RowRef.answerOf(action), action, answer.get());
    }
  }

  private @Nullable Pasts stripeOf(int partition, RowRef row) {
    long hash = hash(partition, row);
    return wanted.mayHave(hash) ? stripes.get(Math.floorMod(hash, STRIPES)) : null;
  }

  private static long hash(int partition, RowRef row) {
    return Hashes.of(Hashes.of(partition, row.table()), row.key());
  }
}
