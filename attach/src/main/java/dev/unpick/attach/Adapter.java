package dev.unpick.attach;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.attach.feed.Blocker;
import dev.unpick.attach.feed.Feeder;
import dev.unpick.attach.feed.Reading;
import dev.unpick.attach.journal.Packer;
import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.attach.undo.Undoer;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Serves one attached database until something fails. All of its state is there or in Unpick. */
public final class Adapter {
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration LULL = Duration.ofSeconds(1);

  /** The second half of the advisory lock on the connection that undoes. */
  private static final int UNDOING = 2;

  private interface Work {
    /** Returns whether there is more at once. */
    boolean step() throws SQLException;
  }

  /** A failure of an adapter that was at work. It must start again, or nobody would be blocked. */
  public static final class Setback extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Setback(ExecutionException failure) {
      super(requireNonNullElse(failure.getCause(), failure).getMessage(), failure.getCause());
    }
  }

  private Adapter() {}

  /** Returns only by throwing. A second adapter waits in here until the first has gone. */
  public static void serve(
      String service, Postgres database, Function<Sync, Synced> partition, Terminal terminal)
      throws SQLException, InterruptedException {
    database.requireOwnSessions();
    try (var threads = Executors.newCachedThreadPool();
        Connection blocking = database.connect();
        Connection packing = database.connect();
        Connection feeding = database.connect();
        Connection undoing = database.connect()) {
      Sql feed = Sessions.prepare(feeding);
      Sql pack = exclusive(packing, Installation.PACKING, service, terminal);
      Installation installed = Installation.require(feed, service);
      installed.requireOwner(feed, partition.apply(Sync.asking(Sync.NO_JOURNAL)));
      installed.upgrade(pack);
      packing.setAutoCommit(false);
      var blocker = new Blocker(Sessions.prepare(blocking), service, partition, terminal::warn);
      var packer = new Packer(pack);
      long journal = installed.journal();
      Sql undo = exclusive(undoing, UNDOING, service, terminal);
      var reading = new Reading(feed, packer, journal, partition);
      var feeder = new Feeder(feed, packer, reading, blocker);
      var undoer = new Undoer(undo, packer, journal, reading::sync, LULL);
      if (reading.repeats() > 0) {
        terminal.warn(
            service
                + ": another cluster, or history that is lost, may have read "
                + Words.count(reading.repeats(), "transaction")
                + " of the journal. What their rows send outside awaits a decision. Give that"
                + " history's revocations and reinstatements again, and a former cluster's erasures"
                + " in the services");
      }
      terminal.say(service + ": attached, and following");
      var ends = new ExecutorCompletionService<Boolean>(threads);
      try {
        var _ = ends.submit(() -> repeat(feeder::work));
        var _ = ends.submit(() -> repeat(undoer::work));
        var _ =
            ends.submit(
                () ->
                    repeat(
                        () -> {
                          blocker.work();
                          return false;
                        }));
        ends.take().get();
      } catch (ExecutionException e) {
        switch (e.getCause()) {
          case CommandFailure cause -> throw cause;
          case null, default -> throw new Setback(e);
        }
      } finally {
        threads.shutdownNow();
        for (Connection connection : List.of(blocking, packing, feeding, undoing)) {
          connection.abort(Runnable::run);
        }
      }
    }
  }

  private static Sql exclusive(Connection connection, int lock, String service, Terminal terminal)
      throws SQLException, InterruptedException {
    Sql sql = Sessions.prepare(connection);
    Installation.require(sql, service);
    for (int tries = 0;
        sql.number("select pg_try_advisory_lock(?, ?)::int", Installation.LOCKS, lock) == 0;
        tries++) {
      if (tries == 10) {
        terminal.say(service + ": another adapter is running, so this one stands by");
      }
      Thread.sleep(PAUSE.multipliedBy(4));
    }
    connection.setAutoCommit(false);
    return sql;
  }

  private static boolean repeat(Work work) throws SQLException, InterruptedException {
    while (!Thread.interrupted()) {
      if (!work.step()) {
        Thread.sleep(PAUSE);
      }
    }
    throw new InterruptedException();
  }
}
