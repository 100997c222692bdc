package dev.unpick.core.history;

import dev.unpick.model.Position;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.LinkedHashMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the actions with many rows that were last read, so that work which goes row by row does not
 * decode one again for each of its rows. It does not see later revisions.
 */
public final class WideActions implements Function<Position, @Nullable Revised> {
  private static final int BYTES_PER_ROW = 200;
  private static final int WIDE_ROWS = 32;
  private static final int MOST_BYTES = 16 << 20;

  private record Kept(Revised action, long bytes) {}

  private final Function<Position, @Nullable Revised> source;
  private final LinkedHashMap<Position, Kept> kept = new LinkedHashMap<>(0, 0.75f, true);
  private final long mostBytes;
  private long bytes;

  /** For one job, of which a node runs only a few at once. */
  public WideActions(Function<Position, @Nullable Revised> source) {
    this(source, MOST_BYTES);
  }

  /** For work that each of a node's leaders can have under way. */
  public WideActions(Function<Position, @Nullable Revised> source, long shareBytes) {
    this.source = source;
    mostBytes = Math.min(shareBytes, MOST_BYTES);
  }

  @Override
  public @Nullable Revised apply(Position position) {
    Kept found = kept.get(position);
    if (found != null) {
      return found.action;
    }
    Revised action = source.apply(position);
    if (action != null && sum(action, WideActions::rows) >= WIDE_ROWS) {
      long weight = sum(action, WideActions::weight);
      kept.put(position, new Kept(action, weight));
      bytes += weight;
      while (bytes > mostBytes && kept.size() > 2) {
        bytes -= kept.pollFirstEntry().getValue().bytes;
      }
    }
    return action;
  }

  public void clear() {
    kept.clear();
    bytes = 0;
  }

  private static long sum(Revised action, ToLongFunction<Run> measure) {
    long sum = measure.applyAsLong(action.action().run());
    for (Revision revision : action.revisions()) {
      sum += measure.applyAsLong(revision.run());
    }
    return sum;
  }

  private static long rows(Run run) {
    return (long) run.writes().size() + run.reads().rows().size() + run.reads().remotes().size();
  }

  private static long weight(Run run) {
    return BYTES_PER_ROW * rows(run) + run.input().length() + run.outputChars() + run.loadedChars();
  }
}
