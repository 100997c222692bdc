package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The rule for an erasure: no order is about it, and after a key's last one that has no row. */
final class Erasures {
  /** By erased key, every row that has been written under it. */
  private final Map<Key, Set<RowRef>> written = new ConcurrentHashMap<>();

  private record Key(int partition, String name) {}

  /** Show it every action before the replay. */
  void survey(int partition, Action action) {
    if (action.isErasure() && action.run().input().equals(Action.WHOLE_KEY)) {
      written.put(new Key(partition, action.key()), Set.of());
    }
  }

  /** The same keys with no rows yet, for one replay. */
  Erasures afresh() {
    var fresh = new Erasures();
    written.keySet().forEach(key -> fresh.written.put(key, new LinkedHashSet<>()));
    return fresh;
  }

  void written(int partition, RowRef row) {
    Set<RowRef> rows =
        written.isEmpty() ? null : written.get(new Key(partition, RowRef.partitionKey(row.key())));
    if (rows != null) {
      rows.add(row);
    }
  }

  Judgement judge(Subject subject, Rows now) {
    Run first = subject.action().run();
    var rows = new LinkedHashSet<RowRef>();
    first.writes().forEach(write -> rows.add(write.row()));
    if (first.input().equals(Action.WHOLE_KEY)) {
      written.getOrDefault(new Key(subject.partition(), subject.action().key()), Set.of()).stream()
          .filter(row -> !now.get(row).equals(Cells.EMPTY))
          .forEach(rows::add);
    }
    return Judgement.of(Run.erasing(first.input(), rows));
  }
}
