package dev.unpick.core.coordinator;

import dev.unpick.core.state.Register;
import dev.unpick.model.codec.Codec;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Tells one outage from partitions that take turns to be down, which no repair can wait out. The
 * count is stored, since the coordinator restarts as often as they do. A wrong answer only costs
 * time.
 */
final class Turns {
  /** After so many absences in a row, the next is expected to end like them. */
  private static final int ENOUGH = 3;

  /** Shorter absences count together. They have also lasted for as long as it took to notice. */
  private static final long SHORTEST_MICROS = 1_000_000 - Reports.SILENT_MICROS;

  private static final long LONGEST_MICROS = 300_000_000;

  /** With nobody away for so long, the row has ended. */
  private static final long CALM_MICROS = 2_000_000;

  /**
   * The absences in a row that have held one epoch up.
   *
   * @param since when the present turn began
   * @param away it lasts until these are back
   */
  record Row(long epoch, int ended, long longestMicros, long since, List<Integer> away) {
    static final Row NONE = new Row(0, 0, 0, 0, List.of());
    static final Codec<Row> CODEC = Codec.json(Row.class);
  }

  private final Register<Row> stored;
  private final long epoch;
  private long heldUpAt;

  Turns(Register<Row> stored, long epoch) {
    this.stored = stored;
    this.epoch = epoch;
  }

  /**
   * Call it in each step.
   *
   * @param absent the silent partitions, if they hold the epoch up
   * @param isSilent true also of one that has yet to report to this leader
   */
  void observe(Set<Integer> absent, IntPredicate isSilent, long now) {
    Row row = stored.get();
    if (row.epoch != epoch) {
      row = absent.isEmpty() ? row : new Row(epoch, 0, 0, now, List.copyOf(absent));
    } else {
      heldUpAt = heldUpAt == 0 || !absent.isEmpty() ? now : heldUpAt;
      row = Math.abs(now - heldUpAt) < CALM_MICROS ? next(row, absent, isSilent, now) : Row.NONE;
    }
    heldUpAt = row.epoch == epoch ? heldUpAt : 0;
    if (!row.equals(stored.get())) {
      stored.set(row);
    }
  }

  private Row next(Row row, Set<Integer> absent, IntPredicate isSilent, long now) {
    List<Integer> away = row.away.stream().filter(isSilent::test).toList();
    long micros = Math.abs(now - row.since);
    if (away.isEmpty() && !row.away.isEmpty() && micros >= SHORTEST_MICROS) {
      long longest = Math.max(row.longestMicros, micros + Reports.SILENT_MICROS);
      return new Row(epoch, row.ended + 1, longest, now, List.copyOf(absent));
    }
    return new Row(
        epoch,
        row.ended,
        row.longestMicros,
        row.since,
        away.isEmpty() ? List.copyOf(absent) : away);
  }

  /** An absence that lasts much longer than the others is no turn. */
  boolean areTaken(long now) {
    Row row = stored.get();
    return row.epoch == epoch
        && row.ended >= ENOUGH
        && Math.abs(now - row.since) < Math.min(2 * row.longestMicros, LONGEST_MICROS);
  }
}
