package dev.unpick.core.partition;

import dev.unpick.core.control.Lineage.Stamp;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which reads of other partitions' rows a notice would still catch, if an action committed them
 * now. A receipt that is not covered has to be checked with its source.
 */
public final class Coverage {
  private final Clock clock;

  /**
   * By source and table, the source's clock after which every read is covered. It holds only for
   * this leader, and until the source loses what it has told it: an older receipt may be from a
   * history that a restore or a resume has forgotten.
   */
  private final Map<Long, Long> since = new HashMap<>();

  /** What {@link #since} was before it was forgotten. A late answer must not take it back. */
  private final Map<Long, Long> floors = new HashMap<>();

  /** By source and table, the cells that look-ups here have ever read. */
  private final StateTable<Long, Long> watched;

  /** Not stored: a new leader's actions check their receipts again. */
  private final Map<RemoteRow, Integer> checks = new HashMap<>();

  private final Map<Integer, Leader> leaders = new HashMap<>();

  private final ArrayDeque<Ended> ended = new ArrayDeque<>();

  /**
   * The last epoch that told of a change to a row. Earlier leaders may have heard more, but nothing
   * about the reads that this one has come to cover.
   */
  private final RowMarks noticedIn = new RowMarks();

  /** The source's clock up to which a row's reads have been {@linkplain #giveUp given up}. */
  private final RowMarks givenUp = new RowMarks();

  /** With the last batch that it has of each of some predecessors. */
  private record Leader(long tenure, List<Stamp> earlier) {}

  private record RemoteRow(int source, RowRef row) {}

  private record Ended(RemoteRow row, long clock) {}

  Coverage(Staging staging, Clock clock) {
    this.clock = clock;
    watched =
        staging.table(
            Spaces.META,
            Tables.Meta.COVERAGE,
            key -> Keys.of(key.longValue()),
            new Codec<>(Encoder::mask, Decoder::mask));
  }

  /** The cells that a look-up of a row is expected to read, and registers for. */
  public long watched(int source, RowRef row) {
    return Objects.requireNonNullElse(watched.get(table(source, row)), 0L);
  }

  public void watch(int source, RowRef row, long cells) {
    watched.putLazily(table(source, row), cells | watched(source, row));
  }

  /** Null until the source has certainly registered this partition as a reader of the table. */
  public @Nullable Long since(int source, RowRef row) {
    Long from = since.get(table(source, row));
    return from == null ? null : Math.max(from, givenUp.of(table(source, row), row));
  }

  /**
   * The source has checked a receipt at a time on its clock, and owes notices from then on, of that
   * table.
   */
  public void registered(int source, RowRef row, long sourceClock) {
    since.computeIfAbsent(
        table(source, row), table -> Math.max(sourceClock, floors.getOrDefault(table, 0L)));
  }

  /**
   * Whether a check also registers for the source's answers. Later reads may come in a bundle,
   * while the source is down. A partition can always ask itself, so it hears of its own answers
   * only once it has cited one.
   */
  public static boolean includesAnswers(int source, int reader) {
    return source != reader;
  }

  public void heard(int source, long tenure, List<Stamp> earlier) {
    if (leaderOf(source) != tenure) {
      leaders.put(source, new Leader(tenure, earlier));
    }
  }

  /** Zero if it has not been heard. */
  public long leaderOf(int source) {
    Leader leader = leaders.get(source);
    return leader == null ? 0 : leader.tenure;
  }

  /** Whether the last leader that was heard of a receipt's source has what it read. */
  public boolean isOfKnownHistory(Receipt receipt) {
    Leader leader = leaders.get(receipt.partition());
    return leader != null
        && (leader.tenure == receipt.leader()
            || leader.earlier.stream()
                .anyMatch(it -> it.tenure() == receipt.leader() && it.batch() >= receipt.batch()));
  }

  /** A source may no longer know that it owes notices. */
  public void forget(int source) {
    for (long table : List.copyOf(since.keySet())) {
      if (table >>> Integer.SIZE == source) {
        floors.put(table, Objects.requireNonNull(since.remove(table)));
      }
    }
  }

  public void noticed(int source, RowRef row, long epoch) {
    noticedIn.raise(table(source, row), row, epoch);
  }

  /** Whether an epoch after one has told of a change to a row, or may have. */
  public boolean isNoticedAfter(int source, RowRef row, long epoch) {
    return noticedIn.of(table(source, row), row) > epoch;
  }

  /** A receipt is being checked. Only a notice can tell of a change after its source's answer. */
  public void checkBegan(int source, RowRef row) {
    forgetOldChecks();
    checks.merge(new RemoteRow(source, row), 1, Integer::sum);
  }

  /** Its answer, if there was one, can be used for as long as a look-up's. */
  public void checkEnded(int source, RowRef row) {
    ended.add(new Ended(new RemoteRow(source, row), clock.read()));
  }

  /**
   * Gives up the reads of a row up to a point, so that a notice about them need not be kept. False
   * if an action that has yet to commit may hold such a read without asking its source again.
   */
  public boolean giveUp(int source, RowRef row, Position point) {
    forgetOldChecks();
    Long from = since(source, row);
    // The first check's answer says from when receipts are covered, and it may be an old one.
    boolean checking =
        from == null ? !checks.isEmpty() : checks.containsKey(new RemoteRow(source, row));
    if (checking || isRecent(point.clock())) {
      return false;
    }
    if (from != null && from < point.clock()) {
      givenUp.raise(table(source, row), row, point.clock());
    }
    return true;
  }

  /** Whether what was fetched at a time on its source's clock may still be used. */
  public boolean isRecent(long fetchedAt) {
    return clock.read() - fetchedAt < Limits.LOOKUP_AGE_MICROS;
  }

  private void forgetOldChecks() {
    while (!ended.isEmpty() && !isRecent(ended.getFirst().clock)) {
      checks.computeIfPresent(ended.remove().row, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  private static long table(int source, RowRef row) {
    return ((long) source << Integer.SIZE) | row.table();
  }
}
