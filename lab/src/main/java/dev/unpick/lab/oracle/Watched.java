package dev.unpick.lab.oracle;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Store;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * The rows and answers that some action read at an earlier point. The replay keeps the past of
 * these alone, which costs one more pass over the history and saves keeping every version.
 */
final class Watched {
  private final List<Set<RowRef>> rows;
  private final Set<Position> answers = ConcurrentHashMap.newKeySet();

  private Watched(int partitions) {
    rows = Stream.<Set<RowRef>>generate(ConcurrentHashMap::newKeySet).limit(partitions).toList();
  }

  static Watched in(List<Store> stores, Executor readers) {
    var watched = new Watched(stores.size());
    Feed.onEach(
        stores,
        readers,
        (partition, store) -> {
          var feed = new Feed(partition, store, Runnable::run);
          for (Revised entry = feed.next(); entry != null; entry = feed.next()) {
            watched.add(entry.action().run());
            entry.revisions().forEach(revision -> watched.add(revision.run()));
          }
        });
    return watched;
  }

  private void add(Run run) {
    for (Reads.Remote remote : run.reads().remotes()) {
      Set<RowRef> known = rows.get(remote.partition() - 1);
      // Asking first keeps the readers of a hot row from queueing on its lock.
      if (!known.contains(remote.row())
          && known.add(remote.row())
          && remote.row().table() == RowRef.ANSWERS) {
        answers.add(Position.parse(remote.row().key()));
      }
    }
  }

  boolean hasRow(int partition, RowRef row) {
    return rows.get(partition - 1).contains(row);
  }

  boolean hasAnswer(Position action) {
    return answers.contains(action);
  }
}
