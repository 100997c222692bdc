package dev.unpick.cli.mirror;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Statements with parameters, on one connection. */
record Sql(Connection connection) {
  static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String literal(String name) {
    return "'" + name.replace("'", "''") + "'";
  }

  /** Returns how many rows it changed. */
  int run(String statement, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement bound = bind(statement, parameters)) {
      return bound.executeUpdate();
    }
  }

  /** The first column of each row. */
  List<String> texts(String query, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement bound = bind(query, parameters);
        ResultSet rows = bound.executeQuery()) {
      var texts = new ArrayList<String>();
      while (rows.next()) {
        texts.add(rows.getString(1));
      }
      return texts;
    }
  }

  PreparedStatement bind(String statement, @Nullable Object... parameters) throws SQLException {
    PreparedStatement bound = connection.prepareStatement(statement);
    for (int index = 0; index < parameters.length; index++) {
      bound.setObject(index + 1, parameters[index]);
    }
    return bound;
  }

  interface Step {
    void run() throws SQLException;
  }

  /** Null if a step has been taken. If PostgreSQL refuses one of its rows, nothing of it stays. */
  @Nullable SQLException refusalOf(Step step) throws SQLException {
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
  void createSchema(String name) throws SQLException {
    if (texts("select 1 from pg_namespace where nspname = ?", name).isEmpty()) {
      run("create schema " + quote(name));
    }
  }

  /** A restore adds the keys last, and must find each table as it left it. */
  void requireKey(String table) throws SQLException {
    if (texts(
            "select 1 from pg_constraint where conrelid = to_regclass(?) and contype = 'p'", table)
        .isEmpty()) {
      throw new SQLException(
          table + " has no primary key, as while it is being restored. If it is not, drop it",
          Postgres.NO_KEY);
    }
  }
}
