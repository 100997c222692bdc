package dev.unpick.attach.feed;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Inbox;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.Packer;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.CommandFailure;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * One adapter's reading of the journal, for one history of one cluster. The database keeps who read
 * last. Nothing is reported before it is packed, so when the reader changes, all that the journal
 * has by then may have been sent. So may the inbox, if the database may have gone back.
 */
public final class Reading {
  /**
   * The last number that earlier readers may have read, or the largest number if that includes the
   * inbox. Only an entry that this run of the server wrote in this inbox proves that it is unread:
   * another may have come back with a restore or a failover.
   */
  private static final String MAY_HAVE_BEEN_READ =
      """
      case when exists (select from unpick.waiting where boot is distinct from pg_postmaster_start_time() or home <> %s)
        then %s else (select coalesce(max(last), 0) from unpick.journal) end
      """
          .formatted(Inbox.HOME, Long.MAX_VALUE);

  /** Says how {@code unpick.reading} changes when another reader comes. */
  private static final String HAND_OVER =
      """
      update unpick.reading set claim = next.claim, history = next.history, recorded = next.recorded,
        shared_through = %s, shared_xids = ?::bigint[], undone_through = null,
        undone_after = case when undone_through <= next.recorded then next.reached else least(undone_after, next.reached) end
      from (values (?::bigint, ?::bigint, ?::bigint, ?::bigint)) next (claim, history, recorded, reached)
      where (reading.claim, reading.history) is distinct from (next.claim, next.history) or reading.recorded > next.recorded
      """
          .formatted(MAY_HAVE_BEEN_READ);

  private final Sql sql;
  private final long journal;
  private final Function<Sync, Synced> partition;
  private final Synced start;
  private final long sharedThrough;

  /** A prepared transaction's entries are not seen until it commits, which it may do again. */
  private final Set<Integer> sharedXids = new HashSet<>();

  private final long undoneAfter;
  private final long undoneThrough;
  private long recorded;

  /**
   * No other adapter may still be packing or undoing. The connection commits each statement, and is
   * the feeder's from then on.
   */
  public Reading(Sql sql, Packer packer, long journal, Function<Sync, Synced> partition)
      throws SQLException {
    this.sql = sql;
    this.journal = journal;
    this.partition = partition;
    requireNoLoss(new Journal(sql, packer.layouts()), partition.apply(Sync.asking(journal)));
    start = partition.apply(Sync.starting(journal));
    recorded = start.number();
    long reached = start.reached() == null ? 0 : requireNonNull(start.reached()).number();
    // One that commits between these two statements is seen by both.
    List<String> prepared =
        sql.texts("select transaction from pg_prepared_xacts where database = current_database()");
    sql.run(HAND_OVER, prepared, start.claim(), start.history(), recorded, reached);
    if (sql.number("select count(*) from unpick.reading where undone_through is null") > 0) {
      // The earlier reader's last undos may still be in the inbox.
      long packed = packer.pack();
      sql.run(
          "update unpick.reading set undone_through = ?, shared_through = least(shared_through, ?)",
          packed,
          packed);
    }
    if (sql.number("select count(*) from unpick.reading where home <> " + Inbox.HOME) > 0) {
      var _ = packer.pack();
      sql.run("update unpick.reading set home = " + Inbox.HOME);
    }
    sharedThrough = sharedThrough(sql);
    sql.forEach(
        "select unnest(shared_xids) from unpick.reading",
        row -> sharedXids.add((int) row.getLong(1)));
    undoneAfter = sql.number("select undone_after from unpick.reading");
    undoneThrough = sql.number("select undone_through from unpick.reading");
  }

  private void requireNoLoss(Journal packed, Synced state) throws SQLException {
    if (hasLost(packed, state)) {
      LostSteps.report(sql, journal, partition);
      throw new CommandFailure(
          "The database has lost transactions that Unpick has recorded, as after a restore or a"
              + " failover to a standby that lagged. Each undo that it has lost awaits a decision."
              + " Run `unpick attach remove`, and install again");
    }
  }

  private static boolean hasLost(Journal packed, Synced state) throws SQLException {
    return packed.hasLost(new Sync.Mark(state.number(), state.micros()))
        || packed.hasLost(state.reached());
  }

  private static long sharedThrough(Sql sql) throws SQLException {
    return sql.number("select shared_through from unpick.reading");
  }

  /**
   * The last number that another cluster than this one, or a lost history, may have read. If the
   * database has gone back, even what waits in its inbox may have been.
   */
  public static long sharedThrough(Sql sql, long journal, Synced cluster) throws SQLException {
    if (cluster.journal() == journal && hasLost(new Journal(sql, new Layouts(sql)), cluster)) {
      return Long.MAX_VALUE;
    }
    long same =
        sql.number(
            "select count(*) from unpick.reading where (claim, history) = (?, ?) and recorded <= ?",
            cluster.claim(),
            cluster.history(),
            cluster.numberIn(journal));
    return same > 0
        ? sharedThrough(sql)
        : sql.number("select %s from unpick.reading".formatted(MAY_HAVE_BEEN_READ));
  }

  /**
   * Any thread may call it. The partition refuses entries and steps once it has another history.
   */
  public Synced sync(Sync sync) {
    return partition.apply(sync.meantFor(start.history()));
  }

  /** How many entries the partition had yet to read at the start that others may have read. */
  public long repeats() {
    return Math.max(0, sharedThrough - start.number());
  }

  long journal() {
    return journal;
  }

  Synced start() {
    return start;
  }

  /** See {@link Sync.Entry#again}. */
  boolean isAgain(Commit commit) {
    return commit.isUndo()
        ? commit.number() > undoneAfter && commit.number() <= undoneThrough
        : commit.number() <= sharedThrough || sharedXids.contains((int) commit.xid());
  }

  /** Stores how far the partition is, which shows a loss that the partition has not noticed. */
  void note(Synced state) throws SQLException {
    if (state.number() < recorded) {
      throw new IllegalStateException("Unpick has lost transactions that it had recorded");
    }
    if (state.number() > recorded) {
      recorded = state.number();
      sql.run("update unpick.reading set recorded = ?", recorded);
    }
  }
}
