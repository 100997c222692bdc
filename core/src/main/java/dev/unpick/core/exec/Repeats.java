package dev.unpick.core.exec;

import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares two runs of one action on the same data, one straight after the other. */
final class Repeats {
  private static final String VARIES =
      "Run twice on the same input and data, the handler did two different things. It depends on"
          + " something outside its context, such as a clock, a random source or a static field";

  private static final String KEEPS_READS =
      "The handler keeps what it has read from one run to the next, where no repair can reach it."
          + " It must read through its context each time";

  private static final int CONFIRMATIONS = 200;

  private Repeats() {}

  /** Why the action has to fail, or null if it need not. */
  static @Nullable String difference(Run first, Run second, Watched code) {
    if (first.status() != second.status()
        || (first.isDone() && !Reproduction.haveSameResults(first, second))) {
      return VARIES;
    }
    return barIfFewer(first.reads(), second.reads(), code) ? KEEPS_READS : null;
  }

  /**
   * For runs that end early. One that takes its rows in another order each time, as from a hashed
   * set, also reads others. Only one that keeps what it has read leaves the same ones out for good.
   */
  static void barIfAlwaysFewer(Reads first, Supplier<Reads> again, Watched code) {
    Set<Object> second = unordered(again.get());
    if (!second.containsAll(unordered(first))
        && Stream.generate(again)
            .limit(CONFIRMATIONS)
            .map(Repeats::unordered)
            .allMatch(second::equals)) {
      code.bar(KEEPS_READS);
    }
  }

  /** Returns whether the second run did without something that the first had read. */
  private static boolean barIfFewer(Reads first, Reads second, Watched code) {
    boolean fewer = !unordered(second).containsAll(unordered(first));
    if (fewer) {
      code.bar(KEEPS_READS);
    }
    return fewer;
  }

  private static Set<Object> unordered(Reads reads) {
    var all = new HashSet<Object>(reads.rows());
    all.addAll(reads.guards());
    all.addAll(reads.scans());
    all.addAll(reads.remotes());
    return all;
  }
}
