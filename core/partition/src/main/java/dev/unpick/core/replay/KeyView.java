package dev.unpick.core.replay;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.CommittedHistory;
import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.PastValues;
import dev.unpick.core.history.Terms;
import dev.unpick.core.history.WideActions;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.RevisionRef;
import dev.unpick.model.store.StoredAction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One key as one job sees it: its draft, on top of history as it was before that draft. */
public final class KeyView implements PastValues.Basis {
  private static final int MAX_STRAY_POSTINGS = 8;

  final JobResources bench;
  final Setting setting;
  final KeyDraft draft;
  private boolean paused;

  /** The large actions last looked at. Each is the next writer of many cells. */
  private final WideActions wide = new WideActions(position -> stored(position, null).revised());

  public KeyView(JobResources bench, KeyDraft draft) {
    this.bench = bench;
    this.draft = draft;
    setting = bench.setting;
  }

  @Override
  public CommittedHistory history() {
    return bench.history;
  }

  @Override
  public @Nullable Revised published(Position position) {
    return wide.apply(position);
  }

  /** A large key's entries are published before its rows, and are left out until those are. */
  StoredAction stored(Position position, @Nullable Action recorded) {
    StoredAction stored = bench.history.stored(position, recorded);
    RevisionRef own = stored.refs().isEmpty() ? null : ref(position);
    return own == null ? stored : stored.before(own);
  }

  /** The action at a position with its draft on top, or null if there is none. */
  @Nullable Revised drafted(Position position) {
    StoredAction stored = stored(position, null);
    RevisionRef own = ref(position);
    return (own == null ? stored : stored.plus(own)).revised();
  }

  @Nullable RevisionRef ref(Position position) {
    return draft.ref(position, setting.epoch());
  }

  @Override
  public Position complete() {
    return Position.after(setting.through());
  }

  @Override
  public void step() {
    if (!bench.step()) {
      throw pause();
    }
  }

  /** Abandons a visit, which the next job starts again. */
  Suspended pause() {
    paused = true;
    return new Suspended();
  }

  /** Whether the last suspension was a pause. */
  boolean takePause() {
    boolean was = paused;
    paused = false;
    return was;
  }

  /** The drafted value of a cell just before a position. */
  Value value(RowRef row, int cell, Position position) {
    return value(row, cell, position, () -> publishedValue(row, cell, position));
  }

  /** The same, given a way to what history has there. */
  Value value(RowRef row, int cell, Position position, Supplier<Value> published) {
    Chain chain = draft.changed(row, cell);
    if (chain == null) {
      return published.get();
    }
    if (setting.schema().isCounter(row.table(), cell)) {
      return published.get().plus(chain.shiftBefore(position));
    }
    Step step = chain.before(position);
    return step != null && Step.differs(step) ? valueOf(step) : published.get();
  }

  Value publishedValue(RowRef row, int cell, Position position) {
    return draft.past.before(row, cell, position, this);
  }

  /** Whether the draft leaves a cell as history has it, just before a position. */
  boolean isUnchanged(RowRef row, int cell, Position position) {
    Chain chain = draft.changed(row, cell);
    if (chain == null) {
      return true;
    }
    return setting.schema().isCounter(row.table(), cell)
        ? chain.shiftBefore(position) == 0
        : !Step.differs(chain.before(position));
  }

  /** It cannot change while the key is drafted, since only the key's switch changes it. */
  @Override
  public CounterMarks.Mark counterMark(RowRef row) {
    DraftRow known = draft.row(row);
    if (known.counterMark == null) {
      known.counterMark = bench.history.counterMark(row);
    }
    return known.counterMark;
  }

  Value valueAt(long address) {
    return bench.history.blocks().value(setting.epoch(), address);
  }

  Value valueOf(Step step) {
    return step.valueIn(bench.history, setting.epoch());
  }

  /** Stores a value on its own, once, and returns its address. That may pause the visit. */
  long storeLarge(Value value) {
    long hash = (long) value.textBytes() << Integer.SIZE ^ value.hashCode();
    for (Long known; (known = draft.largeValues.get(hash)) != null; hash++) {
      if (valueAt(known).equals(value)) {
        return known;
      }
    }
    long address = bench.writer.add(out -> out.value(value));
    draft.largeValues.put(hash, address);
    if (bench.isSpent()) {
      throw pause();
    }
    return address;
  }

  /** A read point up to which some cells keep the drafted values that they have at another. */
  Position steadyUntil(RowRef row, long cells, Position point) {
    Position until = bench.history.ceiling(Terms.row(row), Terms.writes(cells), point);
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      Chain chain = draft.changed(row, Cells.first(rest));
      until = chain == null ? until : Position.earlier(until, chain.stepFrom(point));
    }
    return Position.max(point, until == null ? complete() : Position.min(until, complete()));
  }

  /**
   * The first position after another at which history sets a cell, up to a bound.
   *
   * @return null if finding it would take long
   */
  @Nullable Position nextSet(RowRef row, int cell, Position after, Position bound) {
    Position at = after;
    for (int strays = 0; strays < MAX_STRAY_POSTINGS; strays++) {
      at = bench.history.next(Terms.row(row), Terms.sets(Cells.bit(cell)), at);
      if (at == null || !at.isBefore(bound)) {
        return bound;
      }
      Revised action = published(at);
      Write write = action == null ? null : action.current().write(row);
      if (write != null && write.sets(cell)) {
        return at;
      }
    }
    return null;
  }
}
