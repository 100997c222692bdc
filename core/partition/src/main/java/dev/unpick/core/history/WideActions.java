package dev.unpick.core.history;

import dev.unpick.model.Position;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import java.util.LinkedHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the large actions that were last read, so that work which goes row by row does not decode
 * one again for each of its rows. It does not see later revisions.
 */
public final class WideActions implements Function<Position, @Nullable Revised> {
  private static final int BYTES_PER_WRITE = 200;
  private static final int WIDE_BYTES = 8 << 10;
  private static final int MOST_BYTES = 16 << 20;

  private record Kept(Revised action, long bytes) {}

  private final Function<Position, @Nullable Revised> source;
  private final LinkedHashMap<Position, Kept> kept = new LinkedHashMap<>(0, 0.75f, true);
  private long bytes;

  public WideActions(Function<Position, @Nullable Revised> source) {
    this.source = source;
  }

  @Override
  public @Nullable Revised apply(Position position) {
    Kept found = kept.get(position);
    if (found != null) {
      return found.action;
    }
    Revised action = source.apply(position);
    long weight = action == null ? 0 : weight(action);
    if (action != null && weight >= WIDE_BYTES) {
      kept.put(position, new Kept(action, weight));
      bytes += weight;
      while (bytes > MOST_BYTES && kept.size() > 2) {
        bytes -= kept.pollFirstEntry().getValue().bytes;
      }
    }
    return action;
  }

  public void clear() {
    kept.clear();
    bytes = 0;
  }

  private static long weight(Revised action) {
    Run first = action.action().run();
    return (long) BYTES_PER_WRITE * (first.writes().size() + action.current().writes().size())
        + first.outputChars()
        + first.loadedChars();
  }
}
