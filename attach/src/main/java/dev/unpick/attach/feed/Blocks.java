package dev.unpick.attach.feed;

import dev.unpick.attach.journal.Principals;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has the trigger refuse revoked principals, and outwaits the transactions that it let through. */
final class Blocks {
  /** After this a revoked role's own open transaction is ended. A pool's is only waited for. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  /**
   * A transaction takes such a lock before its first change, and then learns of a replaced
   * function, however old its snapshot is. A prepared one has no process.
   */
  private static final String WRITERS =
      """
      select virtualtransaction, pid, usename from pg_locks left join pg_stat_activity using (pid)
      where relation in (select tgrelid from pg_trigger where tgname ^@ '!unpick')
        and mode = 'RowExclusiveLock'
        and database = (select oid from pg_database where datname = current_database())
        and (pid is null or usename = any (?::text[]))
      """;

  /** Only a superuser may end a superuser's session. */
  private static final String END =
      """
      select pg_terminate_backend(pid) from pg_stat_activity a
      where (current_setting('is_superuser')::boolean or usesysid not in (select oid from pg_roles where rolsuper)) and
      """;

  /**
   * A revoked role can still lock rows and tables, and so keep an undo out. Not every role may see
   * when another's transaction began.
   */
  private static final String END_LOCKERS =
      END
          + """
          usename = any (?::text[]) and datname = current_database() and (xact_start < now() - ? * interval '1 second') is not false
            and (usename <> session_user or application_name <> current_setting('application_name'))
            and exists (select from pg_locks l join pg_trigger on tgrelid = relation
              where l.pid = a.pid and tgname = '!unpick' and mode not in ('AccessShareLock', 'SIReadLock'))
          """;

  private record Writer(int pid, @Nullable String role) {}

  private final Sql sql;
  private final Consumer<String> warnings;
  private @Nullable List<String> enforced;
  private List<String> names = List.of();
  private List<String> roles = List.of();
  private Set<String> awaited = new HashSet<>();
  private long sinceNanos;
  private long sweptNanos = System.nanoTime();
  private boolean warned;

  Blocks(Sql sql, Consumer<String> warnings) {
    this.sql = sql;
    this.warnings = warnings;
  }

  /** Returns whether none of these principals can commit a change any more. Ask until it does. */
  boolean enforce(List<String> principals) throws SQLException {
    if (!principals.equals(enforced)) {
      names = storable(principals.stream().map(Principals::nameOf).toList());
      List<String> pools = sql.texts("select unnest(pools) from unpick.installation");
      define(storable(principals.stream().map(Principals::startOf).toList()));
      roles = Stream.concat(names.stream(), pools.stream()).toList();
      awaited = names.isEmpty() ? new HashSet<>() : new HashSet<>(writers().keySet());
      enforced = principals;
      sinceNanos = System.nanoTime();
      warned = false;
    }
    if (!names.isEmpty() && System.nanoTime() - sweptNanos > GRACE.toNanos()) {
      sweptNanos = System.nanoTime();
      sql.texts(END_LOCKERS, names, GRACE.toSeconds());
    }
    if (awaited.isEmpty()) {
      return true;
    }
    Map<String, Writer> writers = writers();
    writers.keySet().retainAll(awaited);
    awaited.retainAll(writers.keySet());
    if (!warned && System.nanoTime() - sinceNanos > GRACE.toNanos()) {
      warned = true;
      for (Writer writer : writers.values()) {
        if (writer.role == null
            || !names.contains(writer.role)
            || sql.texts(END + "pid = ?", writer.pid).isEmpty()) {
          warnings.accept(
              "The revocation waits for "
                  + (writer.role == null
                      ? "a prepared transaction"
                      : "the open transaction of process " + writer.pid));
        }
      }
    }
    return awaited.isEmpty();
  }

  /** Revocations are of the whole cluster. Nobody here has a name that this encoding lacks. */
  private List<String> storable(List<String> given) throws SQLException {
    try {
      return sql.texts("select unnest(?::text[])", given);
    } catch (SQLException e) {
      if (!Postgres.isAboutARow(e)) {
        throw e;
      }
      var kept = new ArrayList<String>();
      if (given.size() > 1) {
        kept.addAll(storable(given.subList(0, given.size() / 2)));
        kept.addAll(storable(given.subList(given.size() / 2, given.size())));
      }
      return kept;
    }
  }

  /** It takes a special right to be a replica, as an undo is, so that exempts no agent. */
  private void define(List<String> starts) throws SQLException {
    String check =
        """
        case when session_user = %2$L and current_setting('session_replication_role') = 'replica' then session_user::text
          when session_user::text = any (%1$L::text[]) then unpick.refuse(session_user)
          when current_setting('unpick.principal', true) || '~' ^@ any (%3$L::text[])
            then unpick.refuse(current_setting('unpick.principal', true))
          else session_user::text end
        """;
    sql.script(
        sql.texts(
                "select format(?, ?::text[], session_user, ?::text[])",
                "create or replace function unpick.admitted() returns text language sql stable"
                    + " return "
                    + (names.isEmpty() ? "session_user::text" : check),
                names,
                starts)
            .getFirst());
  }

  private Map<String, Writer> writers() throws SQLException {
    var writers = new HashMap<String, Writer>();
    sql.forEach(
        WRITERS,
        row -> writers.put(row.getString(1), new Writer(row.getInt(2), row.getString(3))),
        roles);
    return writers;
  }
}
