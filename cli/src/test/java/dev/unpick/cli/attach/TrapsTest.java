package dev.unpick.cli.attach;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Survey;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.postgres.Sql;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which a database could be left with a wrong value that nobody is told of. */
class TrapsTest extends OnPostgres {
  private static final String LINES =
      "create table lines (id int primary key, item int references items on delete cascade);";

  @Test
  void anAddThroughAViewWithItsTablesNameIsAsked() throws Exception {
    attach(
        ITEMS
            + """
            create schema api; grant usage on schema api to public;
            create view api.items as select * from items where price > 50
            """);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "update api.items set stock = stock - 1 where id = 1");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void anAddThatNamesTheTablesOwnSchemaIsNot() throws Exception {
    addBesideAView("int", "api", "api", "public.items");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"int", "timestamptz", "text[]"})
  void norIsOneWhoseSearchPathLeadsToTheTable(String type) throws Exception {
    addBesideAView(type, "api", "public", "items");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "int         | api     | API, public",
        "timestamptz | \"A, b\" | \"A, b\", public",
        "int         | clerk   | default",
        "regclass    | api     | api"
      })
  void butOneIsWhoseSearchPathHasTheView(String type, String schema, String path) throws Exception {
    addBesideAView(type, schema, path, "items");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  private void addBesideAView(String type, String schema, String path, String target)
      throws Exception {
    attach(
        ITEMS
            + """
            alter table items add other %1$s; create schema %2$s; grant usage on schema %2$s to public;
            create view %2$s.items as select * from items where price > 50
            """
                .formatted(type, schema));
    shop.as("bot", BAD_PRICE);
    shop.as(
        "clerk",
        "set search_path to " + path,
        "update " + target + " set stock = stock - 1 where id = 1");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select stock from items where id = 1")).containsExactly("99");
  }

  @Test
  void undoingAnInsertNeitherCascadesNorLeavesAnOrphan() throws Exception {
    attach(ITEMS + LINES + "insert into lines values (1, 1)");
    shop.as("bot", "insert into items values (3)", "delete from items where id = 1");
    shop.as("clerk", "insert into lines values (2, 3)");
    shop.revoke("bot");
    assertThat(shop.rows("lines")).containsExactly("(1,1)", "(2,3)");
    assertThat(shop.rows("items")).hasSize(3);
    assertThat(shop.refusals()).singleElement().asString().contains("lines_item_fkey");

    shop.decide("undo", shop.asked("wrong-row").getFirst(), "");
    shop.decide("send", shop.asked("refused").getFirst(), "");
    assertThat(shop.rows("lines")).containsExactly("(1,1)");
    assertThat(shop.rows("items")).hasSize(2);
  }

  @Test
  void keysAreComparedAsTheirTypeComparesThem() throws Exception {
    attach(
        """
        create extension citext; create extension ltree; create domain login as citext;
        create table users (name login primary key); insert into users values ('Ann');
        create table posts (path ltree primary key, author login references users);
        insert into posts values ('a.b', 'ANN');
        """);
    shop.as("bot", "delete from posts", "insert into users values ('Bob')");
    shop.as("bot", "update users set name = 'ann' where name = 'Ann'");
    shop.as("clerk", "insert into posts values ('c', 'BOB')");

    shop.revoke("bot");

    assertThat(shop.rows("users")).containsExactly("(Ann)", "(Bob)");
    assertThat(shop.rows("posts")).containsExactly("(a.b,ANN)", "(c,BOB)");
    assertThat(shop.refusals()).singleElement().asString().contains("posts_author_fkey");
  }

  @Test
  void aRowDoesNotComeBackWithoutItsParent() throws Exception {
    attach(ITEMS + LINES + "insert into lines values (1, 1)");
    shop.as("bot", "delete from lines");
    shop.as("clerk", "delete from items where id = 1");
    shop.revoke("bot");
    assertThat(shop.rows("lines")).isEmpty();
    assertThat(shop.refusals()).singleElement().asString().contains("lines_item_fkey");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApplicationsTriggerDoesNotFireAgain(boolean always) throws Exception {
    attach(
        ITEMS
            + """
            create table totals (id int primary key, stock int); insert into totals values (1, 150);
            create function total() returns trigger language plpgsql as $$
              begin update public.totals set stock = stock + new.stock - old.stock; return null; end $$;
            create trigger total after update on items for each row execute function total();
            """
            + (always ? "alter table items enable always trigger total" : ""));
    shop.as("bot", "update items set stock = 130 where id = 1");
    shop.revoke("bot");
    assertThat(shop.rows("totals")).containsExactly(always ? "(1,180)" : "(1,150)");
    assertThat(shop.refusals()).hasSize(always ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "deferrable initially deferred"})
  void aUniqueValueThatWasTakenIsRefused(String kind) throws Exception {
    attach(ITEMS + "alter table items add unique (note) " + kind);
    shop.as("bot", "delete from items where id = 1", "update items set stock = 0 where id = 2");
    shop.as("clerk", "insert into items values (3, 1, 1, 'tea')");
    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(2,3.20,50,bun)", "(3,1.00,1,tea)");
    assertThat(shop.refusals()).singleElement().asString().contains("items_note_key");
  }

  @Test
  void aStaleSaveThatBringsAWrongValueBackIsAskedAbout() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");
    shop.as("clerk", "update items set price = 250, note = 'green tea' where id = 1");
    shop.settle();
    assertThat(shop.asked("wrong-row").getFirst().detail()).contains("brought back price = 250.00");
  }

  @Test
  void truncateIsRefusedAlsoInTablesThatComeLater() throws Exception {
    attach(ITEMS);
    shop.admin.script(
        "create table later (id int) partition by list (id); create table rest partition of later"
            + " default");
    for (String table : List.of("items", "later")) {
      assertThatThrownBy(() -> shop.as("bot", "truncate " + table))
          .hasMessageContaining("could not undo");
    }
    assertThat(Survey.of(shop.own(), List.of(), List.of()).failing())
        .anyMatch(line -> line.contains("TRUNCATE"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"price type numeric(8, 2) using price * 2", "stock type text"})
  void noUndoCrossesAConversion(String change) throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.admin.script("alter table items alter " + change);
    List<String> converted = shop.rows("items");
    shop.as("bot", "update items set price = 7");
    shop.revoke("bot");
    assertThat(shop.rows("items")).isEqualTo(converted);
    assertThat(shop.refusals()).singleElement().asString().contains("converted");
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void anUndoCrossesRenamedAddedAndDroppedColumns() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE, "delete from items where id = 2");
    shop.admin.script(
        """
        alter table items drop stock, add since date default '2020-01-01';
        alter table items rename price to cost; alter table items rename to goods
        """);
    shop.revoke("bot");
    assertThat(shop.rows("goods"))
        .containsExactly("(1,2.50,tea,2020-01-01)", "(2,3.20,bun,2020-01-01)");
    assertThat(shop.refusals()).isEmpty();
  }

  @Test
  void theTriggerCannotBeTurnedOffAndAHiddenWriteIsFound() throws Exception {
    attach(ITEMS + "alter table items owner to bot");
    shop.as(
        "bot",
        "alter table items disable trigger user",
        BAD_PRICE,
        "drop trigger \"!unpick\" on items",
        "update items set stock = 0 where id = 2");
    shop.admin.script(
        """
        alter event trigger unpick_ddl disable; alter table items disable trigger user;
        update items set price = 9 where id = 1
        """);
    assertThat(shop.faults()).hasSize(3).contains("items 1 is not as the journal left it");
    Installation.install(shop.own(), "shop", List.of(), List.of());

    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(1,9.00,100,tea)", "(2,3.20,50,bun)");
    assertThat(shop.refusals()).singleElement().asString().contains("journal lacks");
  }

  @Test
  void aNestedTriggersChangeTakesItsTruePlace() throws Exception {
    attach(
        ITEMS
            + """
            create function touch() returns trigger language plpgsql as $$
              begin update public.items set note = 'touched' where id = 2; return null; end $$;
            create trigger touch after update on items for each row when (new.id = 1) execute function touch();
            """);
    shop.as("bot", "update items set stock = 0");
    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,50,bun)");
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aCommitThatComesLateIsNotPassedOver() throws Exception {
    attach(ITEMS);
    shop.as("bot", "begin", BAD_PRICE);
    shop.as("clerk", "update items set stock = 1 where id = 2");
    shop.settle();
    shop.as("bot", "commit");
    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,1,bun)");
  }

  @Test
  void valuesComeBackExactlyWhateverTheWritersSettings() throws Exception {
    attach(
        """
        create type pair as (a text, b int);
        create table odd (at timestamptz primary key, j json, f float8, a int[], i interval, b bytea, c char(4),
          t text, e text, p pair, n numeric, bits bit(3), id int generated always as identity,
          twice float8 generated always as (f * 2) stored);
        insert into odd values ('2020-02-03 04:05:06.789Z', '{"b": 1,  "a": 1.0, "b": 2}', 0.1::float8 + 0.2, '[5:6]={1,2}',
          '-1 day +2 hours', '\\x00ff', 'a', E'"\\\\,()\\n', '', '(,)', 'NaN', '101');
        """);
    List<String> before = shop.admin.texts("select concat(odd.*) from odd");
    shop.as(
        "bot",
        "set extra_float_digits = -5; set intervalstyle = sql_standard; set timezone ="
            + " 'Asia/Kolkata'; set bytea_output = escape",
        "update odd set f = 1, j = '1', a = '{}', e = null, n = n + 1",
        "delete from odd");
    shop.revoke("bot");
    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.admin.texts("select concat(odd.*) from odd")).isEqualTo(before);
  }

  @Test
  void aLargeValueThatStaysIsNotCopiedAndOneThatGoesComesBack() throws Exception {
    attach(
        ITEMS
            + "update items set note = (select string_agg(md5(i::text), '') from generate_series(1,"
            + " 32768) i) where id = 1");
    List<String> before = shop.rows("items");
    shop.as("clerk", "update items set note = note where id = 1");
    shop.as("bot", BAD_PRICE);
    assertThat(shop.admin.number("select sum(length(old || new)) from unpick.waiting"))
        .isLessThan(500);
    shop.as("bot", "update items set note = 'gone' where id = 1");
    shop.revoke("bot");
    assertThat(shop.rows("items").equals(before)).isTrue();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aRevocationOutwaitsOpenWritersAndStopsOldSnapshots() throws Exception {
    attach(ITEMS);
    Sql reader = shop.connect("bot");
    reader.script("begin isolation level repeatable read; select from items");
    shop.as("pool", "begin", "set local unpick.principal = 'bot'", BAD_PRICE);

    RepairView repair = shop.unpick.startRevoking("bot");
    shop.settle();
    assertThat(shop.unpick.show(repair).doneMicros()).isZero();
    assertThatThrownBy(
            () ->
                reader.script(
                    "set local unpick.principal = 'other'; delete from items where id = 2"))
        .hasMessageContaining("bot is revoked");

    shop.as("pool", "commit");
    shop.settle();
    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,50,bun)");
  }

  @Test
  void rowsMoveBackBetweenPartitionsAndADroppedOneIsListed() throws Exception {
    attach(
        """
        create table parts (id int primary key, v text) partition by range (id);
        create table low partition of parts for values from (0) to (10);
        create table high (v text, id int not null); alter table parts attach partition high for values from (10) to (20);
        insert into parts values (1, 'a');
        """);
    shop.admin.script("create table rest partition of parts default");
    shop.as("bot", "update parts set id = 11", "insert into parts values (21, 'b')");
    shop.admin.script("drop table rest");
    shop.revoke("bot");
    assertThat(shop.rows("parts")).containsExactly("(1,a)");
    assertThat(shop.refusals()).singleElement().asString().contains("rest has been dropped");
  }

  @Test
  void sendingOnePartOfARefusedUndoLeavesNoHalf() throws Exception {
    attach(
        "create table n (id int primary key, v int unique); insert into n select i, i from"
            + " generate_series(1, 1500) i");
    shop.as("bot", "update n set v = -v");
    shop.as("clerk", "insert into n values (0, 1)");
    shop.revoke("bot");
    shop.as("clerk", "delete from n where id = 0");

    shop.decide("send", shop.asked("refused").getFirst(), "");
    assertThat(shop.admin.number("select count(*) from n where v > 0")).isZero();

    shop.decide("send", shop.asked("refused").getFirst(), "");
    assertThat(shop.admin.number("select count(*) from n where v > 0")).isEqualTo(1500);
  }

  @Test
  void sendingOnePartOfARefusedReinstatementLeavesNoHalf() throws Exception {
    attach(
        "create table n (id int primary key, v int unique); insert into n select i, i from"
            + " generate_series(1, 1500) i");
    shop.as("bot", "update n set v = -v");
    shop.revoke("bot");
    shop.as("clerk", "insert into n values (0, -1)");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    shop.as("clerk", "delete from n where id = 0");
    shop.decide("send", shop.asked("refused").getFirst(), "");
    assertThat(shop.admin.number("select count(distinct sign(v)) from n")).isOne();
    shop.decide("send", shop.asked("refused").getFirst(), "");
    assertThat(shop.admin.number("select max(v) from n")).isNegative();
  }

  /** A wide parent makes each part small. */
  @Test
  void aTransactionOfHundredsOfPartsIsUndoneWholeOrNotAtAll() throws Exception {
    attach(
        IntStream.range(0, 1500)
                .mapToObj(n -> ", c" + n + " int")
                .collect(joining("", "create table wide (id int primary key", ");"))
            + "insert into wide select generate_series(1, 3000); create table n (id int primary key"
            + " references wide); insert into n select id from wide");
    shop.as("bot", "delete from n");
    shop.admin.script("alter table n add constraint small check (id < 3000)");
    shop.revoke("bot");
    assertThat(shop.rows("n")).isEmpty();

    shop.admin.script("alter table n drop constraint small");
    List<String> parts = shop.asked("refused").stream().map(Decision::id).toList();
    assertThat(parts).hasSize(300);
    var _ = shop.inspect().decide(DecisionOrder.of("send", "test", parts));
    shop.settle();
    assertThat(shop.rows("n")).hasSize(3000);
  }

  @Test
  void workOnARowWithNoKeyThatWasSetBackIsAskedAbout() throws Exception {
    attach("create table state (s text); insert into state values ('a'), ('twin'), ('twin')");
    shop.as(
        "clerk", "update state set s = 'b' where s = 'a'", "delete from state where s = 'twin'");
    shop.as("bot", "update state set s = 'a'");
    shop.as("clerk", "update state set s = 'c'");
    shop.revoke("bot");
    assertThat(shop.refusals()).hasSize(1);
  }

  @Test
  void noReportIsLargerThanANodeTakes() throws Exception {
    attach(
        "create table t (id int primary key, a text, b text, c text, d text, e text, f text);"
            + " insert into t select generate_series(1, 1200)");
    for (String letter : List.of("1", "2", "30000", "30001")) {
      shop.as(
          "bot",
          "update t set (a, b, c, d, e, f) = (select x, x, x, x, x, x from repeat(chr(%s), 100) x)"
              .formatted(letter));
    }
    shop.revoke("bot");
    assertThat(shop.admin.number("select count(a) from t")).isZero();
  }
}
