package dev.unpick.core.dependents;

import dev.unpick.core.dependents.DependentSearch.Cursor;
import dev.unpick.model.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A search's queue and marks. A review stores them as a log of {@link Page}s, so a task that is
 * made and done between two batches costs no byte.
 */
final class SearchState {
  /**
   * What has changed since the page before.
   *
   * @param done how many tasks of earlier pages have been done
   * @param cursor null once all sources have been looked at
   */
  record Page(List<Mark> marks, int done, List<Task> added, @Nullable Cursor cursor) {}

  private final Set<Mark.Visited> visited = new HashSet<>();
  private final Map<Mark.Span, Position> searched = new HashMap<>();
  private final Map<Mark.Counter, Mark.Swing> swings = new HashMap<>();

  /** The front of the queue, which pages have. */
  private final ArrayDeque<Task> paged = new ArrayDeque<>();

  private final ArrayDeque<Task> unpaged = new ArrayDeque<>();
  private boolean isStored;
  private List<Mark> newMarks = new ArrayList<>();
  private int pagedDone;
  private @Nullable Cursor cursor = Cursor.START;

  /** Call it first, if pages will be turned. */
  void keepPages() {
    isStored = true;
  }

  void add(Task task) {
    unpaged.add(task);
  }

  @Nullable Task takeTask() {
    if (paged.isEmpty()) {
      return unpaged.poll();
    }
    pagedDone++;
    return paged.remove();
  }

  int tasks() {
    return paged.size() + unpaged.size();
  }

  /** How many tasks and marks are in memory. */
  int size() {
    return tasks() + visited.size() + searched.size() + swings.size();
  }

  @Nullable Cursor cursor() {
    return cursor;
  }

  void moveTo(@Nullable Cursor next) {
    cursor = next;
  }

  boolean has(Mark.Visited visit) {
    return visited.contains(visit);
  }

  /** The span's end, if none of it has been searched. */
  Position searchedFrom(Mark.Span span) {
    return searched.getOrDefault(span, span.until());
  }

  /** Returns the counter's whole swing. */
  Mark.Swing widen(Mark.Swing more) {
    Mark.Swing before = swings.get(more.counter());
    Mark.Swing all = before == null ? more : before.plus(more);
    mark(all);
    return all;
  }

  void mark(Mark mark) {
    keep(mark);
    if (isStored) {
      newMarks.add(mark);
    }
  }

  private void keep(Mark mark) {
    switch (mark) {
      case Mark.Visited it -> visited.add(it);
      case Mark.Searched it -> searched.put(it.span(), it.from());
      case Mark.Swing it -> swings.put(it.counter(), it);
    }
  }

  /** How many marks the next page would have. */
  int newMarks() {
    return newMarks.size();
  }

  Page turnPage() {
    var page = new Page(newMarks, pagedDone, List.copyOf(unpaged), cursor);
    newMarks = new ArrayList<>();
    pagedDone = 0;
    paged.addAll(unpaged);
    unpaged.clear();
    return page;
  }

  /** Takes an earlier leader's next page. Nothing else may have been done yet. */
  void restore(Page page) {
    page.marks.forEach(this::keep);
    for (int i = 0; i < page.done; i++) {
      paged.remove();
    }
    paged.addAll(page.added);
    cursor = page.cursor;
  }
}
