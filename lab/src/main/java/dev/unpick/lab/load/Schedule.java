package dev.unpick.lab.load;

import java.util.function.Predicate;

/**
 * Tasks in time. A schedule has no state: any thread may ask for any window, in any order, and
 * windows that touch give each task exactly once. So it needs no memory, however long it is.
 */
@FunctionalInterface
public interface Schedule {
  Schedule EMPTY = (_, _, _) -> {};

  /** Takes a task and the time at which it is due. */
  @FunctionalInterface
  interface Sink {
    void accept(long dueMicros, Task task);
  }

  /** Gives the tasks with {@code fromMicros <= due < toMicros}, in no particular order. */
  void between(long fromMicros, long toMicros, Sink sink);

  static Schedule all(Schedule... parts) {
    return (from, to, sink) -> {
      for (Schedule part : parts) {
        part.between(from, to, sink);
      }
    };
  }

  default Schedule only(Predicate<Task> wanted) {
    return (from, to, sink) ->
        between(
            from,
            to,
            (due, task) -> {
              if (wanted.test(task)) {
                sink.accept(due, task);
              }
            });
  }

  /** These tasks, marked as aimed at damaged rows. */
  default Schedule onDamage() {
    return (from, to, sink) -> between(from, to, (due, task) -> sink.accept(due, task.onDamage()));
  }
}
