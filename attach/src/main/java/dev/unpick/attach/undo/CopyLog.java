package dev.unpick.attach.undo;

import dev.unpick.attach.journal.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The inserts and deletes of one row in a table with no primary key, where it may have copies. */
final class CopyLog {
  /** The standing is null if it may yet change. */
  private record Count(long number, int change, @Nullable Standing standing) {}

  private final List<Count> counts = new ArrayList<>();
  private int net;

  /** The fewest copies that there can have been at the start. */
  private int initial;

  void add(long number, Edit edit, @Nullable Standing standing) {
    int change = edit.before() == null ? 1 : -1;
    counts.add(new Count(number, change, standing));
    net += change;
    initial = Math.max(initial, -net);
  }

  /** How many copies are missing. It is negative if there are too many. */
  int shortfall(LongFunction<Standing> standings) {
    int right = initial;
    for (Count count : counts) {
      if (!(count.standing != null ? count.standing : standings.apply(count.number)).cancelled()) {
        right = Math.max(0, right + count.change);
      }
    }
    return right - initial - net;
  }
}
