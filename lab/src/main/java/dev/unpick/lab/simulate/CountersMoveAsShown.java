package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Batch;
import dev.unpick.sdk.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A repair's sums of counters are the differences between history with its revisions and without,
 * row by row. A live set that came while it was applied may lie before a row's switch or after it,
 * so the row's difference from before that set may count too.
 */
final class CountersMoveAsShown implements Checker {
  private record Cell(RowRef row, int cell) {}

  /** A live action that came while a repair was applied. */
  private record Committed(long repair, int partition, long clock) {}

  /** One counter in both histories. */
  private static final class Course {
    Value without = Value.Missing.ABSENT;
    Value with = Value.Missing.ABSENT;

    /** The differences that live sets have ended while the repair was applied. */
    final List<Long> ended = new ArrayList<>();

    long difference() {
      return with.count() - without.count();
    }
  }

  private final Catalog catalog;
  private final Replicas replicas;
  private final Repairs repairs;
  private final Set<Committed> amidRepairs = new HashSet<>();

  CountersMoveAsShown(Catalog catalog, Replicas replicas, Repairs repairs) {
    this.catalog = catalog;
    this.replicas = replicas;
    this.repairs = repairs;
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Append record : batch.records()) {
      repairs.all().stream()
          .filter(it -> it.appliedAt != Repairs.NEVER && it.doneAt == Repairs.NEVER)
          .forEach(it -> amidRepairs.add(new Committed(it.view.id(), partition, record.clock())));
    }
  }

  @Override
  public void repairDone(RepairView repair) {
    Sum sure = Sum.ZERO;
    BigDecimal up = BigDecimal.ZERO;
    BigDecimal down = BigDecimal.ZERO;
    for (int partition = 1; partition <= replicas.stores().size(); partition++) {
      for (Course course : courses(partition, repair.id()).values()) {
        sure = sure.plus(Sum.of(BigDecimal.valueOf(course.difference())));
        for (long ended : course.ended) {
          up = up.add(BigDecimal.valueOf(Math.max(0, ended)));
          down = down.add(BigDecimal.valueOf(Math.min(0, ended)));
        }
      }
    }
    Sum shown =
        repair.partitions().stream()
            .flatMap(share -> share.tally().counters().values().stream())
            .reduce(Sum.ZERO, Sum::plus);
    String expected = "%s, give %s or take %s".formatted(sure, up, down);
    require(
        isBetween(shown.net().subtract(sure.net()), down, up)
            && isBetween(shown.gross().subtract(sure.gross()), BigDecimal.ZERO, up.subtract(down)),
        () -> "Its counters moved by %s, and not %s: %s".formatted(expected, shown, repair));
  }

  private static boolean isBetween(BigDecimal number, BigDecimal least, BigDecimal most) {
    return number.compareTo(least) >= 0 && number.compareTo(most) <= 0;
  }

  private Map<Cell, Course> courses(int partition, long repair) {
    var courses = new HashMap<Cell, Course>();
    for (Revised action : Replicas.history(replicas.stores().get(partition - 1)).values()) {
      List<Revision> revisions = action.revisions();
      int last = revisions.size() - 1;
      Run with = action.current();
      boolean isRevised = last >= 0 && revisions.get(last).repair() == repair;
      Run without =
          !isRevised ? with : last == 0 ? action.action().run() : revisions.get(last - 1).run();
      Position position = action.action().position();
      boolean isLate = amidRepairs.contains(new Committed(repair, partition, position.clock()));
      Stream.concat(with.writes().stream(), without.writes().stream())
          .map(Write::row)
          .distinct()
          .flatMap(row -> countersOf(partition, row))
          .forEach(
              cell -> {
                Course course = courses.computeIfAbsent(cell, _ -> new Course());
                Write live = without.write(cell.row);
                if (isLate && live != null && live.sets(cell.cell)) {
                  course.ended.add(course.difference());
                }
                course.with = apply(with.write(cell.row), cell, course.with);
                course.without = apply(live, cell, course.without);
              });
    }
    return courses;
  }

  private Stream<Cell> countersOf(int partition, RowRef row) {
    return catalog.ofPartition(partition).table(row.table()).fields().stream()
        .filter(field -> field.type() == Field.Type.COUNTER)
        .map(field -> new Cell(row, field.number()));
  }

  private static Value apply(@Nullable Write write, Cell cell, Value value) {
    return write == null ? value : write.applyTo(cell.cell, value);
  }
}
