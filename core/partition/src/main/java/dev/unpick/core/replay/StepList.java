package dev.unpick.core.replay;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Arrays;

/** Some steps of one cell, in position order. */
final class StepList {
  private Position[] positions;
  private Step[] steps;
  private int size;

  StepList(int capacity) {
    positions = new Position[capacity];
    steps = new Step[capacity];
  }

  int size() {
    return size;
  }

  Position position(int index) {
    return positions[index];
  }

  Step step(int index) {
    return steps[index];
  }

  /** How many are before a position. */
  int countBefore(Position position) {
    // A replay mostly asks about the end.
    if (size == 0 || positions[size - 1].isBefore(position)) {
      return size;
    }
    int found = Arrays.binarySearch(positions, 0, size, position);
    return found < 0 ? ~found : found;
  }

  boolean isAt(int index, Position position) {
    return index < size && positions[index].equals(position);
  }

  void insert(int index, Position position, Step step) {
    if (size == steps.length) {
      positions = Arrays.copyOf(positions, 2 * size + 1);
      steps = Arrays.copyOf(steps, 2 * size + 1);
    }
    move(index, index + 1);
    positions[index] = position;
    steps[index] = step;
  }

  void remove(int index) {
    move(index + 1, index);
  }

  private void move(int from, int to) {
    System.arraycopy(positions, from, positions, to, size - from);
    System.arraycopy(steps, from, steps, to, size - from);
    size += to - from;
  }

  /** Moves the steps from an index on into a new list. */
  StepList cut(int from) {
    var rest = new StepList(size - from + 1);
    for (int index = from; index < size; index++) {
      rest.insert(rest.size, positions[index], steps[index]);
    }
    size = from;
    positions = Arrays.copyOf(positions, size);
    steps = Arrays.copyOf(steps, size);
    return rest;
  }

  /** Those of the values. */
  long chars() {
    long chars = 0;
    for (int index = 0; index < size; index++) {
      chars += steps[index].value().chars();
    }
    return chars;
  }

  /** The row is left out, since whoever reads them knows it. */
  Encoder write(Encoder out) {
    out.number(size);
    for (int index = 0; index < size; index++) {
      steps[index].writeWithoutRow(out.position(positions[index]));
    }
    return out;
  }

  static StepList read(Decoder in, RowRef row) {
    int size = in.length();
    var list = new StepList(size + 1);
    for (int index = 0; index < size; index++) {
      list.insert(index, in.position(), Step.readOf(row, in));
    }
    return list;
  }
}
