package dev.unpick.cli.attach;

import dev.unpick.attach.setup.Sessions;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.CommandFailure;
import java.sql.SQLException;
import picocli.CommandLine.Option;

/** Names the database. */
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class DatabaseOption {
  static final String URL =
      "Like jdbc:postgresql://host/database?user=name, as the tables' owner. Put the password in"
          + " $PGPASSWORD or ~/.pgpass.";

  @Option(names = "--db", required = true, paramLabel = "URL", description = URL)
  private String url;

  /** What to do on one connection. */
  public interface Task<T> {
    T run(Sql sql) throws SQLException, InterruptedException;
  }

  Postgres open() {
    return open(url);
  }

  private static Postgres open(String url) {
    return new Postgres("attach", url, System.getenv("PGPASSWORD"));
  }

  <T> T run(Task<T> task) {
    return run(url, task);
  }

  public static <T> T run(String url, Task<T> task) {
    try (Postgres database = open(url)) {
      database.requireOwnSessions();
      try (var connection = database.connect()) {
        return task.run(Sessions.prepare(connection));
      }
    } catch (SQLException e) {
      throw new CommandFailure("PostgreSQL: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandFailure("Interrupted", e);
    }
  }
}
