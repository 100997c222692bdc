package dev.unpick.attach.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.attach.journal.Inbox;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Principals;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Sending;
import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.CommandFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code install} has put into a database.
 *
 * @param journal tells it from every other installation
 * @param pools the roles that may name another principal
 * @param format of the schema {@code unpick} and all that is in it
 * @param owner the claim of the cluster that it belongs to, once an adapter has run
 */
public record Installation(
    String service,
    long journal,
    List<String> pools,
    List<String> excluded,
    int format,
    @Nullable Long owner) {
  /** The owner of what an earlier release installed, until its cluster has shown itself. */
  private static final long UNNAMED = 0;

  private static final String BLOCKED =
      """
      select unnest(replace((regexp_match(pg_get_functiondef('unpick.admitted'::regproc),
        $$= ANY [(]'((?:[^']|'')*)'$$))[1], $$''$$, $$'$$)::text[])
      """;

  /** By table, the statements that put it back. A name may have no form that can be fetched. */
  private static final String RESTORING =
      """
      (select tgrelid, format('drop trigger if exists %I on %s', tgname, tgrelid::regclass)
          from pg_trigger where tgname ~ '^[!~]unpick'
        union all select oid, ${REVERSAL} from pg_class) steps (rel, step)
      where step is not null
      """;

  private static final String RESTORE_TABLES =
      """
      do $$ declare one text; begin
        for one in select step from %s and rel = any ('{%s}'::oid[]) loop
          begin execute one; exception when insufficient_privilege then end;
        end loop;
      end $$;
      """;

  private static final String REVERSAL = "unpick.rechecks(oid, 'A')";

  /** A table takes a lock, and so does each of its three triggers. */
  private static final String LOCKABLE_TABLES =
      """
      select current_setting('max_locks_per_transaction')::int * current_setting('max_connections')::int / 4
      """;

  /** The settings under which a function gives values the text that they have in the journal. */
  private static final String PINNED =
      "set timezone = 'UTC' set datestyle = 'ISO' set intervalstyle = 'postgres'"
          + " set extra_float_digits = 3 set bytea_output = 'hex' set lc_monetary = 'C'";

  /** The first half of an adapter's advisory locks: "unpk". */
  public static final int LOCKS = 0x756e706b;

  /** The second half of the one that it holds on the connection that packs. */
  public static final int PACKING = 1;

  /** An adapter checks the format only once it has that lock, and would misread later entries. */
  private static final String ALONE =
      """
      do $$ begin
        if not pg_try_advisory_xact_lock(%d, %d) then
          raise object_in_use using message = 'An earlier release''s adapter is still running. Stop it first, or restart it on this release';
        end if;
      end $$;
      """
          .formatted(LOCKS, PACKING);

  private static final int TRIES = 40;
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** Null if the database has none. */
  public static @Nullable Installation find(Sql sql) throws SQLException {
    if (sql.number(
            "select count(*) from pg_tables where (schemaname, tablename) = ('unpick',"
                + " 'installation')")
        == 0) {
      return null;
    }
    long format = sql.number("select format from unpick.installation");
    if (format > Journal.FORMAT) {
      throw new CommandFailure(
          "This database's journal has format %d, and this release knows %d. Use the release that installed it, or a later one"
              .formatted(format, Journal.FORMAT));
    }
    var found = new ArrayList<Installation>();
    sql.forEach(
        "select service, journal, pools, excluded, format, (to_jsonb(i) ->> 'owner')::bigint from"
            + " unpick.installation i",
        row ->
            found.add(
                new Installation(
                    row.getString(1),
                    row.getLong(2),
                    Sql.texts(row, 3),
                    Sql.texts(row, 4),
                    row.getInt(5),
                    format == 1 ? Long.valueOf(UNNAMED) : row.getObject(6, Long.class))));
    return found.getFirst();
  }

  public static Installation require(Sql sql, String service) throws SQLException {
    Installation found = find(sql);
    if (found == null) {
      throw new CommandFailure(
          "This database has no journal. Run `unpick attach install " + service + "` first");
    }
    if (!found.service.equals(service)) {
      throw new CommandFailure(
          "This database is attached as " + found.service + ", not as " + service);
    }
    return found;
  }

  public boolean isClaimed() {
    return owner != null && owner != UNNAMED;
  }

  public void requireCurrentFormat() {
    if (format < Journal.FORMAT) {
      throw new CommandFailure(
          "An earlier release installed this journal. `unpick attach run` or `unpick attach"
              + " install` brings it up to date");
    }
  }

  /**
   * Throws unless a cluster's adapters and commands may change it. An owner with no name is known
   * by having all of the database's blocks.
   */
  public void requireOwner(Sql sql, Synced cluster) throws SQLException {
    boolean owns =
        owner == null
            || (isClaimed()
                ? owner == cluster.claim()
                : requireNonNull(cluster.blocked()).containsAll(blocked(sql)));
    if (!owns) {
      throw new CommandFailure(
          "This database belongs to another cluster. If that one is gone, run `unpick attach install %s --take-over`. That ends its blocks"
              .formatted(service));
    }
  }

  /** The principals whom the database refuses. */
  public static List<String> blocked(Sql sql) throws SQLException {
    return sql.texts(BLOCKED).stream().map(Principals::of).toList();
  }

  /** With null, the cluster of the next adapter to start becomes the owner. */
  public static void setOwner(Sql sql, @Nullable Long claim) throws SQLException {
    sql.run("update unpick.installation set owner = ?::bigint", claim);
  }

  /** Brings what an earlier release installed up to date. */
  public void upgrade(Sql sql) throws SQLException, InterruptedException {
    if (format < Journal.FORMAT) {
      install(sql, service, pools, excluded, "");
    }
  }

  /**
   * The SQL that installs the journal or brings it up to date, with these pools and exclusions.
   *
   * @param rules SQL that replaces the rules, or nothing to keep them
   */
  public static String script(
      Sql sql, String service, List<String> pools, List<String> excluded, String rules)
      throws SQLException {
    String schema = "";
    if (find(sql) == null) {
      schema =
          withFunctions(Stream.of("install.sql"))
              + format(
                  sql,
                  "\n"
                      + "insert into unpick.installation values (%s, %L, extract(epoch from"
                      + " clock_timestamp()) * 1e6, '{}', '{}');",
                  Journal.FORMAT,
                  service);
    } else if (require(sql, service).format < Journal.FORMAT) {
      schema =
          ALONE
              + withFunctions(
                  IntStream.range(require(sql, service).format, Journal.FORMAT)
                      .mapToObj(from -> "upgrade-" + from + ".sql"));
    }
    return "set local search_path = pg_catalog, pg_temp;\n"
        + EventTriggers.before(sql)
        + schema
        + format(
            sql, "\nupdate unpick.installation set pools = %L, excluded = %L;\n\n", pools, excluded)
        + resource("configure.sql").replace("${RULES}", rules)
        + withParts(resource("follow.sql"))
        + resource("owner.sql")
        + EventTriggers.after(sql);
  }

  private static String withFunctions(Stream<String> tables) {
    return Stream.concat(
            tables,
            Stream.of("capture.sql", "rules.sql", "layouts.sql", "watch.sql", "adapter.sql"))
        .map(Installation::resource)
        .map(Installation::withParts)
        .collect(joining("\n"));
  }

  /** Fills in the pieces that several scripts share. */
  public static String withParts(String script) {
    return script
        .replace("${KIND}", resource("kind.sql").strip())
        .replace("${ENTRY}", Inbox.COLUMNS)
        .replace("${MOST_CHILDREN}", Integer.toString(Rule.MOST_CHILDREN))
        .replace("${READING}", resource("reading.sql").strip())
        .replace("${HOME}", Inbox.HOME)
        .replace("${MOST_SENT}", Integer.toString(Sending.MOST_CHARS))
        .replace("${PINNED}", PINNED)
        .replace("${TRUNCATERS}", resource("truncaters.sql").strip())
        .replace("${TABLES}", resource("tables.sql").strip());
  }

  private static String format(Sql sql, String template, Object one, Object other)
      throws SQLException {
    return sql.texts("select format(?, ?, ?)", template, one, other).getFirst();
  }

  public static void install(Sql sql, String service, List<String> pools, List<String> excluded)
      throws SQLException, InterruptedException {
    install(sql, service, pools, excluded, "");
  }

  public static void install(
      Sql sql, String service, List<String> pools, List<String> excluded, String rules)
      throws SQLException, InterruptedException {
    String script = script(sql, service, pools, excluded, rules);
    yielding(sql, () -> sql.script(script));
  }

  public static void remove(Sql sql) throws SQLException, InterruptedException {
    remove(sql, () -> {});
  }

  /**
   * The triggers go all or none, but for the tables that are more than one transaction can lock.
   *
   * @param lastLook comes when nothing more is recorded, in the transaction that drops the journal
   */
  public static void remove(Sql sql, Sql.Step lastLook) throws SQLException, InterruptedException {
    String unwatch = "set local client_min_messages = warning;" + EventTriggers.IDLE;
    boolean hasRechecks = requireNonNull(find(sql)).format >= 3;
    String restoring = RESTORING.replace("${REVERSAL}", hasRechecks ? REVERSAL : "null::text");
    List<String> tables = sql.texts("select distinct rel from " + restoring);
    int together = (int) Math.min(tables.size(), sql.number(LOCKABLE_TABLES));
    var steps = new ArrayList<String>();
    for (String table : tables.subList(together, tables.size())) {
      steps.add(RESTORE_TABLES.formatted(restoring, table));
    }
    steps.add(RESTORE_TABLES.formatted(restoring, String.join(",", tables.subList(0, together))));
    for (int done = 0; done <= steps.size(); done++) {
      try {
        if (done < steps.size()) {
          String step = unwatch + steps.get(done);
          yielding(sql, () -> sql.script(step));
        } else {
          // The application waits for none of this, however long the look takes.
          yielding(
              sql,
              () -> {
                lastLook.run();
                sql.script(unwatch + "drop schema unpick cascade");
              });
        }
      } catch (SQLException | CommandFailure e) {
        if (done == 0) {
          throw e;
        }
        throw new CommandFailure(
            "%s tables are no longer recorded or blocked. Run this again. %s"
                .formatted(done < steps.size() ? done : "The", e.getMessage()),
            e);
      }
    }
  }

  /** Writers queue behind a wait for a table's lock, so each wait is short. */
  private static void yielding(Sql sql, Sql.Step step) throws SQLException, InterruptedException {
    sql.connection().setAutoCommit(false);
    for (int tries = 1; ; tries++) {
      try {
        sql.script("set local lock_timeout = '200ms'");
        step.run();
        sql.connection().setAutoCommit(true);
        return;
      } catch (SQLException e) {
        sql.connection().rollback();
        if (!"55P03".equals(e.getSQLState())) {
          throw e;
        }
        if (tries == TRIES) {
          throw new CommandFailure("A long transaction holds a table, and has to end first", e);
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  public static String resource(String name) {
    try (InputStream text = requireNonNull(Installation.class.getResourceAsStream(name))) {
      return new String(text.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
