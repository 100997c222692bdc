package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Routine upkeep ends no undo, and none is shown as made in a table that has been replaced. */
class MaintenanceTest extends OnPostgres {
  private static final String BOOKINGS =
      """
      create table bookings (id int, day date, guest text, primary key (id, day)) partition by range (day);
      create table others partition of bookings default;
      insert into bookings values (1, '2027-06-12', 'A "n\\n'), (2, '2027-08-01', null);
      """;

  /** It has the columns in another order. */
  private static final String JUNE =
      "create table june (guest text, day date, id int, primary key (id, day));";

  private static final String ATTACH_JUNE =
      "alter table bookings attach partition june for values from ('2027-06-01') to ('2027-07-01')";

  private static String logging(String log) {
    return """
    create table %1$s (n serial primary key, item int); grant usage on %1$s_n_seq to public;
    create function keep() returns trigger language plpgsql security definer as $$
      begin insert into %1$s (item) values (new.id); return null; end $$;
    create trigger log after update on items for each row execute function keep()
    """
        .formatted(log);
  }

  private void assertThatNobodyIsAsked() throws Exception {
    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.asked("wrong-row")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aToolsPassingLogIsLeftOut() throws Exception {
    attach(ITEMS);
    shop.admin.script(logging("passing"));
    shop.as("bot", BAD_PRICE);
    shop.admin.script("drop function keep cascade; drop table passing");

    shop.revoke("bot");

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
    assertThatNobodyIsAsked();
  }

  @Test
  void inAnExtensionsOwnSchemaItIsNotEvenRecorded() throws Exception {
    attach(
        ITEMS
            + "create extension citext; create schema tool; alter extension citext add schema"
            + " tool");
    shop.admin.script(logging("tool.passing"));
    shop.as("bot", BAD_PRICE);
    shop.admin.script("delete from tool.passing");

    shop.revoke("bot");

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
    assertThatNobodyIsAsked();
  }

  @Test
  void butOneThatACopyHasReplacedIsMissed() throws Exception {
    attach(ITEMS + logging("audit"));
    shop.as("bot", BAD_PRICE);
    shop.admin.script(
        "create table copy as table audit; drop table audit; alter table copy rename to audit");

    shop.revoke("bot");

    assertThat(shop.refusals()).singleElement().asString().contains("audit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table items rename to old; alter table fresh.items set schema public",
        "alter schema public rename to old; alter schema fresh rename to public",
        "create schema old; alter table items set schema old; create view items as table"
            + " fresh.items"
      })
  void anUndoInATableThatHasBeenSwappedForItsCopyIsAsked(String swap) throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.admin.script("create schema fresh; create table fresh.items as table items;" + swap);

    shop.revoke("bot");

    assertThat(shop.refusals()).singleElement().asString().contains("now means another table");
  }

