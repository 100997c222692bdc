package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.cli.mirror.TestPostgres;
import dev.unpick.postgres.Sql;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The adapter keeps out of others' sessions, and gets the locks that it needs. */
class SessionsAndLocksTest extends OnPostgres {
  private static final String RIGHT = "(1,2.50,100,tea)";

  /** A database that gives every client one process's number stands in for a pooler. */
  @Test
  void anAddressWhoseSessionsAreSharedIsRefused() throws Exception {
    String url = server.newDatabase();
    DatabaseOption.run(
        url,
        sql -> {
          sql.script(
              """
              alter function pg_catalog.pg_backend_pid rename to own_pid;
              create function pg_catalog.pg_backend_pid() returns int language sql return (select min(pid) from pg_stat_activity)
              """);
          return true;
        });

    assertThatThrownBy(() -> DatabaseOption.run(url, _ -> true)).hasMessageContaining("pooler");
  }

  @Test
  void aRevokedRolesLockDoesNotKeepItsUndoOut() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE, "begin", "select from items for update");

    assertThatBotIsUndone();
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 0.1", "12, 12, 0.2 + random() / 5"})
  void norDoRowsThatAreNeverAllFree(int rows, int clerkCount, String seconds) throws Exception {
    attach(ITEMS + "insert into items select generate_series(3, 12)");
    shop.as("bot", "update items set price = 250");
    var over = new AtomicBoolean();
    var clerks = new ArrayList<Future<?>>();
    try (var threads = Executors.newCachedThreadPool()) {
      for (int at = 0; at < clerkCount; at++) {
        String sale =
            "begin; select from items where id = %d for update; select pg_sleep(%s); commit"
                .formatted(1 + at % rows, seconds);
        Sql clerk = shop.connect("clerk");
        clerks.add(
            threads.submit(
                () -> {
                  while (!over.get()) {
                    clerk.script(sale);
                  }
                  return true;
                }));
      }
      try {
        assertThatBotIsUndone();
      } finally {
        over.set(true);
      }
    }
    assertThat(clerks).allMatch(clerk -> clerk.state() == Future.State.SUCCESS);
  }

  private void assertThatBotIsUndone() throws Exception {
    shop.revoke("bot");
    for (int round = 0; round < 100 && !shop.rows("items").contains(RIGHT); round++) {
      shop.settle();
    }
    assertThat(shop.rows("items")).contains(RIGHT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create unlogged table public.t%d ()",
        "create table public.t%d (id int primary key deferrable)"
      })
  void aRemovalTakesMoreTablesThanOneTransactionCanLock(String creation) throws Exception {
    var small = new TestPostgres("-c max_locks_per_transaction=10 -c max_connections=5");
    try (var connection = DriverManager.getConnection(small.newDatabase())) {
      Sql sql = Sessions.prepare(connection);
      Installation.install(sql, "shop", List.of(), List.of());
      for (int table = 0; table < 1000; table++) {
        sql.script(creation.formatted(table));
      }

      Installation.remove(sql);

      assertThat(
              sql.texts("select tgname from pg_trigger where not tgisinternal or tgenabled <> 'O'"))
          .isEmpty();
      assertThat(Installation.find(sql)).isNull();
    } finally {
      small.remove();
    }
  }
}
