package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Control;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Decision;
import dev.unpick.terminal.RepairText;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any legal value, written by any statement, is recorded and comes out right. */
class ValuesTest extends OnPostgres {
  @ParameterizedTest
  @ValueSource(strings = {"tag = 'bad'", "body = sum", "sum = body"})
  void aChecksumIsNotTakenForTheJournalsDigest(String damage) throws Exception {
    attach(
        """
        create table docs (id int primary key, tag text, sum text, body text, n int);
        insert into docs select 1, 'v1', 'sha256:' || encode(sha256(body::bytea), 'hex'), body, 0
          from (select string_agg(md5(i::text), '') from generate_series(1, 200) i) made (body)
        """);
    List<String> before = shop.rows("docs");
    shop.as("bot", "update docs set n = 1", "update docs set " + damage);
    shop.revoke("bot");
    assertThat(shop.rows("docs").equals(before)).isTrue();
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int           | null | 500     | coalesce(n, 0) + 1  | 3
          int           | null | 500     | coalesce(n, -7) + 1 | -4
          int           | 40   | null    | coalesce(n, 5) + 1  | 43
          int           | 40   | null    | n - 1               | 37
          numeric(8, 2) | null | 5       | coalesce(n, 9) - 2  | 3.00
          numeric(8, 2) | 40   | ('NaN') | n - -0.5            | 41.50
          numeric(38,20)| null | 5       | coalesce(n, 0) + 1  | 3.00000000000000000000
          numeric       | 16   | 1.0000  | n + 1               | 19
          """)
  void anAddIsAppliedToTheRightValue(
      String type, String start, String wrong, String add, String right) throws Exception {
    attach(
        "create table t (id int primary key, n %s); insert into t values (1, %s)"
            .formatted(type, start));
    shop.as("bot", "update t set n = " + wrong);
    String statement = "update t set n = " + add + " where id = 1";
    shop.as("clerk", statement, statement, statement);
    shop.revoke("bot");
    assertThat(shop.rows("t")).containsExactly("(1," + right + ")");
    shop.as("clerk", "delete from t");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void anAddWhoseParametersDecideIsAskedAbout() throws Exception {
    attach("create table t (id int primary key, n int); insert into t values (1, null), (2, 40)");
    shop.as("bot", "update t set n = case id when 1 then 500 end");
    shop.connect("clerk").run("update t set n = coalesce(n, ?) + ? where id = 1", 0, 1);
    shop.connect("clerk").run("update t set n = n - ? where id = 2", 1);
    shop.revoke("bot");
    assertThat(shop.rows("t")).containsExactly("(1,501)", "(2,40)");
    assertThat(shop.asked("wrong-row")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "insert into items values (1, 0, 7, 'x') on conflict (id) do update set stock ="
            + " excluded.stock, note = 'x'",
        "merge into items i using (values (1)) v (id) on i.id = v.id when matched then update set"
            + " stock = 7, note = 'x'",
        "with done as (update items set stock = 7, note = 'x' where id = 1 returning id) select *"
            + " from done",
        "do $$ begin update items set stock = 7, note = 'x' where id = 1; end $$",
        "select restock(1)",
        "update shelf set stock = 7, note = 'x' where id = 1",
        "execute restock (1)",
        "update items /* LONG */ set stock = 7, note = 'x' where id > 0"
      })
  void aKeptWriteKeepsJustTheColumnsThatItAssigned(String statement) throws Exception {
    attach(
        ITEMS
            + """
            create view shelf as table items;
            create function restock(int) returns void language sql as $$ update items set stock = 7, note = 'x' where id = $1 $$
            """);
    shop.as("bot", "update items set price = 250, stock = 7 where id = 1");
    shop.as(
        "clerk",
        "prepare restock as update items set stock = 7, note = 'x' where id = $1",
        statement.replace("LONG", "x".repeat(5000)));
    shop.revoke("bot");
    shop.decide("keep", shop.asked("wrong-row").getFirst(), "");
    assertThat(shop.rows("items")).contains("(1,2.50,7,x)");
  }

  @Test
  void aSumMayOutgrowACounter() throws Exception {
    attach("create table t (id int primary key, n numeric(38, 18)); insert into t values (1, 0)");
    shop.as("bot", "update t set n = n + 0.0001 where id = 1");
    for (int add = 0; add < 1200; add++) {
      shop.as("clerk", "update t set n = n + 0.0009 where id = 1");
    }
    shop.revoke("bot");
    shop.as("clerk", "update t set n = n * 1");
    shop.settle();
    assertThat(shop.rows("t")).containsExactly("(1,1.080000000000000000)");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void aNumberMayBeOfAnyLength() throws Exception {
    attach(
        "create table t (id int primary key, n numeric, note text); insert into t select i, 1e120 +"
            + " i from generate_series(0, 8) i");
    shop.as("bot", "update t set n = n * id");
    shop.as("clerk", "update t set n = n + 5 where id = 0", "update t set note = 'x' where id > 0");
    shop.revoke("bot");
    assertThat(shop.admin.number("select sum(n - 1e120 - id) from t")).isEqualTo(5);
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void aCharacterThatUnicodeLacksStopsOnlyItsOwnTransaction() throws Exception {
    shop = new Shop(server.newDatabase("encoding 'WIN1252' template template0"), ITEMS);
    shop.as("bot", BAD_PRICE, "insert into items values (3, 1, 1, chr(157))");
    shop.revoke("\u03b1lpha");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select price from items order by id"))
        .containsExactly("2.50", "3.20", "1.00");
    assertThat(shop.refusals()).singleElement().asString().contains("Unicode");
    assertThat(shop.admin.number("select count(*) from unpick.unread")).isOne();
  }

  @Test
  void aTypesNewAttributeMakesNoRowWrong() throws Exception {
    attach(ITEMS + "create type pair as (a int); alter table items add p pair[] default '{(1)}'");
    shop.as("clerk", "update items set note = 'a'");
    shop.admin.script("alter type pair add attribute b int");
    shop.as("clerk", "update items set note = 'b'");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aStaleSaveOfAnyUndoneValueIsAskedAbout() throws Exception {
    attach(ITEMS);
    for (int price = 200; price < 300; price++) {
      shop.as("bot", "update items set price = %d where id = 1".formatted(price));
    }
    shop.revoke("bot");

    shop.as("clerk", "update items set price = 280 where id = 1");
    shop.settle();

    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update slots set hour = hour + 1",
        "set constraints all deferred; update slots set hour = 3, free = false where hour = 1;"
            + " update slots set hour = 0 where not free",
        "set constraints all deferred; insert into slots values (2, false); update slots set free ="
            + " null where not free; update slots set hour = hour + 1 where hour > 1 and free",
        "set constraints all deferred; insert into slots values (2, false), (2, null); delete from"
            + " slots where hour = 2 and free is not null",
        "update slots set hour = 4 - hour where hour < 4",
        "update slots set hour = 0 where hour = 1; update slots set hour = -1 where hour = 0",
        "set constraints all deferred; insert into slots values (1, true); delete from slots where"
            + " ctid = '(0,1)'"
      })
  void keysMayShiftInOneStatement(String shift) throws Exception {
    attach(
        "create table slots (hour int primary key deferrable, free boolean); insert into slots"
            + " select generate_series(1, 1500), true");
    List<String> before = shop.rows("slots");
    shop.as("bot", "begin", shift, "commit");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
    shop.revoke("bot");
    assertThat(shop.rows("slots")).isEqualTo(before);
  }

  @Test
  void aStaleSaveIsAskedAboutDaysLater() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.revoke("bot");

    shop.as("clerk", BAD_PRICE);
    shop.redate("at + interval '3 days'");
    shop.settle();

    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void eachOfSeveralPreparedStatementsAssignsItsOwnColumns() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.inWholeQueries(
        "clerk",
        "prepare a as update items set price = $1 where id = 2",
        "prepare b as update items set note = $1 where id = 1",
        "execute a(4); execute b('x')");

    shop.revoke("bot");

    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,x)", "(2,4.00,50,bun)");
  }

  @Test
  void aDatabaseWhoseClockIsAheadKeepsItsTimes() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    long since = shop.unpick.now().plusSeconds(19).getEpochSecond();
    shop.redate("to_timestamp(?)", since + 1);
    shop.feed();
    shop.unpick.advance(Duration.ofSeconds(30));

    var range = new Ruling.Revoke("bot", since * 1_000_000, Long.MAX_VALUE);
    shop.order(new Control.Revoke(shop.unpick.author(), List.of(range), true));

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update items set price = 5, note = 'a' where id = 2; update items set note = 'b' where id"
            + " = 1",
        "update items set note = 'C:\\dir\\' where id = 1",
        "update shelf set remark = 'x' where id = 1",
        "update makers set code = 'b', price = 2",
        "delete from makers",
        "merge into items i using (values (1), (2)) v (id) on i.id = v.id when matched and v.id = 2"
            + " then update set price = 1, note = 'a' when matched then update set note = 'b'",
        "select annotate()"
      })
  void anUnchangedColumnCountsAsAssignedOnlyOnProof(String query) throws Exception {
    attach(
        ITEMS
            + """
            create view shelf as select id, note as remark from items;
            create table makers (id int primary key, code text unique, price int); insert into makers values (1, 'a', 1);
            alter table items add code text default 'a' references makers (code) on update cascade on delete set null;
            create function annotate() returns void language plpgsql as $$
              declare r record; begin for r in update items set note = 'x' where id = 1 returning id loop end loop; end $$
            """);
    shop.as("bot", BAD_PRICE);
    shop.inWholeQueries("clerk", query);
    shop.revoke("bot");
    assertThat(shop.admin.texts("select price from items where id = 1")).containsExactly("2.50");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void aValueThatWasAssignedWithoutProofCanBeKept() throws Exception {
    attach(ITEMS);
    shop.as("bot", "update items set price = 250, stock = 7");
    shop.inWholeQueries(
        "clerk",
        "begin",
        "update items set price = 250, note = 'a' where id = 1; update items set note = 'b' where"
            + " id = 3",
        "update items set stock = stock + 1 where id = 2",
        "commit");
    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,a)", "(2,3.20,51,bun)");
    shop.decide("replace", shop.asked("wrong-row").getFirst(), "{\"as\": \"rows\"}");
    assertThat(shop.rows("items")).containsExactly("(1,250.00,7,a)", "(2,3.20,51,bun)");
    shop.as("clerk", "delete from items");
    shop.settle();
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"null, 250", "null, 0", "9000000000000000000, 250"})
  void aPlanShowsANumberOnceAndAsItIs(String right, String wrong) throws Exception {
    attach(
        "create table t (id int primary key, n bigint); insert into t values (1, " + right + ")");
    shop.as("bot", "update t set n = " + wrong, "insert into t values (2, 5)");
    String summary = RepairText.summary(shop.inspect().summary(shop.revoke("bot").id()));
    assertThat(
            summary
                .replace("(absent)", "null")
                .lines()
                .filter(line -> line.contains("shop.t 1 n:")))
        .singleElement()
        .asString()
        .endsWith(wrong + " -> " + right);
    assertThat(summary).doesNotContain("5 -> 0");
  }

  @Test
  void aPreparedStatementMayAdd() throws Exception {
    attach(ITEMS);
    shop.as("bot", "update items set stock = 0");
    shop.as(
        "clerk",
        "prepare sell (int) as update items set stock = stock - 1 where id = $1",
        "execute sell (1)");
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,2.50,99,tea)");
  }

  @Test
  void aKeyMayBeOfADomainOverAnEnum() throws Exception {
    attach(
        "create type state as enum ('new'); create domain stage as state; create table t (id stage"
            + " primary key, n int); insert into t values ('new', 1)");
    shop.as("bot", "update t set n = 2");
    shop.revoke("bot");
    assertThat(shop.rows("t")).containsExactly("(new,1)");
  }

  @Test
  void aStaleSaveIsAskedAboutAfterAnUndoThatSwappedUniqueValues() throws Exception {
    attach(ITEMS + "alter table items add unique (stock)");
    shop.as(
        "bot", "update items set stock = -stock; update items set stock = 150 + stock", BAD_PRICE);
    shop.as("clerk", "update items set price = price + 1 where id = 1");
    shop.revoke("bot");
    shop.as("clerk", "update items set price = 251 where id = 1");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void anAddStaysOneIfATriggerStampsAForeignKey() throws Exception {
    attach(
        ITEMS
            + """
            create table users (name text primary key); insert into users values ('bot'), ('clerk');
            alter table items add editor text references users;
            create function stamp() returns trigger language plpgsql as $$ begin new.editor := session_user; return new; end $$;
            create trigger stamp before update on items for each row execute function stamp()
            """);
    shop.as("bot", "update items set stock = 250 where id = 1");
    shop.as("clerk", "update items set stock = stock - 1 where id = 1");

    shop.revoke("bot");

    assertThat(shop.admin.texts("select stock from items where id = 1")).containsExactly("99");
  }

  @Test
  void aLongValueIsToldFromItsChecksum() throws Exception {
    attach(ITEMS + "update items set note = repeat('x', 200)");
    shop.as("bot", "update items set note = 'sha256:' || encode(sha256(note::bytea), 'hex')");
    shop.as("clerk", "update items set stock = length(note)");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).isNotEmpty();
  }

  @Test
  void anAmountMayBeCastToANumberOfPlaces() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "update items set price = price + 1.04::numeric(10, 1) where id = 1");
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,3.50,100,tea)");
  }

  @Test
  void anUnchangedValueIsAssignedThoughATriggerStampsAForeignKey() throws Exception {
    attach(
        ITEMS
            + """
            create table users (name text primary key); insert into users values ('bot'), ('clerk');
            alter table items add who text references users;
            create function stamp() returns trigger language plpgsql as $$ begin new.who := session_user; return new; end $$;
            create trigger stamp before update on items for each row execute function stamp()
            """);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", BAD_PRICE);
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(1,250.00,100,tea,clerk)");
  }

  @ParameterizedTest
  @ValueSource(longs = {3600, 365 * 86400})
  void workUnderAClockThatIsFarAheadIsAskedAboutIfARangeHasItsTime(long ahead) throws Exception {
    attach(ITEMS);
    long since = shop.unpick.now().getEpochSecond() + ahead;
    shop.as("bot", "update items set stock = 1 where id = 2");
    shop.redate("to_timestamp(?)", since - 600);
    shop.feed();
    shop.as("bot", BAD_PRICE);
    shop.redate("to_timestamp(?)", since + 1);
    shop.feed();
    shop.unpick.advance(Duration.ofHours(2));

    var range = new Ruling.Revoke("bot", since * 1_000_000, Long.MAX_VALUE);
    shop.order(new Control.Revoke(shop.unpick.author(), List.of(range), true));
    assertThat(shop.asked("maybe-slipped")).hasSize(1);
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.asked("maybe-slipped")).isEmpty();
    shop.order(new Control.Revoke(shop.unpick.author(), List.of(range), true));
    shop.decide("undo", shop.asked("maybe-slipped").getFirst(), "");

    assertThat(shop.rows("items")).containsExactly("(1,2.50,100,tea)", "(2,3.20,1,bun)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rows    | 250.00 | update items set price = 250 where id = 1; update items set note = 'x' where id = 2
          changes | 2.50   | update items set note = note where id = 1; update items set price = price where id = 2
          rows    | 250.00 | update shelf set cost = 250 where id = 1; update items set note = 'x' where id = 2
          """)
  void aWrongValueThatMayHaveBeenAssignedIsNotKeptWithoutSayingWhatWasMeant(
      String meant, String price, String query) throws Exception {
    attach(ITEMS + "create view shelf as select id, price as cost from items");
    shop.as("bot", BAD_PRICE);
    shop.inWholeQueries("clerk", query);
    shop.revoke("bot");
    Decision asked = shop.asked("wrong-row").getFirst();

    assertThatThrownBy(() -> shop.decide("keep", asked, ""))
        .hasMessageContaining("[undo, replace]");
    shop.decide("replace", asked, "{\"as\": \"" + meant + "\"}");

    assertThat(shop.admin.texts("select price from items where id = 1")).containsExactly(price);
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void itIsKeptIfNoneOfTheQuerysUpdatesNamesThatColumn() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.inWholeQueries(
        "clerk",
        "update items set note = 'x' where id = 1; update items set stock = 1 where id = 2");
    shop.revoke("bot");

    shop.decide("keep", shop.asked("wrong-row").getFirst(), "");

    assertThat(shop.rows("items")).contains("(1,2.50,100,x)");
  }
}
