package dev.unpick.attach.setup;

import dev.unpick.postgres.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** Makes a session independent of what its database or role has been set to. */
public final class Sessions {
  private Sessions() {}

  public static Sql prepare(Connection connection) throws SQLException {
    var sql = new Sql(connection);
    sql.script(
        """
        set search_path = pg_catalog, pg_temp; set jit = off; set row_security = off; set work_mem = '64MB';
        set default_transaction_isolation = 'read committed'; set default_transaction_read_only = off;
        set statement_timeout = 0; set lock_timeout = 0; set idle_in_transaction_session_timeout = '2min';
        set tcp_keepalives_idle = 10; set tcp_keepalives_interval = 5; set tcp_keepalives_count = 3;
        select set_config(name, boot_val, false) from pg_settings
        where name in ('transaction_timeout', 'temp_file_limit') and (context = 'user' or current_setting('is_superuser')::boolean);
        select set_config('synchronous_commit', 'on', false)
        where current_setting('synchronous_commit') in ('off', 'local')
        """);
    return sql;
  }

  /** Gives values the text that they have in the journal. The driver sees to the date style. */
  public static void pinText(Sql sql) throws SQLException {
    sql.script(
        """
        set timezone = 'UTC'; set intervalstyle = 'postgres'; set extra_float_digits = 3;
        set bytea_output = 'hex'; set lc_monetary = 'C'; set xmloption = content; set array_nulls = on
        """);
  }

  /**
   * Takes a step under a table's {@code unpick.path_of}, so its statements must qualify every name.
   * After a failure, the rollback restores the path.
   */
  public static void onPath(Sql sql, String path, Sql.Step step) throws SQLException {
    sql.texts("select set_config('search_path', ?, true)", path);
    step.run();
    sql.run("set local search_path = pg_catalog, pg_temp");
  }
}
