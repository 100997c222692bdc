package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.Terms;
import dev.unpick.core.question.FixSearch;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.StoreReader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The versions that a draft gives one cell, as steps away from published history. They lie in
 * pages, and of a draft that has been spilled only the last is sure to be in memory.
 */
final class Chain {
  private static final int PAGE_CHARS = 32 << 10;

  private final KeyDraft draft;

  // Most cells have one step, so the pages come with a second.
  private Position onlyAt = Position.END;
  private @Nullable Step only;

  /** By their first steps. None is empty. */
  private @Nullable NavigableMap<Position, Page> pages;

  /** The pages up to here know the shift before them. That is worked out when somebody asks. */
  private Position summedThrough = Position.START;

  private long swing;

  /** What some steps make of a counter's shift: they add to it, or replace it. */
  private record Sum(long number, boolean resets) {
    static final Sum NONE = new Sum(0, false);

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
    /** Null while it is only in the store. */
    @Nullable NavigableMap<Position, Step> steps;

    /** Its number in the store, or 0 if it has changed since it was there. */
    long number;

    @Nullable Sum sum;
    long shiftBefore;

    /** At least those of its values. */
    long chars;

    Page(@Nullable NavigableMap<Position, Step> steps) {
      this.steps = steps;
      chars = steps == null ? 0 : charsOf(steps);
    }
  }

  Chain(KeyDraft draft) {
    this.draft = draft;
  }

  /** The step that is in force just before a position. */
  @Nullable Step before(Position position) {
    if (pages == null) {
      return onlyAt.isBefore(position) ? only : null;
    }
    var page = pages.lowerEntry(position);
    return page == null ? null : stepsOf(page.getValue()).lowerEntry(position).getValue();
  }

  /** There must be one. */
  Step at(Position position) {
    return Objects.requireNonNull(before(position.successor()));
  }

  @Nullable Position stepFrom(Position position) {
    if (pages == null) {
      return only == null || onlyAt.isBefore(position) ? null : onlyAt;
    }
    var page = pages.floorEntry(position);
    Position found = page == null ? null : stepsOf(page.getValue()).ceilingKey(position);
    return found != null ? found : pages.higherKey(position);
  }

  @Nullable Position stepAfter(Position position) {
    return stepFrom(position.successor());
  }

  /** By how much a counter differs from history just before a position. */
  long shiftBefore(Position position) {
    if (pages == null) {
      return only != null && onlyAt.isBefore(position) ? only.number() : 0;
    }
    var last = pages.lowerEntry(position);
    if (last == null) {
      return 0;
    }
    if (summedThrough.isBefore(last.getKey())) {
      var from = pages.floorEntry(summedThrough);
      Page previous = from == null ? null : from.getValue();
      for (Page page : pages.subMap(summedThrough, false, last.getKey(), true).values()) {
        page.shiftBefore = previous == null ? 0 : sumOf(previous).after(previous.shiftBefore);
        previous = page;
      }
      summedThrough = last.getKey();
    }
    Page page = last.getValue();
    NavigableMap<Position, Step> steps = stepsOf(page);
    Sum sum = steps.lastKey().isBefore(position) ? sumOf(page) : sumOf(steps.headMap(position));
    return sum.after(page.shiftBefore);
  }

  private Sum sumOf(Page page) {
    if (page.sum == null) {
      page.sum = sumOf(stepsOf(page));
    }
    return page.sum;
  }

  private static Sum sumOf(Map<Position, Step> steps) {
    Sum sum = Sum.NONE;
    for (Step step : steps.values()) {
      sum = sum.then(step);
    }
    return sum;
  }

  private static long charsOf(Map<Position, Step> steps) {
    return steps.values().stream().mapToLong(step -> step.value().chars()).sum();
  }

  /**
   * Tells a search how a counter's final draft differs from history. It keeps no page that it
   * reads.
   */
  MovedCounter tell(FixSearch search, StoreReader store, long clock) {
    var steps = new TreeMap<Position, Step>(only == null ? Map.of() : Map.of(onlyAt, only));
    long total = shiftBefore(Position.END);
    for (var page : pages == null ? Set.<Map.Entry<Position, Page>>of() : pages.entrySet()) {
      if (steps.size() >= FixSearch.MOST_CHANGES) {
        boolean oneWay = swing == Terms.gap(total, 0);
        search.wrong(page.getKey(), oneWay ? total : 1);
        search.wrong(page.getKey(), oneWay ? total : -1);
        break;
      }
      var loaded = page.getValue().steps;
      steps.putAll(
          loaded != null
              ? loaded
              : readSteps(new Decoder(draft.readPage(page.getValue().number, store))));
    }
    steps.forEach(
        (position, step) -> {
          if (step.kind() == Step.Kind.ADD) {
            search.added(position, step.number());
          } else {
            search.set(position, step.number());
          }
        });
    Position last =
        pages == null || pages.isEmpty() ? onlyAt : stepsOf(pages.lastEntry().getValue()).lastKey();
    return search.result(total, Step.differs(before(Position.END)) ? Position.END : last, clock);
  }

