package dev.unpick.core.replay;

import dev.unpick.core.exec.Suspended;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntFunction;

/** The rows of one key as they would be if its draft, which no job may have, switched now. */
public final class DraftedRows {
  private final KeyDraft draft;

  public DraftedRows(KeyDraft draft) {
    this.draft = draft;
  }

  public boolean differs(RowRef row, int cell) {
    Chain chain = draft.changed(row, cell);
    return chain != null && Step.differs(chain.before(Position.END));
  }

  /** Suspends if the value is too large to be in the draft itself. */
  public Value cell(RowRef row, int cell, Value live) {
    Chain chain = draft.changed(row, cell);
    Step step = chain == null ? null : chain.before(Position.END);
    if (chain == null || step == null) {
      return live;
    }
    return switch (step.kind()) {
      case SAME -> live;
      case VALUE -> step.value();
      case LARGE -> throw new Suspended();
      case ADD, RESET -> Value.ofCount(live.count() + chain.shiftBefore(Position.END));
    };
  }

  /**
   * The first keys in a range. The function gives a number of the first live ones. Suspends if the
   * draft is too large to search.
   */
  public List<String> keys(
      int table, String from, String to, int limit, IntFunction<List<String>> live) {
    if (draft.isSpilled()) {
      throw new Suspended();
    }
    List<RowRef> changed =
        draft
            .changedRows()
            .map(row -> row.ref)
            .filter(row -> row.table() == table && differs(row, 0))
            .filter(row -> row.key().compareTo(from) >= 0 && row.key().compareTo(to) < 0)
            .toList();
    var keys =
        new TreeSet<>(live.apply(Math.clamp((long) limit + changed.size(), 0, Integer.MAX_VALUE)));
    for (RowRef row : changed) {
      if (cell(row, 0, Value.Missing.ABSENT).equals(Value.Flag.TRUE)) {
        keys.add(row.key());
      } else {
        keys.remove(row.key());
      }
    }
    return keys.stream().limit(limit).toList();
  }
}
