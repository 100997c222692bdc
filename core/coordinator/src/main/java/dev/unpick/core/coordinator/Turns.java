package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.model.codec.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Tells one outage from partitions that take turns to be down, which no repair can wait out. The
 * count is stored, since the coordinator restarts as often as they do. A wrong answer only costs
 * time.
 */
final class Turns {
  /** After so many absences in a row, the next is expected to end like them. */
  private static final int ENOUGH = 3;

  /** Those that end within this count as one. Any has lasted at least a second in all. */
  private static final long SHORTEST_MICROS = 1_000_000 - Reports.SILENT_MICROS;

  private static final long LONGEST_MICROS = 300_000_000;

  /** With nobody away for so long, the row has ended. */
  private static final long CALM_MICROS = 2_000_000;

  /** Partitions that fell silent together. It lasts until all of them are back. */
  record Absence(long since, List<Integer> away) {}

  /**
   * The absences in a row that have held one epoch up.
   *
   * @param countedAt when the row began, or the last was counted
   * @param open oldest first
   */
  record Row(long epoch, int ended, long longestMicros, long countedAt, List<Absence> open) {
    static final Row NONE = new Row(0, 0, 0, 0, List.of());
    static final Codec<Row> CODEC = Codec.json(Row.class);
  }

  private final Register<Row> stored;
  private final long epoch;
  private long awayAt;

  Turns(Register<Row> stored, long epoch) {
    this.stored = stored;
    this.epoch = epoch;
  }

  /**
   * Call it in each step.
   *
   * @param absent the silent partitions
   * @param holdUp whether they hold the epoch up. Only that begins a row
   * @param isSilent true also of one that has yet to report to this leader
   */
  void observe(Set<Integer> absent, boolean holdUp, IntPredicate isSilent, long now) {
    Row row = stored.get();
    if (row.epoch != epoch) {
      row = !holdUp ? row : next(new Row(epoch, 0, 0, now, List.of()), absent, isSilent, now);
    } else {
      awayAt = awayAt == 0 || !absent.isEmpty() ? now : awayAt;
      row = Math.abs(now - awayAt) < CALM_MICROS ? next(row, absent, isSilent, now) : Row.NONE;
    }
    awayAt = row.epoch == epoch ? awayAt : 0;
    if (!row.equals(stored.get())) {
      stored.set(row);
    }
  }

  private Row next(Row row, Set<Integer> absent, IntPredicate isSilent, long now) {
    var open = new ArrayList<Absence>();
    var fresh = new TreeSet<>(absent);
    long longest = row.longestMicros;
    for (Absence absence : row.open) {
      List<Integer> away = absence.away.stream().filter(isSilent::test).toList();
      away.forEach(fresh::remove);
      if (away.isEmpty()) {
        long micros = Math.max(SHORTEST_MICROS, Math.abs(now - absence.since));
        longest = Math.max(longest, micros + Reports.SILENT_MICROS);
      } else {
        open.add(new Absence(absence.since, away));
      }
    }
    boolean counts =
        open.size() < row.open.size() && Math.abs(now - row.countedAt) >= SHORTEST_MICROS;
    if (!fresh.isEmpty()) {
      open.add(new Absence(now, List.copyOf(fresh)));
    }
    return new Row(
        epoch, row.ended + (counts ? 1 : 0), longest, counts ? now : row.countedAt, open);
  }

  /** An absence that lasts much longer than the others is no turn. */
  boolean areTaken(long now) {
    return haveEnded(ENOUGH, now);
  }

  boolean mayBeTaken(long now) {
    return haveEnded(1, now);
  }

  private boolean haveEnded(int count, long now) {
    Row row = stored.get();
    long since = row.open.isEmpty() ? row.countedAt : row.open.getFirst().since;
    return row.epoch == epoch
        && row.ended >= count
        && Math.abs(now - since) < Math.min(2 * row.longestMicros, LONGEST_MICROS);
  }
}