  /** A bound on how far any draft so far has moved a counter, anywhere. */
  long swing() {
    return swing;
  }

  /** Sets or removes the step at a position. */
  void put(Position position, @Nullable Step step) {
    if (pages == null) {
      if (only == null || onlyAt.equals(position)) {
        swing = CounterMarks.widen(swing, distance(only, step));
        only = step;
        onlyAt = position;
        return;
      }
      pages = new TreeMap<>(Map.of(onlyAt, new Page(new TreeMap<>(Map.of(onlyAt, only)))));
      only = null;
    }
    if (!summedThrough.isBefore(position)) {
      summedThrough = Objects.requireNonNullElse(pages.lowerKey(position), Position.START);
    }
    swing = CounterMarks.widen(swing, distance(put(pages, position, step), step));
  }

  /** Returns the step that was there. */
  private @Nullable Step put(
      NavigableMap<Position, Page> all, Position position, @Nullable Step step) {
    var found = all.floorEntry(position);
    found = found != null ? found : all.firstEntry();
    Page page =
        found == null
            ? new Page(new TreeMap<>())
            : Objects.requireNonNull(all.remove(found.getKey()));
    NavigableMap<Position, Step> steps = stepsOf(page);
    Step old = step == null ? steps.remove(position) : steps.put(position, step);
    boolean appended = step != null && old == null && steps.lastKey().equals(position);
    page.number = 0;
    page.sum = step != null && appended && page.sum != null ? page.sum.then(step) : null;
    page.chars += step == null ? 0 : step.value().chars();
    if (steps.size() > draft.pageSteps || (steps.size() > 1 && page.chars > PAGE_CHARS)) {
      var upper = new TreeMap<Position, Step>();
      for (int moved = appended ? 1 : steps.size() / 2; moved > 0; moved--) {
        var last = steps.pollLastEntry();
        upper.put(last.getKey(), last.getValue());
      }
      all.put(upper.firstKey(), new Page(upper));
      page.sum = null;
      page.chars = charsOf(steps);
    }
    if (!steps.isEmpty()) {
      all.put(steps.firstKey(), page);
    } else if (!all.isEmpty()) {
      var _ = stepsOf(all.lastEntry().getValue());
    }
    return old;
  }

  private NavigableMap<Position, Step> stepsOf(Page page) {
    if (page.steps == null) {
      page.steps = readSteps(new Decoder(draft.loadPage(page.number)));
      page.chars = charsOf(page.steps);
    }
    return page.steps;
  }

  /** The function stores a page that has changed, and returns its number. */
  void write(Encoder out, ToLongFunction<byte[]> store) {
    out.number(swing);
    if (pages == null || pages.isEmpty()) {
      writeSteps(out.number(0), only == null ? Map.of() : Map.of(onlyAt, only));
      return;
    }
    out.number(pages.size() - 1);
    for (var earlier : pages.headMap(pages.lastKey()).entrySet()) {
      Page page = earlier.getValue();
      if (page.number == 0) {
        page.number = store.applyAsLong(writeSteps(new Encoder(), stepsOf(page)).toBytes());
      }
      Sum sum = sumOf(page);
      out.position(earlier.getKey()).number(page.number).signed(sum.number).flag(sum.resets);
    }
    writeSteps(out, stepsOf(pages.lastEntry().getValue()));
  }

  static Chain read(Decoder in, KeyDraft draft) {
    var chain = new Chain(draft);
    chain.swing = in.number();
    var pages = new TreeMap<Position, Page>();
    for (int left = in.count(); left > 0; left--) {
      var page = new Page(null);
      pages.put(in.position(), page);
      page.number = in.number();
      page.sum = new Sum(in.signed(), in.flag());
    }
    NavigableMap<Position, Step> last = readSteps(in);
    if (!pages.isEmpty() || last.size() > 1) {
      pages.put(last.firstKey(), new Page(last));
      chain.pages = pages;
    } else if (!last.isEmpty()) {
      chain.onlyAt = last.firstKey();
      chain.only = last.firstEntry().getValue();
    }
    return chain;
  }

  private static Encoder writeSteps(Encoder out, Map<Position, Step> steps) {
    out.number(steps.size());
    steps.forEach((position, step) -> Step.CODEC.writer().accept(out.position(position), step));
    return out;
  }

  private static NavigableMap<Position, Step> readSteps(Decoder in) {
    var steps = new TreeMap<Position, Step>();
    for (int left = in.count(); left > 0; left--) {
      steps.put(in.position(), Step.CODEC.reader().apply(in));
    }
    return steps;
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
