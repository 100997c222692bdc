package dev.unpick.core.live;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out early which rows a waiting action will look up next. A row that an action may rely on
 * leaves its source only with a commit, so a chain of look-ups would wait for one at each link. A
 * preview comes at once. The handler is run on previews, only to fetch the rows that it comes to,
 * and so a chain's real answers all ride on one or two commits. Nothing else comes of such a run.
 */
public final class LookAhead {
  private static final int MAX_TRAILS = 128;

  /** Of the previews that one trail holds. */
  private static final int MAX_CHARS = 32 << 10;

  private static final int MAX_PEEKS_AT_ONCE = 16;

  private final Parts parts;

  /** Handlers that have needed a second round. The others would gain nothing. */
  private final Set<String> chaining = new HashSet<>();

  private final Map<Long, Trail> trails = new LinkedHashMap<>();
  private long lastId;

  /** One waiting action's way through previews. It ends when the action runs again. */
  private final class Trail {
    final long id = ++lastId;
    final Lookups.Reader reader;
    final int attempt;
    final Consumer<LiveSource> handler;
    final Map<Lookups.Address, Cells> previews = new HashMap<>();
    final Set<Lookups.Address> awaited = new HashSet<>();
    long chars;

    Trail(Lookups.Reader reader, Consumer<LiveSource> handler) {
      this.reader = reader;
      attempt = reader.attempt();
      this.handler = handler;
    }

    boolean isOvertaken() {
      return !reader.isWaiting() || reader.attempt() != attempt;
    }

    /** Asks for the rows that a run lacked. */
    void peek(LiveSource stopped) {
      for (Lookups.Address row : stopped.lacking()) {
        if (awaited.size() < MAX_PEEKS_AT_ONCE && !previews.containsKey(row) && awaited.add(row)) {
          parts.post().hint(row.partition(), new Frame.Peek(id, row.row()));
        }
      }
      if (!awaited.isEmpty()) {
        trails.put(id, this);
      }
    }

    void advance() {
      var source = new PreviewSource(this);
      try {
        handler.accept(source);
      } catch (Suspended _) {
        peek(source);
      }
    }
  }

  /** Has previews in the place of the answers that have yet to come. */
  private final class PreviewSource extends LiveSource {
    private final Trail trail;

    PreviewSource(Trail trail) {
      super(parts, trail.reader);
      this.trail = trail;
    }

    @Override
    public Position readPoint(int partition, RowRef row) {
      return trail.previews.containsKey(Lookups.Address.current(partition, row))
          ? Position.START
          : super.readPoint(partition, row);
    }

    @Override
    public Value remote(int partition, RowRef row, Position point, int cell) {
      Cells preview = trail.previews.get(Lookups.Address.current(partition, row));
      return preview == null ? super.remote(partition, row, point, cell) : preview.get(cell);
    }
  }

  public LookAhead(Parts parts) {
    this.parts = parts;
    lastId = Lookups.firstId(parts);
  }

  /** A run has stopped for rows. The consumer runs its handler again, on another source. */
  void follow(
      String handler, LiveSource stopped, Lookups.Reader reader, Consumer<LiveSource> again) {
    if (stopped.hasLookedUp() && !stopped.lacking().isEmpty()) {
      chaining.add(handler);
    }
    if (trails.size() < MAX_TRAILS && chaining.contains(handler)) {
      new Trail(reader, again).peek(stopped);
    }
  }

  public void receive(int from, Frame.Preview preview) {
    Trail trail = trails.get(preview.id());
    var row = Lookups.Address.current(from, preview.row());
    if (trail == null || !trail.awaited.remove(row)) {
      return;
    }
    trail.previews.put(row, preview.values());
    trail.chars += preview.values().chars();
    if (trail.awaited.isEmpty()) {
      trails.remove(trail.id);
      if (!trail.isOvertaken() && trail.chars < MAX_CHARS) {
        trail.advance();
      }
    }
  }

  public boolean awaitsPreview() {
    return !trails.isEmpty();
  }

  /** Drops the trails whose previews were lost or refused. */
  public void tick() {
    trails.values().removeIf(Trail::isOvertaken);
  }
}
