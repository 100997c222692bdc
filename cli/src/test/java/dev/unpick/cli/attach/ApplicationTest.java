package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.attach.journal.Principals;
import dev.unpick.attach.setup.Installation;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.postgres.Sql;
import dev.unpick.testsupport.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The application's sessions, constraints and functions work as they would without Unpick. */
class ApplicationTest extends OnPostgres {
  @Test
  void lastvalIsTheApplicationsOwn() throws Exception {
    attach("create table orders (id int generated always as identity (start 100) primary key)");
    shop.admin.script("insert into orders default values");
    assertThat(shop.admin.number("select lastval()")).isEqualTo(100);
    shop.admin.script("alter table orders add note text");
    assertThat(shop.admin.number("select lastval()")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"unique (note)", "exclude (note with =)"})
  void aDeferrableConstraintHoldsAgainstAnOpenTransaction(String constraint) throws Exception {
    attach(ITEMS + "alter table items add constraint one " + constraint + " deferrable");
    shop.as(
        "bot",
        "update items set note = 'x' where id = 1",
        "update items set note = 'y' where id = 2");
    shop.as("clerk", "begin", "insert into items values (3, 1, 1, 'tea')");
    shop.revoke("bot");
    shop.as("clerk", "commit");
    shop.settle();
    shop.settle();
    assertThat(shop.admin.texts("select note from items order by id"))
        .containsExactly("x", "bun", "tea");
    assertThat(shop.refusals()).singleElement().asString().contains("\"one\"");
    Installation.remove(shop.own());
    assertThat(shop.admin.texts("select tgenabled from pg_trigger where tgisinternal"))
        .containsExactly("O");
  }

