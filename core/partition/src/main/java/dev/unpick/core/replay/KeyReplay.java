package dev.unpick.core.replay;

import dev.unpick.core.exec.Suspended;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Visits one key's queue in position order: judges each action, and drafts what changes. */
public final class KeyReplay {
  /** An answer has no longer value that was not asked for. */
  private static final int UNASKED_CHARS = 256;

  private final KeyView view;
  private final JobResources bench;
  private final Setting setting;
  private final KeyDraft draft;
  private final NavigableMap<Position, Visit> queue;
  private final ChangePropagation spread;
  private final Encoder changes;

  /** Afterwards the queue holds what is left, and the later stops that it has found. */
  public KeyReplay(JobResources bench, KeyDraft draft, NavigableMap<Position, Visit> queue) {
    this.bench = bench;
    this.draft = draft;
    this.queue = queue;
    setting = bench.setting;
    changes = bench.changes.clear();
    view = new KeyView(bench, draft);
    spread = new ChangePropagation(view, queue);
  }

  /** Makes up to a number of visits before a position, and returns how many. */
  public int run(Position end, int limit) {
    int visits = 0;
    while (visits < limit && !queue.isEmpty() && queue.firstKey().isBefore(end)) {
      if (bench.isSpent() || !visit(queue.firstKey())) {
        break;
      }
      visits++;
    }
    spread.flush();
    bench.visits.counters().recount(draft);
    return visits;
  }

  public List<Cursor.RanOut> ranOut() {
    return spread.ranOut;
  }

  /** What it has changed, or null if nothing. */
  public @Nullable Segment segment(Position stagedThrough) {
    return changes.size() == 0
        ? null
        : Segment.of(
            draft.key,
            draft.status(stagedThrough, setting.stageEntries()),
            spread.marks(),
            changes,
            bench.scratch);
  }

  /** False if it was paused. The visit then stays queued. */
  private boolean visit(Position position) {
    Visit visit = Objects.requireNonNull(queue.get(position));
    try {
      // One at a time, or the walks for two read points of a cell would undo each other.
      while (!visit.asks().isEmpty()) {
        bench.findings.add(answer(visit.asks().getFirst()));
        visit = visit.answered();
        queue.put(position, visit);
      }
      if (visit.judged()) {
        judge(position, visit);
      }
    } catch (Suspended e) {
      view.takePause();
      return false;
    }
    queue.remove(position);
    return true;
  }

  private Finding answer(Visit.Asked asked) {
    Message.Ask ask = asked.ask();
    RowRef row = ask.row();
    long cells = ask.answered(setting.schema());
    Cells values = Cells.gather(cells, cell -> view.value(row, cell, ask.point()));
    for (long unasked = cells & ~ask.cells(); unasked != 0; unasked &= unasked - 1) {
      int cell = Cells.first(unasked);
      cells &= values.get(cell).chars() > UNASKED_CHARS ? ~Cells.bit(cell) : Cells.ALL;
    }
    values = values.only(cells);
    bench.spend(values.chars());
    Position until = view.steadyUntil(row, cells, ask.point());
    return new Finding.Send(
        asked.from(), new Message.Answer(ask.position(), row, cells, ask.point(), until, values));
  }

  private void judge(Position position, Visit visit) {
    VisitedAction visited = VisitedAction.find(view, position, visit);
    if (visited == null) {
      visit.cursors().forEach(cursor -> spread.follow(cursor, position));
    } else {
      new Redraft(view, spread, visited, visit).file(changes);
    }
  }
}
