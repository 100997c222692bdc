package dev.unpick.storage.history;

/**
 * The slice of history that a file is in. All replicas cut theirs at the same clock values.
 *
 * @param end the first clock value after it
 * @param closed whether the file has its final form. A segment then has a dictionary that is made
 *     of its own records, and a run has no short-lived postings
 */
public record Slice(long end, boolean closed) {
  /** Of the files of releases up to 0.6.0. They are never closed, and expire one by one. */
  static final Slice NONE = new Slice(0, false);

  boolean isDue(long closeBefore) {
    return !closed && end != NONE.end && end <= closeBefore;
  }

  Slice asClosed() {
    return new Slice(end, true);
  }
}
