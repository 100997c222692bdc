package dev.unpick.cli.attach;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.Decision;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Work in a row that refers to a wrong one awaits a decision. */
class ParentsTest extends OnPostgres {
  private static final String LINES =
      "create table lines (id int primary key, item int references items);";

  /** Its partition has the columns in another order. */
  private static final String PARTITIONED_LINES =
      """
      create table lines (id int primary key, item int references items) partition by range (id);
      create table all_lines (item int, id int not null);
      alter table lines attach partition all_lines default
      """;

  @Test
  void theParentMayBePartitioned() throws Exception {
    attach(
        "create table items (id int primary key, price int) partition by range (id); create table"
            + " rest partition of items default; insert into items values (1, 10)");
    shop.admin.script(LINES);
    shop.as("bot", BAD_PRICE, "insert into items values (2, 1); insert into lines values (2, 2)");
    shop.as("clerk", "insert into lines values (1, 1)");
    shop.revoke("bot");
    assertThat(shop.rows("items")).containsExactly("(1,10)");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create table rest partition of items default; %s",
        "%s; create table rest partition of items default",
        "%s; create schema more create table rest partition of public.items default",
        "%s; create table rest (price int, id int not null); alter table items attach partition"
            + " rest default"
      })
  void soMayBothTables(String steps) throws Exception {
    attach("create table items (id int primary key, price int) partition by range (id)");
    shop.admin.script(steps.formatted(PARTITIONED_LINES));
    shop.admin.script("insert into items values (1, 10), (2, 20)");

    assertThatOnlyTheLineOfTheWrongItemIsAsked("items");
  }

  @Test
  void aParentsPartitionMayBeNewerThanTheForeignKey() throws Exception {
    attach("create table items (id int primary key, price int) partition by range (id);" + LINES);
    shop.admin.script(
        "create table rest partition of items default; insert into items values (1, 10), (2, 20)");

    assertThatOnlyTheLineOfTheWrongItemIsAsked("items");
  }

  /** It is described before it is locked, after, and for each statement that makes a trigger. */
  @Test
  void aNewPartitionVisitsNoRelatedTable() throws Exception {
    attach("create table items (id int primary key) partition by range (id);" + PARTITIONED_LINES);
    shop.admin.script(
        "create table one partition of lines for values from (1) to (2);"
            + "create table two partition of lines for values from (2) to (3)");
    shop.admin.script(
        "begin; set local track_functions = 'all'; create table rest partition of items default");
    long described =
        shop.admin.number("select pg_stat_get_xact_function_calls('unpick.describe'::regproc)");
    shop.admin.script("commit");
    assertThat(described).as("only the new one").isEqualTo(2 + 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDetachedPartitionIsAParentOnlyOfEarlierWork(boolean reported) throws Exception {
    attach(
        """
        create table items (id int primary key, price int) partition by range (id);
        create table old partition of items default; insert into items values (1, 10);
        """
            + LINES);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into lines values (7, 1); delete from lines");
    if (reported) {
      shop.settle();
    }
    shop.admin.script(
        "alter table items detach partition old; create table fresh partition of items default;"
            + "insert into items values (1, 10)");
    shop.as("clerk", "insert into lines values (8, 1)");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).singleElement().asString().contains("refers to old 1");
  }

  @Test
  void aKeyToOtherColumnsFindsThemInEachPartition() throws Exception {
    attach(
        """
        create table items (id int, code text, price int, primary key (id, price), unique (code, id)) partition by range (id);
        create table rest (note text, price int not null, code text, id int not null); alter table rest drop note;
        alter table items attach partition rest default; alter table items add stock int;
        create table lines (id int primary key, code text, item int, foreign key (code, item) references items (code, id));
        insert into items values (1, 'a', 10, 5), (2, 'b', 20, 5)
        """);
    shop.as("bot", "update items set stock = 0 where id = 1");
    shop.as(
        "clerk",
        "insert into lines values (7, 'a', 1)",
        "insert into lines values (8, 'b', 2)",
        "delete from lines where id = 8");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void aPartitionFollowsItsParentsNewName() throws Exception {
    attach(ITEMS + PARTITIONED_LINES);
    shop.admin.script("alter table items rename to goods; alter table goods alter stock type int8");

    assertThatOnlyTheLineOfTheWrongItemIsAsked("goods");
  }

  private void assertThatOnlyTheLineOfTheWrongItemIsAsked(String parent) throws Exception {
    shop.as("bot", BAD_PRICE.replace("items", parent));
    shop.as("clerk", "insert into lines values (7, 1)", "insert into lines values (8, 2)");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table items rename to archive; create table items (like archive including all)",
        "drop table items cascade; create table items (id int primary key)",
        "alter table items alter stock type int8"
      })
  void aMigrationBeforeTheReportHidesNoParent(String migration) throws Exception {
    attach(ITEMS + LINES);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into lines values (1, 1)");
    shop.admin.script(migration);
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void aDroppedColumnMakesItsRowWrongOnlyForEarlierWork() throws Exception {
    attach(ITEMS + LINES);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into lines values (1, 1)");
    shop.admin.script("alter table items drop price");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);

    shop.as("clerk", "insert into lines values (2, 1)");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void theWorkMayEndTheReference() throws Exception {
    attach(ITEMS + LINES + "insert into lines values (1, 1), (2, 1)");
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "delete from lines where id = 1", "update lines set item = null");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(2);
  }

  @Test
  void theParentMayBeTheLastOfMany() throws Exception {
    attach(
        ITEMS
            + LINES
            + IntStream.range(0, 21)
                .mapToObj(n -> "add c" + n + " text")
                .collect(joining(", ", "alter table items ", "")));
    shop.as("clerk", "insert into items select generate_series(3, 700)");
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into lines select id, id from items order by id desc");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void theWorkMayCommitAfterTheUndo() throws Exception {
    attach(ITEMS + LINES);
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "begin", "insert into lines values (1, 1)");
    shop.revoke("bot");
    shop.as("clerk", "insert into lines values (2, 2)", "commit");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void theForeignKeyMayComeAfterTheWrongWrite() throws Exception {
    attach(ITEMS);
    shop.as("bot", BAD_PRICE);
    shop.settle();
    shop.admin.script(LINES);
    shop.as("clerk", "insert into lines values (1, 1)");

    shop.revoke("bot");

    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargeTransactionIsUndoneWholeForOneOfItsParts(boolean amended) throws Exception {
    attach(ITEMS + LINES);
    shop.as("bot", BAD_PRICE);
    shop.as(
        "clerk",
        "insert into lines values (-1, 2)",
        "insert into lines select i, case i when 2000 then 1 else 2 end from generate_series(1,"
            + " 5000) i",
        "insert into lines values (-2, 2)");
    shop.revoke("bot");
    Decision asked = shop.asked("wrong-row").getFirst();
    if (amended) {
      shop.unpick.amend(Amendment.undo(ActionId.parse(asked.id())));
      shop.settle();
    } else {
      shop.decide("undo", asked, "");
    }
    assertThat(shop.admin.number("select count(*) from lines where id > 0")).isZero();
    assertThat(shop.rows("lines")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"text, unique, tea", "citext, primary key, TEA", "citext, unique, TEA"})
  void theForeignKeyNeedNotSpellTheParentsKey(String type, String constraint, String code)
      throws Exception {
    attach(
        """
        create extension citext; create table items (id int %s, code %s %s, price int);
        insert into items values (1, 'tea', 1), (2, 'bun', 2);
        create table lines (id int primary key, code %2$s references items (code))
        """
            .formatted(constraint.equals("unique") ? "primary key" : "", type, constraint));
    shop.as("bot", BAD_PRICE);
    shop.as(
        "clerk",
        "insert into lines values (1, '" + code + "')",
        "insert into lines values (2, 'bun')");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);

    shop.as("clerk", "insert into lines values (3, 'bun')");
    shop.admin.script("drop table items cascade");
    shop.revoke("clerk");
    assertThat(shop.rows("lines")).isEmpty();
  }

  @Test
  void aParentIsFoundThoughItsUniqueValueChangedBeforeTheAdapterLooked() throws Exception {
    attach(
        ITEMS
            + "alter table items add unique (note); create table lines (id int primary key, note"
            + " text references items (note) on update cascade)");
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into lines values (1, 'tea')");
    shop.as("bot", "update items set note = 'chai' where id = 1");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "varchar(8), char(8), tea",
    "timestamp, date, 2020-01-02",
    "date, timestamp, 2020-01-02"
  })
  void norNeedItHaveThatKeysType(String parent, String child, String code) throws Exception {
    attach(
        "create table items (code %s primary key, price int); insert into items values ('%s', 1); create table lines (code %s references items)"
            .formatted(parent, code, child));
    shop.as("bot", "update items set price = 250");
    shop.as("clerk", "insert into lines values ('" + code + "')");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void theParentNeedsNoPrimaryKey() throws Exception {
    attach(ITEMS.replace("primary key", "unique") + LINES.replace("items", "items (id)"));
    shop.as("clerk", "update items set stock = 7");
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into lines values (1, 1)", "insert into lines values (2, 2)");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);

    shop.as(
        "clerk", "update items set price = 2.50 where id = 1", "insert into lines values (3, 1)");
    shop.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"citext, citext, TEA", "char(8), varchar, tea"})
  void norItsSpelling(String parent, String child, String code) throws Exception {
    attach(
        "create extension citext; create table items (code %s unique, price int); insert into items values ('tea', 1); create table lines (code %s references items (code))"
            .formatted(parent, child));
    shop.as("bot", "update items set price = 250");
    shop.as("clerk", "insert into lines values ('" + code + "')");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
  }

  @Test
  void aUniqueValueThatANewRowTakesDoesNotLeadToItsFormerRow() throws Exception {
    attach(
        ITEMS
            + "alter table items add unique (note); create table lines (note text references items"
            + " (note))");
    shop.as("clerk", "update items set stock = 1", "update items set note = 'old' where id = 1");
    shop.as("bot", BAD_PRICE);
    shop.as("clerk", "insert into items values (3, 1, 1, 'tea'); insert into lines values ('tea')");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).isEmpty();
  }

  @Test
  void anUndoIsAskedIfAForeignKeyThatMustBeSoughtIsNewerThanItsTransaction() throws Exception {
    attach(ITEMS + "alter table items add unique (note)");
    shop.as("bot", BAD_PRICE);
    shop.settle();
    shop.admin.script(
        "create table lines (id int primary key, note text references items (note) on update"
            + " cascade)");
    shop.as(
        "clerk",
        "insert into lines values (1, 'tea')",
        "update items set note = 'chai' where id = 1");

    shop.revoke("bot");
    assertThat(shop.refusals()).singleElement().asString().contains("foreign key");

    shop.sendRefused();
    assertThat(shop.rows("items")).contains("(1,2.50,100,chai)");
  }
}
