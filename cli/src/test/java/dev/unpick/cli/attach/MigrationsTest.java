package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.setup.Installation;
import dev.unpick.model.api.Control;
import dev.unpick.postgres.Sql;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The recorded layouts follow what happens to the types of their columns. */
class MigrationsTest extends OnPostgres {
  private static final String WITH_ENUM =
      ITEMS + "create type state as enum ('new'); alter table items add state state";

  @Test
  void aColumnMayHaveTheRowTypeOfATableThatGrows() throws Exception {
    attach(ITEMS + "create table place (x int); alter table items add at place default '(1)'");
    shop.as("clerk", "update items set price = 3");

    shop.admin.script("alter table place add y int");
    shop.as("clerk", "update items set price = 4");
    shop.settle();

    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void anEnumMayGrowWhileAColumnIsBeingAdded() throws Exception {
    attach(WITH_ENUM);
    Sql one = shop.connect("test");
    Sql other = shop.connect("test");
    one.script("begin; alter table items add colour text");
    try (var threads = Executors.newSingleThreadExecutor()) {
      var grown = threads.submit(() -> other.run("alter type state add value 'old'"));
      while (!grown.isDone()
          && shop.admin.number("select count(*) from pg_locks where not granted") == 0) {
        Thread.sleep(10);
      }
      one.script("commit");
      grown.get();
    }

    assertThatABadPriceIsUndone();
  }

  @Test
  void aRestoreThatRenumbersTypesConvertsNothing() throws Exception {
    attach(WITH_ENUM);
    shop.as("bot", "update items set price = 249 where id = 1");
    shop.admin.script(
        "update unpick.layouts set oid = 1, body = jsonb_set(body, '{columns,4,type}', '99999')");

    Installation.install(shop.own(), "shop", List.of(), List.of());

    assertThatABadPriceIsUndone();
  }

  private void assertThatABadPriceIsUndone() throws Exception {
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    assertThat(shop.admin.texts("select price from items where id = 1")).containsExactly("2.50");
  }

  @Test
  void anUndoCrossesTheRenamingOfAnEnumsValue() throws Exception {
    attach(
        ITEMS
            + "create type state as enum ('new', 'old'); alter table items add s state default"
            + " 'new'");
    shop.as("clerk", "update items set note = 'a'");
    shop.as("bot", "update items set s = 'old' where id = 1");
    shop.settle();
    shop.admin.script("alter type state rename value 'new' to 'raw'");
    shop.as("clerk", "update items set note = 'b' where id = 2");
    shop.admin.script(
        "alter type state rename value 'raw' to 'fresh'; alter type state rename value 'old' to"
            + " 'stale'");
    assertThat(shop.faults()).isEmpty();
    shop.restartAdapter();
    shop.revoke("bot");
    assertThat(shop.admin.texts("select s from items")).containsExactly("fresh", "fresh");
    assertThat(shop.asked("wrong-row")).isEmpty();

    shop.as("clerk", "update items set s = 'stale' where id = 1");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          state[] | '[0:2]={new,NULL,old}'                                   | '{{old},{new}}'
          state[] | array_fill('new'::state, '{2000}')                       | '{old}'
          pair    | row('new', 'new', 'new', '{new,old}')                    | row('old', '', null, '{}')
          pair[]  | array[row('new', 'a "b", (c)', 'new', '{new}')::pair, null] | '{}'
          """)
  void alsoWithinAnotherType(String type, String right, String wrong) throws Exception {
    attach(
        """
        create type state as enum ('new', 'old'); create type other as enum ('new');
        create type pair as (s state, t text, o other, many state[]);
        create table t (id int primary key, note text, v %1$s); insert into t values (1, '', %2$s), (2, '', %2$s);
        create unlogged table judge as select * from t
        """
            .formatted(type, right));
    shop.as("bot", "update t set v = " + wrong + " where id = 1", "delete from t where id = 2");
    for (String names : List.of("'new' to 'null'", "'old' to 'a b'", "'null' to '{\"\\,'")) {
      shop.admin.script("alter type state rename value " + names);
      shop.as(
          "clerk", "insert into t select max(id) + 2, '', (select v from judge limit 1) from t");
      shop.as("clerk", "update t set note = note || 'x' where id > 2");
    }
    assertThat(shop.faults()).isEmpty();
    shop.revoke("bot");

    assertThat(shop.admin.texts("select j::text from t j where id < 3 order by 1"))
        .isEqualTo(shop.rows("judge"));
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void andInAKey_andInATableWithNone() throws Exception {
    attach(
        """
        create type state as enum ('new', 'old'); create table t (s state primary key, n int);
        create table log (s state references t); insert into t values ('new', 1), ('old', 2)
        """);
    shop.as("bot", "update t set n = 9 where s = 'new'; delete from t where s = 'old'");
    shop.as("bot", "insert into log values ('new')");
    shop.admin.script(
        "alter type state rename value 'new' to 'raw'; alter type state rename value 'old' to"
            + " 'stale'");
    shop.as("clerk", "update t set n = n + 1 where s = 'raw'");
    shop.revoke("bot");

    assertThat(shop.rows("t")).containsExactly("(raw,2)", "(stale,2)");
    assertThat(shop.rows("log")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void andWorkThatRefersToSuchAKeyIsAsked() throws Exception {
    attach(
        """
        create type state as enum ('new'); create table t (s state primary key, n int);
        create table lines (id int primary key, s state references t); insert into t values ('new', 1)
        """);
    shop.as("bot", "update t set n = 9");
    shop.admin.script("alter type state rename value 'new' to 'raw'");
    shop.as("clerk", "insert into lines values (1, 'raw')");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void butNotInARange() throws Exception {
    attach(
        """
        create type state as enum ('a', 'b'); create type span as range (subtype = state);
        create table t (id int primary key, v span); insert into t values (1, '[a,b]')
        """);
    shop.as("bot", "update t set v = null");
    shop.admin.script("alter type state rename value 'a' to 'x'");
    shop.revoke("bot");
    assertThat(shop.refusals()).singleElement().asString().contains("converted");
  }

  @Test
  void butGivesNoValueANameThatAnotherHasTaken() throws Exception {
    attach(
        ITEMS
            + "create type state as enum ('a', 'b', 'c'); alter table items add s state default"
            + " 'a'");
    shop.as("bot", "update items set s = 'c'");
    shop.admin.script(
        "alter type state rename value 'a' to 'x'; alter type state rename value 'b' to 'a'");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select s from items")).containsOnly("c");
    assertThat(shop.refusals()).hasSize(1);
  }

  @Test
  void norIfItsTransactionWasOpenMeanwhile() throws Exception {
    attach(
        ITEMS
            + "create type state as enum ('a', 'b', 'c'); alter table items add s state default"
            + " 'a'");
    shop.as("bot", "begin", "update items set s = 'c'");
    Sql migration = shop.connect("test");
    String renames =
        "alter type state rename value 'a' to 'x'; alter type state rename value 'b' to 'a'";
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Integer> done = threads.submit(() -> migration.run(renames));
      while (!done.isDone()
          && shop.admin.number("select count(*) from pg_locks where not granted") == 0) {
        Thread.sleep(10);
      }
      shop.feed();
      shop.as("bot", "commit");
      done.get();
    }
    shop.revoke("bot");
    assertThat(shop.admin.texts("select s from items")).containsOnly("c");
    assertThat(shop.refusals()).hasSize(1);
  }

  @Test
  void anUndoCrossesANewColumnOfATableWithNoKey() throws Exception {
    attach("create table log (line text); insert into log values ('kept')");
    shop.as("bot", "insert into log values ('a,1')");
    shop.admin.script("alter table log add level int");
    shop.as("clerk", "insert into log values ('a', 1)", "delete from log where level = 1");
    shop.revoke("bot");
    assertThat(shop.rows("log")).containsExactly("(kept,)");
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"default 5", "default 5 + random()", ", drop other"})
  void butTakesNoOtherRowIfThatWasFilledOrOneWasDropped(String filling) throws Exception {
    attach("create table log (line text, other int)");
    shop.as("bot", "insert into log values ('a')");
    shop.admin.script("alter table log add level int " + filling);
    shop.as("clerk", "insert into log (line, level) values ('a', null)");
    shop.revoke("bot");
    assertThat(shop.rows("log")).hasSize(2);
    assertThat(shop.refusals()).hasSize(1);
  }

  @Test
  void aRowThatHasMissedABackfillComesBackWithIt_orIsAskedAbout() throws Exception {
    attach(ITEMS);
    shop.as("bot", "delete from items where id = 1");
    shop.admin.script("alter table items add label text");
    shop.as("clerk", "update items set label = upper(note)");
    shop.revoke("bot");
    assertThat(shop.refusals()).singleElement().asString().contains("items.label");
    shop.sendRefused();
    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea,)", "(2,3.20,50,bun,BUN)");
  }

  @Test
  void soIsOneThatAReinstatementBringsBack() throws Exception {
    attach(ITEMS);
    shop.as("bot", "insert into items values (3, 1, 1, 'jam')");
    shop.revoke("bot");
    shop.admin.script("alter table items add label text");
    shop.as("clerk", "update items set label = upper(note)");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.refusals()).singleElement().asString().contains("items.label");
  }
}
