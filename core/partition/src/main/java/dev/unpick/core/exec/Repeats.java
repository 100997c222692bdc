package dev.unpick.core.exec;

import dev.unpick.model.Cells;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares two runs of one action on the same data, one straight after the other. */
final class Repeats {
  private static final String VARIES =
      "Run twice on the same input and data, the handler did two different things. It depends on"
          + " something outside its context, such as a clock, a random source or a static field";

  static final String KEEPS_READS =
      "The handler keeps what it has read from one run to the next, where no repair can reach it."
          + " It must read through its context each time";

  private static final int CONFIRMATIONS = 200;

  private Repeats() {}

  /** Why the action has to fail, or null if it need not. */
  static @Nullable String difference(
      Run first,
      Run second,
      StatefulHandlerCheck bar,
      StatefulHandlerCheck.@Nullable Charge charge) {
    if (first.status() != second.status()
        || (first.isDone() && !Reproduction.haveSameResults(first, second))) {
      return VARIES;
    }
    if (!unordered(second.reads()).containsAll(unordered(first.reads()))) {
      bar.forGood();
      return KEEPS_READS;
    }
    if (charge != null) {
      if (!cells(first.reads()).containsAll(charge.unmade())) {
        return KEEPS_READS;
      }
      bar.lift(charge);
    }
    return null;
  }

  /**
   * For runs that end early. One that takes its rows in another order each time, as from a hashed
   * set, also reads others. Only one that keeps what it has read leaves the same ones out for good.
   * A rare order looks the same, until the action runs to its end.
   */
  static void barIfAlwaysFewer(
      Reads first, Supplier<Reads> again, StatefulHandlerCheck bar, String input) {
    Set<Object> second = cells(again.get());
    Set<Object> unmade = cells(first);
    unmade.removeAll(second);
    if (!unmade.isEmpty()
        && Stream.generate(again)
            .limit(CONFIRMATIONS)
            .map(Repeats::cells)
            .allMatch(second::equals)) {
      bar.unlessItReads(input, unmade);
    }
  }

  /** What was read, without the values, which a later attempt may find changed. */
  private static Set<Object> cells(Reads reads) {
    var all = new HashSet<Object>();
    reads.rows().forEach(read -> addCells(all, read.row(), read.mask()));
    reads
        .remotes()
        .forEach(read -> addCells(all, List.of(read.partition(), read.row()), read.mask()));
    reads.guards().forEach(guard -> all.add(List.of(guard.row(), guard.cell(), guard.floor())));
    reads.scans().forEach(scan -> all.add(List.of(scan.table(), scan.from())));
    return all;
  }

  private static void addCells(Set<Object> all, Object row, long mask) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      all.add(List.of(row, Cells.first(rest)));
    }
  }

  private static Set<Object> unordered(Reads reads) {
    var all = new HashSet<Object>(reads.rows());
    all.addAll(reads.guards());
    all.addAll(reads.scans());
    all.addAll(reads.remotes());
    return all;
  }
}
