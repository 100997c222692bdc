package dev.unpick.core.state;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Reads whose answers wait in memory for a drain. A short question can load megabytes, so once they
 * have filled a drain's {@link QuotaMeter} the rest wait for later ones, in order.
 */
public final class Backlog {
  private static final int MAX_WAITING = 65_536;

  /** Answers one question, and returns the size of the answer if it knows that. */
  @FunctionalInterface
  public interface Read {
    long answer(long now);
  }

  private final Staging staging;
  private final QuotaMeter growth = new QuotaMeter();
  private final SequencedMap<Object, Read> waiting = new LinkedHashMap<>();

  public Backlog(Staging staging) {
    this.staging = staging;
  }

  /**
   * Answers now or later. Returns false if too many wait.
   *
   * @param id the same for a question that is asked again, which keeps its place
   */
  public boolean offer(Object id, Read read, long now) {
    if (waiting.isEmpty() && !growth.isFull()) {
      answer(read, now);
    } else if (waiting.size() < MAX_WAITING) {
      waiting.putIfAbsent(id, read);
    } else {
      return false;
    }
    return true;
  }

  /** Fills the drain that is about to be taken. */
  public void drain(long now) {
    while (!waiting.isEmpty() && !growth.isFull()) {
      answer(waiting.pollFirstEntry().getValue(), now);
    }
    growth.drained();
  }

  private void answer(Read read, long now) {
    long held = staging.heldBytes();
    long size = read.answer(now);
    growth.add(Math.max(size, staging.heldBytes() - held));
  }
}
