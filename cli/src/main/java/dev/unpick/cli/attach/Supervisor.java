package dev.unpick.cli.attach;

import dev.unpick.attach.Adapter;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Postgres;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/**
 * Starts the adapter again, with new connections and a new token, after each failure that may pass.
 */
record Supervisor(
    String service, DatabaseOption database, Callable<Connection> cluster, Terminal terminal) {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Ends only by throwing. */
  Object run() throws Exception {
    String said = "";
    long saidNanos = 0;
    while (true) {
      String trouble = serve();
      if (!trouble.equals(said) || System.nanoTime() - saidNanos > TimeUnit.MINUTES.toNanos(1)) {
        terminal.warn(service + ": trying again after this: " + trouble);
        said = trouble;
        saidNanos = System.nanoTime();
      }
      Thread.sleep(PAUSE);
    }
  }

  private String serve() throws Exception {
    try (Postgres postgres = database.open();
        var connection = cluster.call()) {
      Adapter.serve(service, postgres, sync -> sync(connection, service, sync), terminal);
      return "It has ended";
    } catch (Adapter.Setback e) {
      return (e.getCause() instanceof SQLException ? "PostgreSQL: " : "") + e.getMessage();
    } catch (SQLException e) {
      if (!Postgres.mayPass(e)) {
        throw new CommandFailure("PostgreSQL: " + e.getMessage(), e);
      }
      return "PostgreSQL: " + e.getMessage();
    } catch (Refusal | CommandFailure e) {
      if (e.getCause() instanceof SQLException cause && Postgres.mayPass(cause)) {
        return String.valueOf(e.getMessage());
      }
      if ((e instanceof Refusal ? e : e.getCause()) instanceof Refusal refusal
          && (refusal.problem().retryable() || refusal.problem() == Problem.UNAUTHENTICATED)) {
        return String.valueOf(e.getMessage());
      }
      throw e;
    }
  }

  static Synced sync(Connection connection, String service, Sync sync) {
    return UnpickClient.await(
        connection
            .client()
            .call(connection.token(), "POST", "/v1/attached/" + service, sync, Synced.class));
  }
}
