package dev.unpick.attach.undo;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * How the tries of one undo wait for locks. A live transaction that has waited for {@code
 * deadlock_timeout} looks for a deadlock, and dies if it finds one, so the undo has to give way
 * first.
 */
final class Locking {
  /** A hasty try that has held locks for this long waits for no more. */
  private static final long WAITING_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** It finds a circle that it closes at once, and leaves one that another closes in time. */
  private static final String PATIENT =
      """
      select set_config('lock_timeout', least(setting::bigint * 4 / 5 + 1, 5000)::text, true) from pg_settings where name = 'deadlock_timeout';
      select set_config('deadlock_timeout', '1ms', true) where has_parameter_privilege('deadlock_timeout', 'set')
      """;

  private final Sql sql;

  /** The tables that an earlier try has needed for itself. */
  private final Set<String> wholeTables = new LinkedHashSet<>();

  private boolean patient;
  private long deadline;

  Locking(Sql sql) {
    this.sql = sql;
  }

  /** Later tries queue for their rows, which is the only way to get those that are never free. */
  void bePatient() {
    patient = true;
  }

  void begin() throws SQLException {
    sql.script(patient ? PATIENT : "set local lock_timeout = '50ms'");
    for (String table : wholeTables) {
      sql.script("lock table only " + table + " in exclusive mode");
    }
  }

  /** Whoever waits for a row holds its table, so the next try takes the table before its rows. */
  void lockWhole(LiveTable table) throws SQLException {
    if (wholeTables.add(table.name)) {
      sql.script("lock table only " + table.name + " in exclusive mode nowait");
    }
  }

  /** From here on, others may be waiting for it. */
  void startClock() {
    deadline = System.nanoTime() + WAITING_NANOS;
  }

  void stopWaitingIfLate() throws SQLException {
    if (!patient && System.nanoTime() - deadline > 0) {
      sql.run("set local lock_timeout = '1ms'");
    }
  }
}