  @Test
  void rowsMayHandUniqueValuesToEachOther() throws Exception {
    attach(
        ITEMS
            + "alter table items add unique (stock); create table lines (item int references items"
            + " on delete cascade); insert into lines values (1)");
    List<String> before = shop.rows("items");
    shop.as("bot", "update items set stock = -stock; update items set stock = 150 + stock");
    shop.revoke("bot");
    assertThat(shop.rows("items")).isEqualTo(before);
    assertThat(shop.rows("lines")).hasSize(1);
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "deferrable"})
  void neitherTakesTheTablesLock(String kind) throws Exception {
    attach(ITEMS + "alter table items alter stock set not null, add unique (stock) " + kind);
    List<String> right = shop.rows("items");
    shop.as("bot", "update items set stock = -stock; update items set stock = 150 + stock");
    List<String> swapped = shop.rows("items");
    shop.as("clerk", "begin", "insert into items values (3, 1, 1, 'open')");

    shop.revoke("bot");
    assertThat(shop.rows("items")).isEqualTo(right);
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.rows("items")).isEqualTo(swapped);
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"int check (seat > 0)", "smallint", "bigint", "text", "varchar(3)"})
  void norDoesOneWhoseTransactionUsedNoSpareValue(String type) throws Exception {
    attach(
        "create table guests (id int primary key, room int, seat %s not null, unique (room, seat));"
                .formatted(type)
            + "insert into guests values (1, 1, '1'), (2, 1, '2'), (3, 1, '3')");
    List<String> right = shop.rows("guests");
    shop.as(
        "bot",
        "begin; delete from guests; insert into guests values (1, 1, '2'), (2, 1, '3'), (3, 1,"
            + " '1'); commit");
    shop.as("clerk", "begin", "insert into guests values (4, 2, '1')");
    shop.revoke("bot");
    assertThat(shop.rows("guests")).isEqualTo(right);
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aSwapWithNoValueToSpareWaitsForTheTablesWriters() throws Exception {
    attach(
        "create table sides (id int primary key, up boolean not null unique); insert into sides"
            + " values (1, true), (2, false)");
    shop.as("bot", "delete from sides; insert into sides values (1, false), (2, true)");
    shop.as("clerk", "begin", "delete from sides where id = 3");
    shop.revoke("bot");
    KnownBug.stillBreaks(() -> assertThat(shop.rows("sides")).contains("(1,t)"));
    shop.as("clerk", "commit");
    shop.settle();
    assertThat(shop.rows("sides")).containsExactly("(1,t)", "(2,f)");
  }

  @Test
  void aTablesFunctionsFindWhatTheyNameAndNoStrangersIsRun() throws Exception {
    attach(
        ITEMS
            + """
            create schema tools; grant usage on schema tools to public; set search_path = public, tools;
            create function tools.top() returns int language sql immutable return 1000;
            create function sane(n numeric) returns boolean language sql immutable as 'select n < top()';
            alter table items add check (sane(price));
            -- From 17 on, PostgreSQL itself cannot build such an index.
            do $$ begin if current_setting('server_version_num')::int < 170000 then
              create index on items (sane(price)); end if; end $$;
            create function concat(items) returns text language sql return 'planted';
            """);
    shop.as("bot", "set search_path = public, tools", BAD_PRICE);
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aPublicationForAllTablesStopsNothing() throws Exception {
    attach(ITEMS);
    shop.admin.script("create publication everything for all tables");
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    Installation.install(shop.own(), "shop", List.of(), List.of());
    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
  }

  @Test
  void aRevokedNameWritesToNoTable() throws Exception {
    attach("create table outbox (n int); create unlogged table cache (n int)");
    Installation.install(shop.own(), "shop", List.of("pool"), List.of("outbox"));
    shop.revoke("bot");
    shop.admin.script("create unlogged table later (n int)");
    Sql pool = shop.connect("pool");
    pool.script("set unpick.principal = 'bot'");
    for (String table : List.of("outbox", "cache", "later")) {
      shop.as("clerk", "truncate " + table, "insert into " + table + " values (1)");
      for (String write :
          List.of(
              "insert into T values (2)", "update T set n = 2", "delete from T", "truncate T")) {
        String statement = write.replace("T", table);
        assertThatThrownBy(() -> shop.as("bot", statement)).hasMessageContaining("bot is revoked");
        assertThatThrownBy(() -> pool.script(statement)).hasMessageContaining("bot is revoked");
      }
    }
  }

  @Test
  void readersThroughViewsAndParentTablesAreListed() throws Exception {
    attach(
        """
        create table sales (id int primary key) partition by range (id); create table rest partition of sales default;
        create view shown as table sales; revoke all on sales, rest, shown from public;
        grant insert on sales to bot; grant select on sales to clerk; grant select on shown to pool
        """);
    shop.as("bot", "insert into sales values (1)");
    shop.revoke("bot");
    assertThat(Json.write(shop.unpick.listed(shop.unpick.questions().getFirst())))
        .contains("clerk, pool, test");
  }

  @Test
  void soAreThoseWhoMustSetARoleFirst() throws Exception {
    attach(
        ITEMS
            + "revoke all on items from public; grant all on items to bot; create role web; grant"
            + " select on items to web; create user gateway noinherit in role web");
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    assertThat(Json.write(shop.unpick.listed(shop.unpick.questions().getFirst())))
        .contains("bot, gateway, test");
  }

  @Test
  void aColumnMayNameOneOfTheDatabasesObjects() throws Exception {
    attach(ITEMS + "alter table items add source regclass default 'items'");
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,2.50,100,tea,items)");
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aNameThatIsTooLongForAPrincipalIsBlockedToo() throws Exception {
    attach(ITEMS);
    String name = "an " + "\u00e9".repeat(200);
    shop.revoke(Principals.of(name));
    assertThatThrownBy(() -> shop.as("pool", "set unpick.principal = '" + name + "'", BAD_PRICE))
        .hasMessageContaining("is revoked");
  }

  @Test
  void theDatabasesLimitsOnTransactionsAreNotTheAdapters() throws Exception {
    attach(ITEMS);
    String limits = " from pg_settings where name in ('transaction_timeout', 'temp_file_limit')";
    for (String change :
        shop.admin.texts(
            "select format('alter database %I set %s = 5000', current_database(), name)"
                + limits)) {
      shop.admin.script(change);
    }
    assertThat(shop.own().texts("select setting" + limits)).isNotEmpty().doesNotContain("5000");
  }

  @Test
  void aForeignKeyWithAPeriodStaysCovered() throws Exception {
    attach("create extension btree_gist");
    assumeTrue(shop.admin.number("show server_version_num") >= 180_000);
    shop.admin.script(
        """
        create table rates (id int, days int4range, primary key (id, days without overlaps));
        create table stays (id int, days int4range, foreign key (id, period days) references rates);
        insert into rates values (1, '[1,5)')
        """);
    shop.as("bot", "update rates set days = '[1,9)'", "insert into rates values (1, '[9,12)')");
    shop.as("clerk", "insert into stays values (1, '[3,7)')");
    shop.revoke("bot");
    assertThat(shop.refusals()).hasSize(1);
    assertThat(shop.admin.texts("select days from rates")).containsExactly("[1,9)");
  }
}
