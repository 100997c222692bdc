package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Position;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The versions that a draft gives one cell, as steps away from published history. */
final class Chain {
  // Most cells have one step, and a large key has millions of cells, so the map comes with a
  // second.
  private Position onlyAt = Position.END;
  private @Nullable Step only;
  private @Nullable TreeMap<Position, Link> steps;

  /** The running sums up to here are right. They are worked out only when somebody asks. */
  private Position summedThrough = Position.START;

  private long swing;

  private static final class Link {
    final Step step;
    long shift;

    Link(Step step) {
      this.step = step;
    }
  }

  /** The step that is in force just before a position. */
  @Nullable Step before(Position position) {
    if (steps == null) {
      return onlyAt.isBefore(position) ? only : null;
    }
    var entry = steps.lowerEntry(position);
    return entry == null ? null : entry.getValue().step;
  }

  @Nullable Position stepFrom(Position position) {
    if (steps == null) {
      return only == null || onlyAt.isBefore(position) ? null : onlyAt;
    }
    return steps.ceilingKey(position);
  }

  @Nullable Position stepAfter(Position position) {
    if (steps == null) {
      return only != null && position.isBefore(onlyAt) ? onlyAt : null;
    }
    return steps.higherKey(position);
  }

  /** By how much a counter differs from history just before a position. */
  long shiftBefore(Position position) {
    if (steps == null) {
      return only != null && onlyAt.isBefore(position) ? only.number() : 0;
    }
    var last = steps.lowerEntry(position);
    if (last == null) {
      return 0;
    }
    if (summedThrough.isBefore(last.getKey())) {
      var from = steps.floorEntry(summedThrough);
      long shift = from == null ? 0 : from.getValue().shift;
      for (Link link : steps.subMap(summedThrough, false, last.getKey(), true).values()) {
        shift = link.step.number() + (link.step.kind() == Step.Kind.ADD ? shift : 0);
        link.shift = shift;
      }
      summedThrough = last.getKey();
    }
    return last.getValue().shift;
  }

  /** A bound on how far any draft so far has moved a counter, anywhere. */
  long swing() {
    return swing;
  }

  /** Sets or removes the step at a position. */
  void put(Position position, @Nullable Step step) {
    if (steps == null) {
      if (only == null || onlyAt.equals(position)) {
        swing = CounterMarks.widen(swing, distance(only, step));
        only = step;
        onlyAt = position;
        return;
      }
      steps = new TreeMap<>();
      steps.put(onlyAt, new Link(only));
      only = null;
    }
    Link old = step == null ? steps.remove(position) : steps.put(position, new Link(step));
    swing = CounterMarks.widen(swing, distance(old == null ? null : old.step, step));
    if (!summedThrough.isBefore(position)) {
      summedThrough = Objects.requireNonNullElse(steps.lowerKey(position), Position.START);
    }
  }

  private static long distance(@Nullable Step one, @Nullable Step other) {
    if (is(one, Step.Kind.RESET) || is(other, Step.Kind.RESET)) {
      return Long.MAX_VALUE;
    }
    return Terms.gap(added(one), added(other));
  }

  private static long added(@Nullable Step step) {
    return step != null && step.kind() == Step.Kind.ADD ? step.number() : 0;
  }

  private static boolean is(@Nullable Step step, Step.Kind kind) {
    return step != null && step.kind() == kind;
  }
}
