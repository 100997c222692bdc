package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The rule for an erasure: no order is about it, and after a key's last one that has no row. A
 * replay may divide the deleting among further pieces as it likes, and the last must finish it. No
 * such piece deletes a row of another key. Whether a call that only replays make belongs behind an
 * erasure hangs on the order's stamp, which history lacks, so the record says.
 */
final class Erasures {
  /** By erased key, every row that has been written under it. */
  private final Map<Key, Set<RowRef>> written = new ConcurrentHashMap<>();

  /** By erasure, the last of its pieces, if it has any. */
  private final Map<Position, Position> lastPieces = new ConcurrentHashMap<>();

  /** By key, the replay-only calls that may have been put behind one of its erasures. */
  private final Map<Key, Set<Position>> movedBehind = new ConcurrentHashMap<>();

  private final Map<Key, List<Position>> wholeErasures = new ConcurrentHashMap<>();

  private record Key(int partition, String name) {}

  /** Show it every action before the replay. */
  void survey(int partition, Action action) {
    var key = new Key(partition, action.key());
    if (action.isErasure() && action.run().input().equals(Action.WHOLE_KEY)) {
      written.put(key, Set.of());
      wholeErasures.computeIfAbsent(key, _ -> new ArrayList<>()).add(action.position());
    } else if (action.isErasure() && !action.position().isLive()) {
      lastPieces.merge(erasureOf(action), action.position(), Position::max);
    } else if (action.position().issuer() == 0) {
      movedBehind.computeIfAbsent(key, _ -> new HashSet<>()).add(action.position());
    }
  }

  /**
   * Where a replay-only call runs: behind a later erasure of its key if the record has it there.
   *
   * @param behind gives its place behind a predecessor
   */
  Position place(int partition, String name, Position inLane, UnaryOperator<Position> behind) {
    var key = new Key(partition, name);
    return wholeErasures.getOrDefault(key, List.of()).stream()
        .map(erasure -> behind.apply(Position.max(inLane, erasure.pastChildren())))
        .filter(movedBehind.getOrDefault(key, Set.of())::contains)
        .findFirst()
        .orElseGet(() -> behind.apply(inLane));
  }

  private static Position erasureOf(Action piece) {
    return new Position(piece.position().clock(), piece.position().issuer(), "");
  }

  /** The same keys with no rows yet, for one replay. */
  Erasures afresh() {
    var fresh = new Erasures();
    written.keySet().forEach(key -> fresh.written.put(key, new LinkedHashSet<>()));
    fresh.lastPieces.putAll(lastPieces);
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
    Action action = subject.action();
    if (first.input().equals(Action.WHOLE_KEY) || !action.position().isLive()) {
      boolean isLast =
          lastPieces.getOrDefault(erasureOf(action), action.position()).equals(action.position());
      Stream<RowRef> candidates =
          isLast
              ? written.getOrDefault(new Key(subject.partition(), action.key()), Set.of()).stream()
              : subject.recorded().current().writes().stream().map(Write::row);
      candidates.filter(row -> !now.get(row).equals(Cells.EMPTY)).forEach(rows::add);
    }
    if (!action.position().isLive()) {
      rows.removeIf(row -> !RowRef.partitionKey(row.key()).equals(action.key()));
    }
    return Judgement.of(Run.erasing(first.input(), rows));
  }
}
