package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.CounterShift;
import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.Terms;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a draft gives one cell, as steps away from published history. They lie in
 * pages, and of a draft that has been spilled only the last is sure to be in memory.
 */
final class Chain {
  private static final int PAGE_CHARS = 32 << 10;

  /** So many of these pages make one of a {@link CounterShift}, whose steps are much shorter. */
  private static final int SHIFT_PAGES = 4;

  private final KeyDraft draft;
  private final RowRef row;

  // Most cells have one step, so the pages come with a second.
  private Position onlyAt = Position.END;
  private @Nullable Step only;

  /** In position order. None is empty. */
  private List<Page> pages = List.of();

  /**
   * So many of the first pages know the shift before them. That is worked out when somebody asks.
   */
  private int summed;

  private long swing;

  /** What some steps make of a counter's shift: they add to it, or replace it. */
  private record Sum(long number, boolean resets) {
    static Sum of(StepList steps, int count) {
      long number = 0;
      for (int index = count - 1; index >= 0; index--) {
        number += steps.step(index).number();
        if (steps.step(index).kind() != Step.Kind.ADD) {
          return new Sum(number, true);
        }
      }
      return new Sum(number, false);
    }

    Sum then(Step step) {
      return step.kind() == Step.Kind.ADD
          ? new Sum(number + step.number(), resets)
          : new Sum(step.number(), true);
    }

    long after(long shift) {
      return resets ? number : shift + number;
    }
  }

  private static final class Page {
    Position first;

    /** Null while it is only in the store. */
    @Nullable StepList steps;

    /** Its number in the store, or 0 if it has changed since it was there. */
    long number;

    @Nullable Sum sum;
    long shiftBefore;

    /** At least those of its values. */
    long chars;

    Page(Position first) {
      this.first = first;
    }

    Page(StepList steps) {
      this(steps.position(0));
      this.steps = steps;
      chars = steps.chars();
    }
  }

  Chain(KeyDraft draft, RowRef row) {
    this.draft = draft;
    this.row = row;
  }

  /** The step that is in force just before a position. */
  @Nullable Step before(Position position) {
    int index = pagesBefore(position) - 1;
    if (index < 0) {
      return onlyAt.isBefore(position) ? only : null;
    }
    StepList steps = stepsOf(pages.get(index));
    return steps.step(steps.countBefore(position) - 1);
  }

