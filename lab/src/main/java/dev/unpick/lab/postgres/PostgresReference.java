package dev.unpick.lab.postgres;

import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * Finds the most writes a second that PostgreSQL acknowledges with a p99 of 50 ms or less.
 *
 * @param connections sessions on the primary
 * @param trialLength how long each rate is measured
 */
public record PostgresReference(Commits commits, int connections, Duration trialLength) {
  private static final double MAX_P99_MS = 50;
  private static final long FIRST_RATE_PER_CORE = 2000;
  private static final long LEAST_RATE = 100;
  private static final int ATTEMPTS = 2;
  private static final double PRECISION = 1.07;

  /** With the settings that measured fastest. */
  public static PostgresReference tuned(Duration trialLength) {
    // Beyond a dozen, backends queue for the locks on the log, and the rate falls.
    int connections = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 12);
    return new PostgresReference(Commits.GROUPED, connections, trialLength);
  }

  public static boolean isInstalled() {
    return Programs.find().isPresent();
  }

  /**
   * Starts three servers on consecutive ports, searches, and removes them.
   *
   * @param folder where their data goes for the while; if this process is root's, the user {@code
   *     postgres} must be able to enter it
   * @param progress takes a line for each rate tried
   * @return 0 if no rate met the limit
   */
  public long peakRate(Path folder, int firstPort, Consumer<String> progress)
      throws IOException, InterruptedException {
    Programs programs =
        Programs.find()
            .orElseThrow(
                () -> new CommandFailure("PostgreSQL's server programs are not on the PATH."));
    try (var servers =
        new Servers(programs, folder, List.of(firstPort, firstPort + 1, firstPort + 2))) {
      servers.start();
      var database = new Database(servers, Firm.Size.FULL);
      long held = 0;
      long missed = Long.MAX_VALUE;
      long rate = FIRST_RATE_PER_CORE * Runtime.getRuntime().availableProcessors();
      while (missed > PRECISION * held && rate >= LEAST_RATE) {
        if (holds(servers, database, rate, progress)) {
          held = rate;
        } else {
          missed = rate;
        }
        rate = missed == Long.MAX_VALUE ? 2 * rate : (held + missed) / 2;
      }
      return held;
    } catch (SQLException | ExecutionException e) {
      throw new IOException("The PostgreSQL reference failed: " + e.getMessage(), e);
    }
  }

  /** One hiccup of the machine must not cap the reference, so a miss gets another attempt. */
  private boolean holds(Servers servers, Database database, long rate, Consumer<String> progress)
      throws SQLException, InterruptedException, ExecutionException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      double p99Ms = measure(servers, database, rate);
      String outcome = Double.isFinite(p99Ms) ? "p99 %.1f ms".formatted(p99Ms) : "fell behind";
      progress.accept("PostgreSQL at %,d writes/s: %s".formatted(rate, outcome));
      if (p99Ms <= MAX_P99_MS) {
        return true;
      }
    }
    return false;
  }

  private double measure(Servers servers, Database database, long rate)
      throws SQLException, InterruptedException, ExecutionException {
    database.refresh();
    var sessions = new ArrayList<Session>();
    try {
      while (sessions.size() < connections) {
        sessions.add(new Session(servers, commits));
      }
      Trial.Result result = new Trial(sessions).run(rate, trialLength, Firm.Size.FULL);
      database.check(result.writes(), result.added());
      return result.p99Ms();
    } finally {
      for (Session session : sessions) {
        session.close();
      }
    }
  }
}
