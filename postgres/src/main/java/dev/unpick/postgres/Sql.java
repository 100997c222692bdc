package dev.unpick.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Statements with parameters, on one connection. */
public record Sql(Connection connection) {
  private static final int ROWS_PER_FETCH = 2000;

  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(String name) {
    return "'" + name.replace("'", "''") + "'";
  }

  /** Returns how many rows it changed. */
  public int run(String statement, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement bound = bind(statement, parameters)) {
      return bound.executeUpdate();
    }
  }

  /** The first column of each row. */
  public List<String> texts(String query, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement bound = bind(query, parameters);
        ResultSet rows = bound.executeQuery()) {
      var texts = new ArrayList<String>();
      while (rows.next()) {
        texts.add(rows.getString(1));
      }
      return texts;
    }
  }

  public long number(String query, @Nullable Object... parameters) throws SQLException {
    return Long.parseLong(texts(query, parameters).getFirst());
  }

  /** Takes the row that a result is at. */
  public interface RowReader {
    void read(ResultSet row) throws SQLException;
  }

  /** Inside a transaction, it holds only a page of the rows at a time. */
  public void forEach(String query, RowReader reader, @Nullable Object... parameters)
      throws SQLException {
    forEach(ROWS_PER_FETCH, query, reader, parameters);
  }

  public void forEach(int pageRows, String query, RowReader reader, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement bound = bind(query, parameters)) {
      bound.setFetchSize(pageRows);
      try (ResultSet rows = bound.executeQuery()) {
        while (rows.next()) {
          reader.read(rows);
        }
      }
    }
  }

  /** A column of the type {@code text[]}. */
  public static List<String> texts(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }

  /** Any number of statements, sent as they are written. */
  public void script(String statements) throws SQLException {
    try (Statement plain = connection.createStatement()) {
      plain.setEscapeProcessing(false);
      plain.execute(statements);
    }
  }

  /** A collection is sent as an array of its members' text. */
  public PreparedStatement bind(String statement, @Nullable Object... parameters)
      throws SQLException {
    PreparedStatement bound = connection.prepareStatement(statement);
    for (int index = 0; index < parameters.length; index++) {
      bound.setObject(
          index + 1,
          parameters[index] instanceof Collection<?> all
              ? all.stream().map(each -> Objects.toString(each, null)).toArray(String[]::new)
              : parameters[index]);
    }
    return bound;
  }

  public interface Step {
    void run() throws SQLException;
  }

  /** Null if a step has been taken. If PostgreSQL refuses one of its rows, nothing of it stays. */
  public @Nullable SQLException refusalOf(Step step) throws SQLException {
    Savepoint before = connection.setSavepoint();
    try {
      run("set constraints all deferred");
      step.run();
      // A deferred constraint is checked here, where its rows can be found, and not at the commit.
      run("set constraints all immediate");
      connection.releaseSavepoint(before);
      return null;
    } catch (SQLException e) {
      if (!Postgres.isAboutARow(e)) {
        throw e;
      }
      connection.rollback(before);
      connection.releaseSavepoint(before);
      return e;
    }
  }

  /** Unlike "if not exists", it needs no right to create a schema that is there. */
  public void createSchema(String name) throws SQLException {
    if (texts("select 1 from pg_namespace where nspname = ?", name).isEmpty()) {
      run("create schema " + quote(name));
    }
  }

  /** A restore adds the keys last, and must find each table as it left it. */
  public void requireKey(String table) throws SQLException {
    if (texts(
            "select 1 from pg_constraint where conrelid = to_regclass(?) and contype = 'p'", table)
        .isEmpty()) {
      throw new SQLException(
          table + " has no primary key, as while it is being restored. If it is not, drop it",
          Postgres.NO_KEY);
    }
  }
}
