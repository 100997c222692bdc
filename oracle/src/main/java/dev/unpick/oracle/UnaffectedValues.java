package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges what was seen of rows while repairs ran: a value outside the closure must never change,
 * nor its row vanish.
 *
 * <p>A value is outside a repair's closure if the history before that repair and the history after
 * it agree on it at every position since it was last set. The {@link Oracle} vouches for those
 * histories. A write to a row that only the repair has brought back is in its closure too. No order
 * of publishing is assumed, and a row may be published more than once.
 */
public final class UnaffectedValues {
  /**
   * Some cells of a row, as they were seen.
   *
   * @param point after every live action that had been recorded by then, and before all others
   * @param done how many repairs had certainly published everything by then, stopped ones included
   * @param begun how many can have begun to publish by then, those that were done included
   */
  public record Sighting(
      int partition, RowRef row, long mask, Cells values, Position point, int done, int begun) {
    public static Sighting of(Receipt read, int done, int begun) {
      Position point = Position.after(read.clock());
      // A receipt for a missing row covers only that, but its reader has found no field either.
      long mask = read.values().exists() ? read.mask() : Cells.ALL;
      return new Sighting(read.partition(), read.row(), mask, read.values(), point, done, begun);
    }
  }

  /**
   * What was found.
   *
   * @param wrong describes each sighting that was wrong
   * @param ofRepairedRows how many were of a row that a repair under way changes at any position
   */
  public record Audit(List<String> wrong, long ofRepairedRows) {}

  private record Place(int partition, RowRef row) {}

  private final Map<Place, List<Sighting>> sightings = new LinkedHashMap<>();

  /** Any thread may call it. */
  public synchronized void seen(Sighting sighting) {
    sightings
        .computeIfAbsent(new Place(sighting.partition, sighting.row), _ -> new ArrayList<>())
        .add(sighting);
  }

  /** The sightings that were wrong, found on this thread. */
  public List<String> wrong(List<? extends Store> stores, List<RepairView> repairs) {
    return audit(stores, repairs, Runnable::run).wrong;
  }

  /**
   * Passes once over each partition's history, and keeps none of it.
   *
   * @param stores as for {@link Oracle#of}, like the repairs
   */
  public synchronized Audit audit(
      List<? extends Store> stores, List<RepairView> repairs, Executor readers) {
    List<Long> ranked =
        repairs.stream()
            .filter(repair -> repair.doneMicros() != 0)
            .sorted(Comparator.comparingLong(RepairView::order))
            .map(RepairView::id)
            .toList();
    var rows = new LinkedHashMap<Place, RowHistory>();
    Set<Long> overtakers =
        repairs.stream()
            .filter(RepairView::overtakes)
            .map(RepairView::id)
            .collect(Collectors.toSet());
    sightings.forEach(
        (place, seen) -> rows.put(place, new RowHistory(place.row, seen, ranked, overtakers)));
    Feed.onEach(List.copyOf(stores), readers, (partition, store) -> follow(partition, store, rows));
    rows.values().forEach(row -> row.judgeThrough(Position.END));
    return new Audit(
        rows.values().stream().flatMap(row -> row.wrong.stream()).toList(),
        rows.values().stream().filter(RowHistory::isRepaired).mapToLong(row -> row.seen).sum());
  }

  private static void follow(int partition, Store store, Map<Place, RowHistory> rows) {
    var feed = new Feed(partition, store, 0, 1, Runnable::run);
    for (Revised action = feed.next(); action != null; action = feed.next()) {
      for (RowRef row : rowsWritten(action)) {
        RowHistory history = rows.get(new Place(partition, row));
        if (history != null) {
          history.take(action);
        }
      }
    }
  }

  private static Set<RowRef> rowsWritten(Revised action) {
    var rows = new LinkedHashSet<RowRef>();
    action.action().run().writes().forEach(write -> rows.add(write.row()));
    for (Revision revision : action.revisions()) {
      revision.run().writes().forEach(write -> rows.add(write.row()));
    }
    return rows;
  }

  private static Cells visible(Cells cells) {
    return cells.exists() ? cells : Cells.EMPTY;
  }

