package dev.unpick.postgres;

import dev.unpick.terminal.CommandFailure;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A user's database. No message shows the URL, which may hold a password. */
public final class Postgres implements AutoCloseable {
  private static final Duration LONGEST_STATEMENT = Duration.ofMinutes(10);
  private static final int POOLER_PROBES = 10;
  private static final String SESSIONS =
      "select pid || ' ' || extract(epoch from pg_postmaster_start_time()) from pg_stat_activity";

  public static final String NO_KEY = "42P10";
  public static final String NO_TABLE = "42P01";

  /** A value, a constraint, an index's limit or a trigger's exception. */
  private static final List<String> ROW_STATES = List.of("22", "23", "54", "P0");

  /**
   * A lost connection, a rollback, a lack of room, a shutdown or an I/O error, a standby, the
   * timeout of a transaction or a lock, and a database, table, key or column that somebody has
   * dropped.
   */
  private static final List<String> PASSING_STATES =
      List.of(
          "08", "40", "53", "57", "58", "25006", "25P03", "25P04", "55P03", NO_TABLE, NO_KEY,
          "42703", "3F000", "3D000");

  private final Driver driver;
  private final String url;
  private final Properties properties = new Properties();
  private final Duration patience;

  /** With the server's name for each one's session. */
  private final Map<Connection, String> open = new ConcurrentHashMap<>();

  private final Thread watch = Thread.ofVirtual().unstarted(this::watch);
  private volatile boolean closed;

  public Postgres(String command, String url, @Nullable String password) {
    this(command, url, password, Duration.ofSeconds(10));
  }

  /** A server that does not answer a login within the patience is passed over. */
  public Postgres(String command, String url, @Nullable String password, Duration patience) {
    this.patience = patience;
    try {
      driver = DriverManager.getDriver(url);
    } catch (SQLException e) {
      throw new CommandFailure(
          "The database's URL must be like jdbc:postgresql://host:5432/database?user=name", e);
    }
    this.url = url;
    properties.setProperty("ApplicationName", "unpick " + command);
    properties.setProperty("socketFactory", ClosableSockets.class.getName());
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("targetServerType", "primary");
    properties.setProperty("socketTimeout", Long.toString(patience.toSeconds()));
    if (password != null) {
      properties.setProperty("password", password);
    }
  }

  public Connection connect() throws SQLException {
    Connection connection = driver.connect(url, properties);
    try {
      String session =
          new Sql(connection).texts(SESSIONS + " where pid = pg_backend_pid()").getFirst();
      if (connection.getNetworkTimeout() == patience.toMillis()) {
        connection.setNetworkTimeout(Runnable::run, (int) LONGEST_STATEMENT.toMillis());
      }
      register(connection, session);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Refuses a pooler that lends a session for a transaction at a time, where settings and locks
   * would pass to other clients. It shows by giving one client's session to another, or a second
   * session to the same.
   */
  public void requireOwnSessions() throws SQLException {
    try (Connection one = driver.connect(url, properties);
        Connection other = driver.connect(url, properties)) {
      int ones = processOf(one);
      int others = processOf(other);
      for (int probe = 0; probe < POOLER_PROBES; probe++) {
        new Sql(other).script("begin");
        boolean own = ones != others && processOf(other) == others && processOf(one) == ones;
        new Sql(other).script("rollback");
        if (!own) {
          throw new CommandFailure(
              "This address is a pooler's that shares sessions among clients. Give PostgreSQL's own"
                  + " address, or a pool in session mode");
        }
      }
    }
  }

  /** It prepares no statement, which would stay in the session. */
  private static int processOf(Connection connection) throws SQLException {
    try (Statement plain = connection.createStatement();
        ResultSet row = plain.executeQuery("select pg_catalog.pg_backend_pid()")) {
      row.next();
      return row.getInt(1);
    }
  }

  private synchronized void register(Connection connection, String session) throws SQLException {
    open.keySet().removeIf(Postgres::isClosed);
    open.put(connection, session);
    if (closed) {
      close();
    } else if (watch.getState() == Thread.State.NEW) {
      watch.start();
    }
  }

  /**
   * A statement may rightly take minutes, so its silence does not show that its server hangs. A
   * primary that does not know its session does.
   */
  private void watch() {
    try {
      while (!closed) {
        Thread.sleep(patience.dividedBy(2));
        try (Connection primary = driver.connect(url, properties)) {
          while (!closed) {
            var lost = new HashMap<>(open);
            lost.values().removeAll(new HashSet<>(new Sql(primary).texts(SESSIONS)));
            for (Connection connection : lost.keySet()) {
              connection.abort(Runnable::run);
            }
            Thread.sleep(patience.dividedBy(2));
          }
        } catch (SQLException _) {
          // There may be another primary next time.
        }
      }
    } catch (InterruptedException _) {
      // It has been closed.
    }
  }

  private static boolean isClosed(Connection connection) {
    try {
      return connection.isClosed();
    } catch (SQLException _) {
      return true;
    }
  }

  public static boolean mayPass(SQLException failure) {
    return isAmong(PASSING_STATES, failure);
  }

  public static boolean isAboutARow(SQLException failure) {
    return isAmong(ROW_STATES, failure);
  }

  private static boolean isAmong(List<String> states, SQLException failure) {
    return states.stream().anyMatch(String.valueOf(failure.getSQLState())::startsWith);
  }

  /** Ends every statement that waits, which an interrupt does not. */
  @Override
  public synchronized void close() throws SQLException {
    closed = true;
    watch.interrupt();
    for (Connection connection : open.keySet()) {
      connection.abort(Runnable::run);
    }
  }
}
