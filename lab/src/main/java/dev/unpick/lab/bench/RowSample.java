package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Rows to read during a repair. They come from pages spread over the history since the agent went
 * wrong, and not from anything that the engine says.
 *
 * @param suspect written by the agent, or by an action that read such a row
 * @param others written by the other actions of those pages
 */
record RowSample(List<Place> suspect, List<Place> others) {
  private static final int PAGES = 64;
  private static final int PAGE = 256;
  private static final int ROWS_OF_EACH_KIND = 500;

  record Place(int partition, RowRef row) {}

  /** The stretches are those of the history since the agent went wrong, in order. */
  static RowSample of(List<? extends Store> stores, List<Span> stretches) {
    var suspect = new LinkedHashSet<Place>();
    var others = new LinkedHashSet<Place>();
    long[] cursors = new long[stores.size()];
    int pagesEach = Math.ceilDiv(PAGES, stretches.size());
    for (Span stretch : stretches) {
      for (int page = 0; page < pagesEach; page++) {
        long from = stretch.fromMicros() - 1 + stretch.micros() * page / pagesEach;
        for (int index = 0; index < stores.size(); index++) {
          int partition = index + 1;
          var archive = new Archive(stores.get(index));
          for (Action action : archive.actions(Math.max(from, cursors[index]), PAGE)) {
            Set<Place> kind = isSuspect(action, partition, suspect) ? suspect : others;
            action.run().writes().forEach(write -> kind.add(new Place(partition, write.row())));
            cursors[index] = action.position().clock();
          }
        }
      }
    }
    return new RowSample(some(suspect), some(others));
  }

  boolean isEmpty() {
    return suspect.isEmpty() && others.isEmpty();
  }

  /** As often a suspect row as another. */
  Place pick(SplittableRandom random) {
    List<Place> kind =
        others.isEmpty() || (!suspect.isEmpty() && random.nextBoolean()) ? suspect : others;
    return kind.get(random.nextInt(kind.size()));
  }

  private static boolean isSuspect(Action action, int partition, Set<Place> suspect) {
    Reads reads = action.run().reads();
    return (action.origin() instanceof Origin.Request request && request.isBy(Firm.PRICING_AGENT))
        || Stream.concat(
                reads.rows().stream().map(read -> new Place(partition, read.row())),
                reads.remotes().stream().map(read -> new Place(read.partition(), read.row())))
            .anyMatch(suspect::contains);
  }

  private static List<Place> some(Set<Place> places) {
    var all = new ArrayList<>(places);
    Collections.shuffle(all, new Random(all.size()));
    return List.copyOf(all.subList(0, Math.min(all.size(), ROWS_OF_EACH_KIND)));
  }
}
