package dev.unpick.lab.oracle;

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges what was seen of rows while repairs ran: a value outside the closure must never change,
 * nor its row vanish.
 *
 * <p>A value is outside a repair's closure if the history before that repair and the history after
 * it agree on it at every position since it was last set. The {@link Oracle} vouches for those
 * histories. No order of publishing is assumed, and a row may be published more than once.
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

  private record Place(int partition, RowRef row) {}

  /** A row after an action, and the cells that the repair leaves alone. */
  private record State(Position position, Cells cells, long unaffected) {}

  private final Map<Place, List<Sighting>> sightings = new LinkedHashMap<>();

  /** Any thread may call it. */
  public synchronized void seen(Sighting sighting) {
    sightings
        .computeIfAbsent(new Place(sighting.partition, sighting.row), _ -> new ArrayList<>())
        .add(sighting);
  }

  /**
   * Describes each sighting that was wrong.
   *
   * @param stores as for {@link Oracle#of}, like the repairs
   */
  public synchronized List<String> wrong(List<? extends Store> stores, List<RepairView> repairs) {
    List<Long> ranked =
        repairs.stream()
            .filter(repair -> repair.doneMicros() != 0)
            .sorted(Comparator.comparingLong(RepairView::order))
            .map(RepairView::id)
            .toList();
    Map<Place, List<Revised>> writers = writers(stores);
    var wrong = new ArrayList<String>();
    sightings.forEach(
        (place, seen) -> {
          var row = new RowHistory(place.row, writers.getOrDefault(place, List.of()), ranked);
          seen.forEach(sighting -> row.judge(sighting, wrong));
        });
    return wrong;
  }

  /** For each row that was seen, the actions that wrote it in any run, in position order. */
  private Map<Place, List<Revised>> writers(List<? extends Store> stores) {
    var writers = new HashMap<Place, List<Revised>>();
    for (int partition = 1; partition <= stores.size(); partition++) {
      var feed = new Feed(partition, stores.get(partition - 1), Runnable::run);
      for (Revised action = feed.next(); action != null; action = feed.next()) {
        for (RowRef row : rowsWritten(action)) {
          var place = new Place(partition, row);
          if (sightings.containsKey(place)) {
            writers.computeIfAbsent(place, _ -> new ArrayList<>()).add(action);
          }
        }
      }
    }
    return writers;
  }

  private static Set<RowRef> rowsWritten(Revised action) {
    var rows = new LinkedHashSet<RowRef>();
    action.action().run().writes().forEach(write -> rows.add(write.row()));
    for (Revision revision : action.revisions()) {
      revision.run().writes().forEach(write -> rows.add(write.row()));
    }
    return rows;
  }

  /** One row through its writers, as each repair found it and left it. */
  private static final class RowHistory {
    private final RowRef row;
    private final List<Revised> writers;
    private final List<Long> ranked;
    private final List<Position> positions;
    private final Map<List<Integer>, List<State>> compared = new HashMap<>();

    RowHistory(RowRef row, List<Revised> writers, List<Long> ranked) {
      this.row = row;
      this.writers = writers;
      this.ranked = ranked;
      positions = writers.stream().map(writer -> writer.action().position()).toList();
    }

    void judge(Sighting sighting, List<String> wrong) {
      int written = writersBy(sighting.point);
      int begun = Math.min(sighting.begun, ranked.size());
      State right = states(sighting.done, Math.min(sighting.done + 1, begun)).get(written);
      long judged = right.unaffected & sighting.mask;
      for (int done = sighting.done + 1; done < begun; done++) {
        judged &= states(done, done + 1).get(written).unaffected;
      }
      if (!World.agree(visible(sighting.values), right.cells, judged)) {
        wrong.add(
            "%s, although no repair changes %s, which holds since %s"
                .formatted(sighting, right.cells.only(judged), right.position));
      }
    }

    /** Calls that exist only in a replay count up to the next live writer, wherever they land. */
    private int writersBy(Position point) {
      int found = Collections.binarySearch(positions, point);
      int count = found < 0 ? -found - 1 : found;
      while (count < positions.size() && !positions.get(count).isLive()) {
        count++;
      }
      return count;
    }

    /** The row before its first writer and after each, comparing two numbers of repairs. */
    private List<State> states(int before, int after) {
      return compared.computeIfAbsent(List.of(before, after), _ -> compare(before, after));
    }

    private List<State> compare(int before, int after) {
      var states = new ArrayList<>(List.of(new State(Position.START, Cells.EMPTY, Cells.ALL)));
      Cells was = Cells.EMPTY;
      Cells is = Cells.EMPTY;
      long unaffected = Cells.ALL;
      for (Revised writer : writers) {
        Write old = write(writer, before);
        Write repaired = write(writer, after);
        was = old == null ? was : World.after(was, old);
        is = repaired == null ? is : World.after(is, repaired);
        unaffected |= old == null ? 0 : old.setMask();
        unaffected &= ~visible(was).differences(visible(is));
        states.add(new State(writer.action().position(), visible(was), unaffected));
      }
      return states;
    }

    private @Nullable Write write(Revised writer, int repairs) {
      Run run = writer.action().run();
      for (Revision revision : writer.revisions()) {
        run = ranked.subList(0, repairs).contains(revision.repair()) ? revision.run() : run;
      }
      return run.write(row);
    }

    private static Cells visible(Cells cells) {
      return cells.exists() ? cells : Cells.EMPTY;
    }
  }
}