  /** One row, which is given its writers in position order and judges its sightings on the way. */
  private static final class RowHistory {
    final int seen;
    final List<String> wrong = new ArrayList<>();
    private final RowRef row;
    private final List<Long> ranked;
    private final Set<Long> overtakers;
    private final ArrayDeque<Sighting> unjudged = new ArrayDeque<>();
    private final Map<List<Integer>, Comparison> comparisons = new HashMap<>();
    private Position written = Position.START;

    RowHistory(RowRef row, List<Sighting> sightings, List<Long> ranked, Set<Long> overtakers) {
      this.overtakers = overtakers;
      this.row = row;
      this.ranked = ranked;
      seen = sightings.size();
      sightings.stream().sorted(Comparator.comparing(Sighting::point)).forEach(unjudged::add);
      // Each has to follow the row from its first writer on.
      sightings.forEach(this::comparisonsFor);
    }

    /** Calls that exist only in a replay count up to the next live writer, wherever they land. */
    void take(Revised writer) {
      Position position = writer.action().position();
      if (position.isLive()) {
        judgeThrough(position);
      }
      comparisons.values().forEach(comparison -> comparison.take(writer, row));
      written = position;
    }

    void judgeThrough(Position point) {
      while (!unjudged.isEmpty() && !point.isBefore(unjudged.getFirst().point)) {
        judge(unjudged.removeFirst());
      }
    }

    boolean isRepaired() {
      return comparisons.values().stream().anyMatch(comparison -> comparison.differed);
    }

    private void judge(Sighting sighting) {
      List<Comparison> repairs = comparisonsFor(sighting);
      Cells right = visible(repairs.getFirst().was);
      long judged = sighting.mask;
      for (Comparison repair : repairs) {
        judged &= repair.unaffected;
      }
      if (!World.agree(visible(sighting.values), right, judged)) {
        wrong.add(
            "%s, although no repair changes %s, which holds since %s"
                .formatted(sighting, right.only(judged), written));
      }
    }

    /** One for each repair that it can have met. If there is none, one that finds no difference. */
    private List<Comparison> comparisonsFor(Sighting sighting) {
      int begun = withOvertaken(Math.min(sighting.begun, ranked.size()));
      return IntStream.range(sighting.done, Math.max(begun, sighting.done + 1))
          .mapToObj(done -> comparison(done, Math.min(done + 1, begun)))
          .toList();
    }

    /** A repair that is overtaken had begun before those that rank just ahead of it. */
    private int withOvertaken(int begun) {
      int count = begun;
      while (count > 0 && count < ranked.size() && overtakers.contains(ranked.get(count - 1))) {
        count++;
      }
      return count;
    }

    private Comparison comparison(int before, int after) {
      return comparisons.computeIfAbsent(
          List.of(before, after),
          _ -> new Comparison(ranked.subList(0, before), ranked.subList(0, after)));
    }
  }

  /** A row after its writers so far, under two lists of repairs. */
  static final class Comparison {
    Cells was = Cells.EMPTY;
    long unaffected = Cells.ALL;
    boolean differed;
    private Cells is = Cells.EMPTY;

    /** Whether the later repairs have brought the row back since the earlier ones last had it. */
    private boolean restored;

    private final List<Long> before;
    private final List<Long> after;

    Comparison(List<Long> before, List<Long> after) {
      this.before = before;
      this.after = after;
    }

    void take(Revised writer, RowRef row) {
      take(run(writer, before).write(row), run(writer, after).write(row));
    }

    void take(@Nullable Write old, @Nullable Write repaired) {
      was = old == null ? was : World.after(was, old);
      is = repaired == null ? is : World.after(is, repaired);
      long differences = visible(was).differences(visible(is));
      restored = !was.exists() && (restored || is.exists());
      if (old != null && restored && !old.isWholeRow() && !old.dormant()) {
        // It ran on a row that this repair had just brought back, and so is in its closure.
        differences |= old.setMask() | old.addMask();
      }
      unaffected = (unaffected | (old == null ? 0 : old.setMask())) & ~differences;
      differed |= differences != 0;
    }

    private static Run run(Revised writer, List<Long> repairs) {
      Run run = writer.action().run();
      for (Revision revision : writer.revisions()) {
        run = repairs.contains(revision.repair()) ? revision.run() : run;
      }
      return run;
    }
  }
}