  @Test
  void soIsOneInADetachedPartition_andItIsMadeThereOnAPersonsWord() throws Exception {
    attach(BOOKINGS);
    shop.as("bot", "update bookings set guest = 'x' where id = 2");
    shop.admin.script("alter table bookings detach partition others");

    shop.revoke("bot");
    assertThat(shop.refusals()).singleElement().asString().contains("bookings now means");

    shop.sendRefused();
    assertThat(shop.rows("others")).contains("(2,2027-08-01,)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create view items as table old",
        "create table items (like old including all) partition by range (id); alter table items"
            + " attach partition old default"
      })
  void aNameThatStillLeadsToTheTableIsNoObstacle(String successor) throws Exception {
    attach(ITEMS + "create schema other; create table other.items (id int)");
    shop.as("bot", BAD_PRICE);
    shop.admin.script("alter table items rename to old;" + successor);

    shop.revoke("bot");

    assertThat(shop.rows("items")).contains("(1,2.50,100,tea)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"select", "update items set stock = stock - 1 where id = 1"})
  void aKeyMayBeDroppedAndAddedAgain(String meanwhile) throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE, "delete from items where id = 2");
    shop.admin.script("alter table items drop constraint items_pkey");
    shop.as("clerk", meanwhile);
    shop.admin.script("alter table items add primary key (id)");

    shop.revoke("bot");

    assertThat(shop.admin.texts("select price from items order by id"))
        .containsExactly("2.50", "3.20");
    assertThatNobodyIsAsked();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "insert into items values (1, 250, 100, 'tea')",
        "alter table items add primary key (note)"
      })
  void butNoUndoGoesByAKeyThatNoLongerTellsItsRow(String then) throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.admin.script("alter table items drop constraint items_pkey;" + then);

    shop.revoke("bot");

    assertThat(shop.admin.texts("select price from items where id = 1")).containsOnly("250.00");
    assertThat(shop.refusals()).hasSize(1);
  }

  @Test
  void aRowComesBackInThePartitionThatHasItsRangeNow() throws Exception {
    attach(BOOKINGS);
    List<String> right = shop.rows("bookings");
    shop.as("bot", "update bookings set guest = 'x'", "delete from bookings");
    shop.admin.script(JUNE + ATTACH_JUNE);

    shop.revoke("bot");
    assertThat(shop.rows("bookings")).isEqualTo(right);
    assertThat(shop.rows("june")).hasSize(1);
    assertThatNobodyIsAsked();

    shop.as("clerk", "update bookings set guest = 'y'");
    shop.revoke("clerk");
    assertThat(shop.rows("bookings")).isEqualTo(right);

    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    shop.decide("undo", shop.asked("wrong-row").getFirst(), "");
    assertThat(shop.rows("bookings")).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aWrongRowThatWasMovedToANewPartitionIsRightOnceTheMoveIsUndone() throws Exception {
    attach(BOOKINGS);
    List<String> right = shop.rows("bookings");
    shop.as("bot", "update bookings set guest = 'x'");
    shop.admin.script(
        JUNE
            + "with moved as (delete from others where id = 1 returning *) insert into june select"
            + " guest, day, id from moved;"
            + ATTACH_JUNE);

    shop.revoke("bot");
    shop.decide("undo", shop.asked("wrong-row").getFirst(), "");

    assertThat(shop.rows("bookings")).isEqualTo(right);
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          alter id type bigint, alter stock type int8                  | (1,3.50,99,tea)    | (2,3.20,50,bun)
          alter column "stock" type bigint using "stock"::bigint       | (1,3.50,99,tea)    | (2,3.20,50,bun)
          alter price set data type numeric(12, 4)                     | (1,3.5000,99,tea)  | (2,3.2000,50,bun)
          alter price type numeric, alter stock type numeric(10, 2)    | (1,3.50,99.00,tea) | (2,3.20,50.00,bun)
          """)
  void anUndoCrossesAWidening(String change, String first, String second) throws Exception {
    attach(ITEMS);
    shop.as("bot", "update items set price = 250, stock = 7", "delete from items where id = 2");
    shop.admin.script("alter table items " + change);
    shop.as(
        "clerk",
        "update items set price = price + 1 where id = 1",
        "update items set stock = stock - 1 where id = 1");

    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly(first, second);

    shop.as(
        "clerk",
        "update items set price = price + 0.0012 where id = 1",
        "update items set price = price + 0.0088 where id = 1",
        "update items set note = 'a'");
    shop.settle();
    assertThatNobodyIsAsked();
    shop.as("clerk", "update items set price = 250 where id = 1");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  /** The row is away meanwhile, so only the statement can show that it would have changed. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table items alter stock type bigint using stock * 100",
        "alter table items alter stock type bigint using id::bigint",
        "alter table items alter id type bigint using id::bigint, alter stock type int using"
            + " stock::int + 1",
        "do $$ begin execute 'alter table items alter stock type bigint us' || 'ing -stock'; end"
            + " $$",
        "alter table items alter id type bigint; select migrate()",
        "alter table items alter price type numeric(8, 1)",
        "alter table items alter at type timestamp(0)"
      })
  void butNoOtherConversion(String migration) throws Exception {
    attach(
        ITEMS
            + "alter table items add at timestamp; create function migrate() returns void language"
            + " sql as 'alter table items alter stock type bigint using -stock'");
    shop.as("bot", "delete from items");
    shop.inWholeQueries("test", migration);

    shop.revoke("bot");

    assertThat(shop.rows("items")).isEmpty();
    assertThat(shop.refusals()).singleElement().asString().contains("converted");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text",
        "boolean not null default false",
        "timestamptz default now()",
        "int[] default '{1,2}'",
        "text default ''",
        "int, alter late set default 5"
      })
  void aRowComesBackWithWhatANewColumnGaveTheOthers(String column) throws Exception {
    attach(ITEMS);
    shop.as("bot", "delete from items where id = 2");
    shop.admin.script("set timezone = 'Asia/Kolkata'; alter table items add late " + column);
    shop.admin.script("vacuum full items");

    shop.revoke("bot");
    shop.as("clerk", "update items set note = 'a'");
    shop.settle();

    assertThat(shop.rows("items")).hasSize(2);
    assertThat(shop.admin.texts("select distinct late from items")).hasSize(1);
    assertThatNobodyIsAsked();
  }

  @ParameterizedTest
  @ValueSource(strings = {"serial", "float8 default random()", "int default 5, alter id type int8"})
  void butNotIfEachRowWasFilledByItself(String column) throws Exception {
    attach(ITEMS);
    shop.as("bot", "delete from items where id = 2");
    shop.admin.script("alter table items add late " + column);

    shop.revoke("bot");

    assertThat(shop.refusals()).singleElement().asString().contains("no value for late");
  }
}
