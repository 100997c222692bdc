package dev.unpick.storage.history;

import java.util.List;

/** The terms of several neighbouring runs, which are given oldest first. */
final class MergingCursor implements TermCursor {
  private static final long BEFORE_FIRST = -1;

  private final TermCursor[] inputs;
  private final long[] keys;
  private long key = BEFORE_FIRST;

  MergingCursor(List<TermCursor> inputs) {
    this.inputs = inputs.toArray(TermCursor[]::new);
    this.keys = inputs.stream().mapToLong(_ -> BEFORE_FIRST).toArray();
  }

  @Override
  public long advance() {
    long least = END;
    for (int input = 0; input < inputs.length; input++) {
      if (keys[input] == key) {
        keys[input] = inputs[input].advance();
      }
      least = Math.min(least, keys[input]);
    }
    key = least;
    return least;
  }

  @Override
  public void postings(Sink sink) {
    for (int input = 0; input < inputs.length; input++) {
      if (keys[input] == key) {
        inputs[input].postings(sink);
      }
    }
  }
}