  /** How many pages begin before a position. */
  private int pagesBefore(Position position) {
    int low = 0;
    int high = pages.size() - 1;
    // A replay mostly asks about the end, so the last is tried first.
    for (int middle = high; low <= high; middle = (low + high) >>> 1) {
      if (pages.get(middle).first.isBefore(position)) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** There must be one. */
  Step at(Position position) {
    return Objects.requireNonNull(before(position.successor()));
  }

  @Nullable Position stepFrom(Position position) {
    if (only != null) {
      return onlyAt.isBefore(position) ? null : onlyAt;
    }
    int next = pagesBefore(position);
    if (next > 0) {
      StepList steps = stepsOf(pages.get(next - 1));
      int index = steps.countBefore(position);
      if (index < steps.size()) {
        return steps.position(index);
      }
    }
    return next < pages.size() ? pages.get(next).first : null;
  }

  @Nullable Position stepAfter(Position position) {
    return stepFrom(position.successor());
  }

  /** By how much a counter differs from history just before a position. */
  long shiftBefore(Position position) {
    int index = pagesBefore(position) - 1;
    if (index < 0) {
      return only != null && onlyAt.isBefore(position) ? only.number() : 0;
    }
    for (; summed <= index; summed++) {
      Page previous = summed == 0 ? null : pages.get(summed - 1);
      pages.get(summed).shiftBefore =
          previous == null ? 0 : sumOf(previous).after(previous.shiftBefore);
    }
    Page page = pages.get(index);
    StepList steps = stepsOf(page);
    int count = steps.countBefore(position);
    return (count == steps.size() ? sumOf(page) : Sum.of(steps, count)).after(page.shiftBefore);
  }

  private Sum sumOf(Page page) {
    if (page.sum == null) {
      page.sum = Sum.of(stepsOf(page), stepsOf(page).size());
    }
    return page.sum;
  }

  /**
   * Tells a search how a counter's final draft differs from history. It keeps no page that it
   * reads.
   */
  MovedCounter tell(FixSearch search, LongFunction<byte[]> spilled, long clock) {
    long total = shiftBefore(Position.END);
    int told = tell(search, unpaged());
    for (Page page : pages) {
      if (told >= FixSearch.MOST_CHANGES) {
        boolean oneWay = swing == Terms.gap(total, 0);
        search.wrong(page.first, oneWay ? total : 1);
        search.wrong(page.first, oneWay ? total : -1);
        break;
      }
      told += tell(search, page.steps != null ? page.steps : decode(spilled.apply(page.number)));
    }
    StepList steps = lastSteps();
    Position last = steps.size() == 0 ? onlyAt : steps.position(steps.size() - 1);
    return search.result(total, Step.differs(before(Position.END)) ? Position.END : last, clock);
  }

  byte[] readPage(long number, StoreReader store) {
    return draft.readPage(number, store);
  }

  /** A counter's final draft, as live actions' notes must be corrected by it. It keeps no page. */
  CounterShift shift(int cell, HistoryView history, LongFunction<byte[]> spilled) {
    var shift = new CounterShift(cell, SHIFT_PAGES * draft.pageSteps);
    Sum sum = addTo(shift, unpaged(), new Sum(0, false), history);
    for (Page page : pages) {
      StepList steps = page.steps != null ? page.steps : decode(spilled.apply(page.number));
      sum = addTo(shift, steps, sum, history);
    }
    return shift;
  }

  private static Sum addTo(CounterShift shift, StepList steps, Sum before, HistoryView history) {
    Sum sum = before;
    for (int index = 0; index < steps.size(); index++) {
      Position at = steps.position(index);
      sum = sum.then(steps.step(index));
      shift.from(at.clock() + (at.isBefore(history.positionAt(at.clock())) ? 0 : 1), sum.number);
    }
    return sum;
  }

  /** Returns how many they are. */
  private static int tell(FixSearch search, StepList steps) {
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.step(index);
      if (step.kind() == Step.Kind.ADD) {
        search.added(steps.position(index), step.number());
      } else {
        search.set(steps.position(index), step.number());
      }
    }
    return steps.size();
  }

  private StepList unpaged() {
    var steps = new StepList(2);
    if (only != null) {
      steps.insert(0, onlyAt, only);
    }
    return steps;
  }

  private StepList lastSteps() {
    return pages.isEmpty() ? unpaged() : stepsOf(pages.getLast());
  }

  /** A bound on how far any draft so far has moved a counter, anywhere. */
  long swing() {
    return swing;
  }

  /** Sets or removes the step at a position. */
  void put(Position position, @Nullable Step step) {
    if (pages.isEmpty()) {
      if (only == null || onlyAt.equals(position)) {
        swing = CounterMarks.widen(swing, distance(only, step));
        only = step;
        onlyAt = position;
        return;
      }
      pages = new ArrayList<>(1);
      pages.add(new Page(unpaged()));
      only = null;
    }
    int next = pagesBefore(position);
    boolean begins = next < pages.size() && pages.get(next).first.equals(position);
    int index = begins ? next : Math.max(0, next - 1);
    summed = Math.min(summed, next);
    swing = CounterMarks.widen(swing, distance(put(index, position, step), step));
  }

  /** Changes the page with an index, and returns the step that was there. */
  private @Nullable Step put(int pageIndex, Position position, @Nullable Step step) {
    Page page = pages.get(pageIndex);
    StepList steps = stepsOf(page);
    int index = steps.countBefore(position);
    boolean appended = index == steps.size();
    Step old = steps.isAt(index, position) ? steps.step(index) : null;
    if (old != null) {
      steps.remove(index);
    }
    if (step != null) {
      steps.insert(index, position, step);
      page.chars += step.value().chars();
    }
    page.number = 0;
    page.sum = step != null && appended && page.sum != null ? page.sum.then(step) : null;
    if (steps.size() > draft.pageSteps || (steps.size() > 1 && page.chars > PAGE_CHARS)) {
      int moved = appended ? 1 : steps.size() / 2;
      pages.add(pageIndex + 1, new Page(steps.cut(steps.size() - moved)));
      page.sum = null;
      page.chars = steps.chars();
    }
    if (steps.size() > 0) {
      page.first = steps.position(0);
    } else {
      pages.remove(pageIndex);
      var _ = lastSteps();
    }
    return old;
  }

  private StepList stepsOf(Page page) {
    if (page.steps == null) {
      page.steps = decode(draft.loadPage(page.number));
      page.chars = page.steps.chars();
    }
    return page.steps;
  }

  void dropStoredPages() {
    for (Page page : pages.subList(0, Math.max(0, pages.size() - 1))) {
      page.steps = page.number == 0 ? page.steps : null;
    }
  }

  private StepList decode(byte[] page) {
    return StepList.read(new Decoder(page), row);
  }

  /** The function stores a page that has changed, and returns its number. */
  void write(Encoder out, ToLongFunction<byte[]> store) {
    int earlier = Math.max(0, pages.size() - 1);
    out.number(swing).number(earlier);
    for (int index = 0; index < earlier; index++) {
      Page page = pages.get(index);
      if (page.number == 0) {
        page.number = store.applyAsLong(stepsOf(page).write(new Encoder()).toBytes());
      }
      Sum sum = sumOf(page);
      out.position(page.first).number(page.number).signed(sum.number).flag(sum.resets);
    }
    lastSteps().write(out);
  }

  static Chain read(Decoder in, KeyDraft draft, RowRef row) {
    var chain = new Chain(draft, row);
    chain.swing = in.number();
    var pages = new ArrayList<Page>(0);
    for (int left = in.count(); left > 0; left--) {
      var page = new Page(in.position());
      pages.add(page);
      page.number = in.number();
      page.sum = new Sum(in.signed(), in.flag());
    }
    StepList last = StepList.read(in, row);
    if (!pages.isEmpty() || last.size() > 1) {
      pages.add(new Page(last));
      chain.pages = pages;
    } else if (last.size() == 1) {
      chain.onlyAt = last.position(0);
      chain.only = last.step(0);
    }
    return chain;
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
