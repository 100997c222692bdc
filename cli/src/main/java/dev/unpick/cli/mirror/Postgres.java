package dev.unpick.cli.mirror;

import dev.unpick.terminal.CommandFailure;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** The database that a mirror writes to. No message shows the URL, which may hold a password. */
final class Postgres implements AutoCloseable {
  static final String NO_KEY = "42P10";
  static final String NO_TABLE = "42P01";

  /** A value, a constraint, an index's limit or a trigger's exception. */
  private static final List<String> ROW_STATES = List.of("22", "23", "54", "P0");

  /**
   * A lost connection, a rollback, a lack of room, a shutdown or an I/O error, a standby, a lock's
   * timeout, and a table, key or column that somebody has dropped.
   */
  private static final List<String> PASSING_STATES =
      List.of("08", "40", "53", "57", "58", "25006", "55P03", NO_TABLE, NO_KEY, "42703", "3F000");

  private final Driver driver;
  private final String url;
  private final Properties properties = new Properties();
  private final List<Connection> open = new ArrayList<>();
  private boolean closed;

  Postgres(String url, @Nullable String password) {
    try {
      driver = DriverManager.getDriver(url);
    } catch (SQLException e) {
      throw new CommandFailure(
          "--to must be like jdbc:postgresql://host:5432/database?user=name", e);
    }
    this.url = url;
    properties.setProperty("ApplicationName", "unpick mirror");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("socketTimeout", "600");
    if (password != null) {
      properties.setProperty("password", password);
    }
  }

  Connection connect() throws SQLException {
    Connection connection = driver.connect(url, properties);
    synchronized (this) {
      open.removeIf(Postgres::isClosed);
      open.add(connection);
      if (closed) {
        close();
      }
    }
    return connection;
  }

  private static boolean isClosed(Connection connection) {
    try {
      return connection.isClosed();
    } catch (SQLException _) {
      return true;
    }
  }

  static boolean mayPass(SQLException failure) {
    return isAmong(PASSING_STATES, failure);
  }

  static boolean isAboutARow(SQLException failure) {
    return isAmong(ROW_STATES, failure);
  }

  private static boolean isAmong(List<String> states, SQLException failure) {
    return states.stream().anyMatch(String.valueOf(failure.getSQLState())::startsWith);
  }

  /** Ends every statement that waits, which an interrupt does not. */
  @Override
  public synchronized void close() throws SQLException {
    closed = true;
    for (Connection connection : open) {
      connection.abort(Runnable::run);
    }
  }
}
