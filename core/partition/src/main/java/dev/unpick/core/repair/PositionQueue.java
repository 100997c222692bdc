package dev.unpick.core.repair;

import dev.unpick.model.Position;
import dev.unpick.model.Positions;
import java.util.ArrayList;
import java.util.List;

/**
 * Values in the order of their positions, and of their arrival where those are equal. They lie in
 * short flat runs, because a tree's nodes would each be a cache miss on the partition's thread.
 */
final class PositionQueue<T> {
  private static final int RUN_ITEMS = 64;

  /** None is empty. */
  private final List<Run<T>> runs = new ArrayList<>();

  private int size;

  private record Run<T>(Positions positions, List<T> values) {}

  int size() {
    return size;
  }

  void add(Position position, T value) {
    if (runs.isEmpty()) {
      runs.add(new Run<>(new Positions(0, RUN_ITEMS + 1), new ArrayList<>(RUN_ITEMS + 1)));
    }
    int number = runFor(position, true);
    Run<T> run = runs.get(number);
    int index = run.positions.countBelow(position, true);
    run.positions.insert(index, position);
    run.values.add(index, value);
    size++;
    if (run.values.size() > RUN_ITEMS) {
      int from = index == RUN_ITEMS ? index : RUN_ITEMS / 2;
      List<T> upper = run.values.subList(from, run.values.size());
      runs.add(number + 1, new Run<>(run.positions.cut(from), new ArrayList<>(upper)));
      upper.clear();
    }
  }

  /** That very value must be there. */
  @SuppressWarnings("ReferenceEquality")
  void remove(Position position, T value) {
    for (int number = runFor(position, false); ; number++) {
      Run<T> run = runs.get(number);
      for (int at = run.positions.countBelow(position, false); at < run.values.size(); at++) {
        if (run.values.get(at) == value) {
          remove(number, at);
          return;
        }
      }
    }
  }

  /** The values at a position, oldest first. */
  List<T> at(Position position) {
    var found = new ArrayList<T>(0);
    for (int number = runFor(position, false); number < runs.size(); number++) {
      Run<T> run = runs.get(number);
      int end = run.positions.countBelow(position, true);
      found.addAll(run.values.subList(run.positions.countBelow(position, false), end));
      if (end < run.values.size()) {
        break;
      }
    }
    return found;
  }

  /** From the last one back. It must not change meanwhile. */
  Iterable<T> descending() {
    return () -> runs.reversed().stream().flatMap(run -> run.values.reversed().stream()).iterator();
  }

  /** It must not be empty. */
  T first() {
    return runs.getFirst().values.getFirst();
  }

  T removeFirst() {
    return remove(0, 0);
  }

  boolean hasAnyBefore(Position position) {
    return size > 0 && runs.getFirst().positions.compare(0, position) < 0;
  }

  /** The position with this many before it, or the end. */
  Position nth(int count) {
    int left = count;
    for (int number = 0; count < size; number++) {
      Positions positions = runs.get(number).positions;
      if (left < positions.size()) {
        return positions.get(left);
      }
      left -= positions.size();
    }
    return Position.END;
  }

  private T remove(int number, int index) {
    Run<T> run = runs.get(number);
    run.positions.remove(index, index + 1);
    if (run.positions.size() == 0) {
      runs.remove(number);
    }
    size--;
    return run.values.remove(index);
  }

  /** The last run that begins below a position, or else the first. */
  private int runFor(Position position, boolean orEqual) {
    int limit = orEqual ? 1 : 0;
    int low = 1;
    int high = runs.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (runs.get(middle).positions.compare(0, position) < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
