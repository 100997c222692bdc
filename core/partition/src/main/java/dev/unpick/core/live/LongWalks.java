package dev.unpick.core.live;

import dev.unpick.core.Settings;
import dev.unpick.core.history.History;
import dev.unpick.core.history.PastValues;
import dev.unpick.core.history.Schema;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the past values that receipts are checked against. Among the adds of a busy counter that a
 * repair has touched, that is a long walk. It is made a slice at a time and remembered, and the
 * reader gets its answer when it asks again.
 */
final class LongWalks {
  private static final int STEPS_PER_SLICE_STEP = 8;
  private static final int MOST_KEPT = 256;

  private final History history;
  private final Schema schema;
  private final Settings settings;
  private final Repairs repairs;
  private final Map<Question, Walk> walks = new LinkedHashMap<>();
  private final ArrayDeque<Walk> unfinished = new ArrayDeque<>();

  /** The mark changes when a repair changes any of the row's counters, and so all its answers. */
  private record Question(RowRef row, int cell, Position point, long mark) {}

  private final class Walk {
    final Question question;
    final PastValues past;
    int steps;
    @Nullable Value found;

    Walk(Question question) {
      this.question = question;
      past = new PastValues(question.row, question.cell);
    }

    boolean goOn() {
      steps += STEPS_PER_SLICE_STEP * settings.sliceSteps();
      found = past.within(steps, question.point, repairs.pastOf(question.row));
      return found != null;
    }
  }

  LongWalks(History history, Schema schema, Settings settings, Repairs repairs) {
    this.history = history;
    this.schema = schema;
    this.settings = settings;
    this.repairs = repairs;
  }

  /** Null until all of them have been found. */
  @Nullable Cells at(RowRef row, long cells, Position point) {
    long counters = cells & schema.counters(row.table());
    PastValues.Basis past = repairs.pastOf(row);
    Cells values =
        Cells.gather(cells & ~counters, cell -> new PastValues(row, cell).before(point, past));
    boolean complete = true;
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      Value value = counter(new Question(row, Cells.first(rest), point, markOf(row)));
      complete &= value != null;
      values = value == null ? values : values.with(Cells.first(rest), value);
    }
    return complete ? values : null;
  }

  private long markOf(RowRef row) {
    return history.counterMark(row).clock();
  }

  private @Nullable Value counter(Question question) {
    Walk walk = walks.get(question);
    if (walk == null) {
      walk = new Walk(question);
      if (!walk.goOn() && makeRoom()) {
        walks.put(question, walk);
        unfinished.add(walk);
      }
    }
    return walk.found;
  }

  private boolean makeRoom() {
    if (walks.size() == MOST_KEPT) {
      walks.values().stream()
          .filter(walk -> walk.found != null)
          .findFirst()
          .ifPresent(walk -> walks.remove(walk.question));
    }
    return walks.size() < MOST_KEPT;
  }

  /** One slice. Returns whether there is more to do. */
  boolean work() {
    Walk walk = unfinished.peek();
    if (walk != null && walk.question.mark != markOf(walk.question.row)) {
      walks.remove(unfinished.remove().question);
    } else if (walk != null && walk.goOn()) {
      unfinished.remove();
    }
    return !unfinished.isEmpty();
  }
}
