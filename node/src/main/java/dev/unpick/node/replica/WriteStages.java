package dev.unpick.node.replica;

import java.util.function.ObjLongConsumer;

/** Passes on where writes spend their time in a node's leaders. Thread-safe. */
public final class WriteStages {
  /** The first two are timed for one write of each log entry, and the others for the entry. */
  public enum Stage {
    /** Until the leader's thread takes it. */
    QUEUE,
    /** Its handler, its look-ups, and the wait for the next entry. */
    RUN,
    /** Until a majority has the entry on disk. */
    REPLICATE,
    /** Until the leader's thread has put the entry into the store. */
    APPLY
  }

  private volatile ObjLongConsumer<Stage> listener = (_, _) -> {};

  /** It gets nanoseconds, and must not block. */
  public void tell(ObjLongConsumer<Stage> timer) {
    listener = timer;
  }

  void took(Stage stage, long nanos) {
    listener.accept(stage, nanos);
  }
}
