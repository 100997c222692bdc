package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Era;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The rule for an erasure: no order is about it, and after a key's last one that has no row. A
 * replay may divide the deleting among further pieces as it likes, and the last must finish it. No
 * such piece deletes a row of another key. What comes of a request from before the order leaves no
 * row under that key, and what comes of a later one stands.
 */
final class Erasures {
  /** By erased key, every row that has been written under it. */
  private final Map<Key, Set<RowRef>> written = new ConcurrentHashMap<>();

  /** By erasure, the last of its pieces, if it has any. */
  private final Map<Position, Position> lastPieces = new ConcurrentHashMap<>();

  /** By key, the replay-only calls that may have been put behind one of its erasures. */
  private final Map<Key, Set<Position>> movedBehind = new ConcurrentHashMap<>();

  /** By key, oldest first. */
  private final Map<Key, List<Erasure>> wholeErasures = new ConcurrentHashMap<>();

  /** Whether an erasure can lie before the history that is surveyed. */
  private final boolean mayHaveExpired;

  /** The clock value of the first request that a release after 0.7.0 has recorded. */
  private final LongAccumulator firstEra = new LongAccumulator(Math::min, Long.MAX_VALUE);

  private record Key(int partition, String name) {}

  /**
   * An action that left its key without a row.
   *
   * @param stamp of the last order that it carried out. It is 0 for releases up to 0.7.0
   */
  private record Erasure(Position position, long stamp) {
    /** A partition that was out of touch may have missed the order, so then its clock counts. */
    boolean cameAfter(Era request) {
      return request.pending().contains(stamp)
          || (request.heard() < stamp
              && request.clock() < stamp
              && request.clock() < position.clock());
    }

    /** Such a request's calls wait for the erasure. Others may run before its order arrives. */
    boolean isAwaitedBy(Era request) {
      return stamp != 0 && request.reusesKey() && request.heard() >= stamp && !cameAfter(request);
    }
  }

  Erasures(boolean mayHaveExpired) {
    this.mayHaveExpired = mayHaveExpired;
  }

  /** Show it every action before the replay. */
  void survey(int partition, Action action) {
    if (action.era().isRecorded() && action.origin().cause() == null) {
      firstEra.accumulate(action.position().clock());
    }
    var key = new Key(partition, action.key());
    if (action.isErasure() && action.run().input().equals(Action.WHOLE_KEY)) {
      written.put(key, Set.of());
      wholeErasures
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .add(new Erasure(action.position(), action.era().heard()));
    } else if (action.isErasure() && !action.position().isLive()) {
      lastPieces.merge(erasureOf(action), action.position(), Position::max);
    } else if (action.position().issuer() == 0) {
      movedBehind.computeIfAbsent(key, _ -> new HashSet<>()).add(action.position());
    }
  }

  /**
   * Where a replay-only call runs. It lies behind an erasure that its request awaited, and behind
   * none that was ordered after that request. Between those, the record says.
   *
   * @param behind gives its place behind a predecessor
   */
  Position place(
      int partition, String name, Era request, Position inLane, UnaryOperator<Position> behind) {
    var key = new Key(partition, name);
    List<Erasure> erasures = wholeErasures.getOrDefault(key, List.of());
    Function<Erasure, Position> past =
        it -> behind.apply(Position.max(inLane, it.position.pastChildren()));
    if (!erasures.isEmpty() && erasures.getLast().isAwaitedBy(request)) {
      return past.apply(erasures.getLast());
    }
    return erasures.stream()
        .filter(it -> it.stamp == 0 || !it.cameAfter(request))
        .map(past)
        .filter(movedBehind.getOrDefault(key, Set.of())::contains)
        .findFirst()
        .orElseGet(() -> behind.apply(inLane));
  }

  /** Whether an action is marked as {@linkplain Action#erased erased} just if it should be. */
  boolean hasRightMark(int partition, Action action) {
    if (!action.erased() && (wholeErasures.isEmpty() || action.origin().cause() == null)) {
      return true;
    }
    List<Erasure> all = wholeErasures.getOrDefault(new Key(partition, action.key()), List.of());
    if (action.erased()
        && action.hasMoved()
        && all.stream().anyMatch(it -> it.cameAfter(action.rootEra()))) {
      return true; // It keeps the mark of an earlier place.
    }
    Erasure last =
        all.reversed().stream()
            .filter(it -> it.position.isBefore(action.position()))
            .findFirst()
            .orElse(null);
    if (action.origin().cause() == null
        || action.isErasure()
        || (last == null && !mayHaveExpired)) {
      return !action.erased();
    }
    if (last == null || last.stamp == 0) {
      return true;
    }
    // A later erasure takes the rows of a call that a repair has since put before it.
    boolean isMoot = !action.position().isLive() && !last.equals(all.getLast());
    boolean isLate = last.cameAfter(action.rootEra());
    return action.erased() == isLate || (isLate && isMoot);
  }

  /** Whether a release up to 0.7.0, which recorded no eras, may still have run at some time. */
  boolean mayPrecedeEras(long micros) {
    return micros < firstEra.get();
  }

  private static Position erasureOf(Action piece) {
    return new Position(piece.position().clock(), piece.position().issuer(), "");
  }

  /** The same keys with no rows yet, for one replay. */
  Erasures afresh() {
    var fresh = new Erasures(mayHaveExpired);
    written.keySet().forEach(key -> fresh.written.put(key, new LinkedHashSet<>()));
    fresh.lastPieces.putAll(lastPieces);
    fresh.wholeErasures.putAll(wholeErasures);
    fresh.firstEra.accumulate(firstEra.get());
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
