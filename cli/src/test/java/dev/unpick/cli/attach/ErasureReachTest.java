package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.FormerKeys;
import dev.unpick.attach.journal.Intent;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testsupport.KnownBug;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure finds the rows that only the journal has. Hers say "secret", and others' "other". */
final class ErasureReachTest extends OnPostgres {
  private static final String ACCOUNTS =
      """
      create table accounts (mail text primary key, street text, seen int default 0);
      insert into accounts values ('ann', 'secret'), ('bob', 'other'), ('cy', 'other too');
      """;

  private static final String FAMILY =
      """
      create table customers (id int primary key, name text);
      create table orders (id int primary key, customer int references customers on delete cascade, note text);
      create table lines (id int primary key, ord int references orders on delete cascade, note text);
      insert into customers values (7, 'secret'), (8, 'other');
      insert into orders values (1, 7, 'secret'), (2, 8, 'other');
      insert into lines values (1, 1, 'secret'), (2, 2, 'other');
      """;

  private void erase(String key, String place) throws SQLException {
    shop.settle();
    assertThat(history()).contains("secret");
    long id = shop.unpick.startErasing(List.of("shop." + place), key).id();
    shop.settle();
    assertThat(shop.unpick.erasure(id).refused()).isEmpty();
    assertThat(history()).doesNotContain("secret");
  }

  private String history() {
    return Json.write(shop.inspect().exportHistory("shop", TimeRange.ALL, Paging.first(100)));
  }

  private void undoTheBot() throws SQLException {
    shop.revoke("bot");
    assertThat(shop.inspect().decisionGroups(DecisionFilter.OPEN)).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update accounts set mail = mail || '2', seen = 1",
        "update accounts set mail = mail || '1'; update accounts set mail = translate(mail, '1',"
            + " '2')",
        "do $$ begin update accounts set mail = mail || '2' where mail <> 'cy'; delete from"
            + " accounts where mail = 'cy'; end $$"
      })
  void herFormerKeysGoToo(String change) throws Exception {
    attach(ACCOUNTS);
    shop.as("bot", change.split("; (?=update)", -1));
    erase("ann2", "accounts");
    undoTheBot();
    assertThat(shop.rows("accounts")).containsExactly("(bob,other,0)", "(cy,\"other too\",0)");
  }

  @Test
  void soDoTheKeysThatAnUndoHasTakenFromHer() throws Exception {
    attach(ACCOUNTS);
    shop.as(
        "bot", "update accounts set mail = mail || '1'", "update accounts set mail = mail || '2'");
    shop.revoke("bot");
    erase("ann", "accounts");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.admin.texts("select mail from accounts order by 1"))
        .containsExactly("bob12", "cy12");
  }

  @Test
  void aFormerKeyThatAnotherHasTakenKeepsItsHistory() throws Exception {
    attach(ACCOUNTS);
    shop.as(
        "clerk",
        "update accounts set mail = 'ann2' where mail = 'ann'",
        "insert into accounts values ('ann', 'other ann')");
    shop.as("bot", "delete from accounts where mail = 'ann'");
    erase("ann2", "accounts");
    undoTheBot();
    assertThat(shop.rows("accounts")).hasSize(3).allMatch(it -> it.contains("other"));
  }

  @ParameterizedTest
  @CsvSource({
    "text collate any_case, Ann, aNN, bob",
    "numeric, 7.50, 7.5, 8",
    "char(6), ann, ann, bob",
    "interval, 24:00:00, 1 day, 2 days"
  })
  void aKeyIsComparedByItsColumnsOwnEquality(String type, String stored, String given, String other)
      throws Exception {
    attach(
        """
        create collation any_case (provider = icu, locale = '@colStrength=secondary', deterministic = false);
        create table users (id %s primary key, street text);
        insert into users values ('%s', 'secret'), ('%s', 'other')
        """
            .formatted(type, stored, other));
    shop.as("bot", "delete from users");
    erase(given, "users");
    undoTheBot();
    assertThat(shop.admin.texts("select street from users")).containsExactly("other");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete from customers",
        "delete from orders",
        "delete from lines; delete from orders; delete from customers"
      })
  void whatHerDeleteWouldHaveCascadedToGoesToo(String deletes) throws Exception {
    attach(FAMILY);
    shop.as("bot", deletes.split("; ", -1));
    erase("7", "customers");
    undoTheBot();
    assertThat(shop.rows("lines")).containsExactly("(2,2,other)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          references customers on delete set null | delete from customers | customers | (1,)
          references customers on delete set null | delete from customers | customers,orders:customer | (1,)
          references customers on delete cascade | update orders set customer = 9 | customers | (1,9)
          references customers | update orders set customer = 9 | customers | (1,9)
          not null | update orders set customer = 9 | customers,orders:customer | (1,9)
          not null | update orders set customer = 6; update orders set customer = 9 | customers,orders:customer | (1,9)
          """)
  void aRowThatWasTakenFromHerStaysAway_andIsAskedAbout(
      String key, String work, String places, String order) throws Exception {
    attach(
        """
        create table customers (id int primary key); create table orders (id int primary key, customer int %s);
        insert into customers values (7), (8), (9); insert into orders values (1, 7), (2, 8)
        """
            .formatted(key));
    shop.as("bot", work.split("; ", -1));
    shop.unpick.startErasing(Stream.of(places.split(",")).map(it -> "shop." + it).toList(), "7");
    shop.settle();
    shop.revoke("bot");

    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.rows("customers")).containsExactly("(8)", "(9)");
    assertThat(shop.rows("orders")).containsExactly(order, "(2,8)");
    assertThat(shop.asked("wrong-row")).hasSize(1);
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void soDoesOneThatWasThenDeleted() throws Exception {
    attach(
        "create table orders (id int primary key, customer int); insert into orders values (1, 7)");
    shop.as("bot", "update orders set customer = 9", "delete from orders");
    assertThat(refusalsOf("orders:customer", "7")).isEmpty();
    shop.revoke("bot");
    List<String> orders = shop.rows("orders");
    KnownBug.stillBreaks(() -> assertThat(orders).doesNotContain("(1,7)"));
  }

  @Test
  void aCascadeIsFollowedThroughATransactionsParts() throws Exception {
    attach(FAMILY + "insert into lines select n, 1, 'secret' from generate_series(3, 1500) n");
    shop.as("bot", "delete from customers");
    shop.unpick.startErasing(List.of("shop.customers"), "7");
    shop.settle();
    undoTheBot();
    assertThat(shop.rows("lines")).containsExactly("(2,2,other)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"begin; %s; commit", "do $$ begin %s; end $$"})
  void theChildrenOfOneWhoseKeySheTookInTheSameTransactionComeBack(String around) throws Exception {
    attach(FAMILY.replace("on delete cascade", "on delete cascade on update cascade"));
    shop.as(
        "bot", around.formatted("delete from customers where id = 8; update customers set id = 8"));
    erase("secret", "customers:name");
    undoTheBot();
    assertThat(shop.rows("orders")).containsExactly("(2,8,other)");
    assertThat(shop.rows("lines")).containsExactly("(2,2,other)");
  }

  @Test
  void aRowThatCameBackAndWentToAnotherKeepsItsChildren() throws Exception {
    attach(FAMILY);
    shop.as("bot", "delete from lines");
    shop.as("pool", "delete from orders");
    shop.revoke("pool");
    shop.as("clerk", "update orders set customer = 8");
    shop.unpick.startErasing(List.of("shop.customers"), "7");
    shop.settle();
    undoTheBot();
    assertThat(shop.rows("lines")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          notes:customer | 7 | alter table notes alter tags type jsonb using tags::jsonb
          notes:owner | 7 | alter table notes alter customer type int using nullif(customer, 'x')::int; alter table notes rename customer to owner
          notes | 1 | create table copy (like notes including all); insert into copy table notes; drop table notes; alter table copy rename to notes
          notes:customer | 7 | create table copy (like notes including all); insert into copy table notes; alter table notes rename to old; alter table copy rename to notes
          """)
  void everyGenerationOfTheTableIsReached(String place, String key, String migration)
      throws Exception {
    attach("create table notes (id int primary key, customer text, body text, tags text)");
    shop.as(
        "clerk",
        "insert into notes values (1, '7', 'secret', '[]')",
        "insert into notes values (2, '8', 'other', '[]'), (3, 'x', 'other', '[]')");
    shop.admin.script(migration);
    erase(key, place);
    assertThat(history()).contains("other");
    assertThat(shop.admin.texts("select id from notes order by 1")).containsExactly("2", "3");
    assertThat(shop.faults()).isEmpty();
  }

  /** The job shifts the halves against the parts' bounds. */
  @ParameterizedTest
  @CsvSource({"3, 1", "1500, 0"})
  void aChangeOfKeyThatRelease070RecordedIsPairedAsThisOnePairsIt(int rows, int seen)
      throws Exception {
    attach(
        """
        create table jobs (id int primary key); create table accounts (id int primary key, street text, seen int);
        insert into accounts select n, 'no. ' || n, 0 from generate_series(1, %d) n
        """
            .formatted(rows));
    shop.as(
        "bot",
        "begin; insert into jobs values (1); update accounts set id = -id, seen = %d; commit"
            .formatted(seen));
    shop.settle();
    var sql = shop.own();
    var parts = new ArrayList<Commit>();
    new Journal(sql, new Layouts(sql)).scan(0, Long.MAX_VALUE, null, parts::add);
    List<Long> stored = formerKeys(parts);
    parts.forEach(it -> it.edits().replaceAll(ErasureReachTest::asInFormat4));
    assertThat(formerKeys(parts)).isEqualTo(stored).hasSize(rows);
  }

  private static List<Long> formerKeys(List<Commit> parts) {
    var keys = new ArrayList<Long>();
    Edit previous = null;
    for (Commit part : parts) {
      Arrays.stream(FormerKeys.in(part, previous)).filter(it -> it != 0).forEach(keys::add);
      previous = part.edits().getLast();
    }
    return keys;
  }

  private static Edit asInFormat4(Edit edit) {
    var intent = new Intent(edit.intent().named(), Map.of(), false, List.of(), 0);
    return new Edit(edit.layout(), edit.before(), edit.after(), intent);
  }

  /**
   * Ann is erased under the key that she has last. Bob's dead cart is from his time under key 4.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          clerk: insert into people values (5, 'secret') / bot: begin; update people set id = 6 where id = 5; update people set id = 5 where id = 4; commit | 6
          bot: update people set id = 7 where id = 4 / clerk: insert into people values (5, 'secret'); update people set id = 4 where id = 5 | 4
          bot: update people set id = 7 where id = 4 / clerk: insert into people values (4, 'secret') | 4
          """)
  void aRowThatHasHadOneOfHerKeysComesOutRight(String steps, String key) throws Exception {
    attach(
        """
        create table people (id int primary key, name text);
        create table carts (id int primary key, person int references people on delete cascade, note text);
        insert into people values (4, 'bob'); insert into carts values (1, 4, 'of bob')
        """);
    shop.as("bot", "delete from carts");
    for (String step : steps.split(" / ", -1)) {
      String[] parts = step.split(": ", 2);
      shop.as(parts[0], parts[1]);
    }
    erase(key, "people");
    shop.revoke("bot");
    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.rows("people")).containsExactly("(4,bob)");
    assertThat(shop.rows("carts")).containsExactly("(1,4,\"of bob\")");
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void aRowThatAnUndoTookFromHerKeyGoesBackThereWithAReinstatement() throws Exception {
    attach(ACCOUNTS);
    shop.as("clerk", "delete from accounts where mail = 'ann'");
    shop.as("bot", "update accounts set mail = 'ann' where mail = 'bob'");
    shop.revoke("bot");
    erase("ann", "accounts");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.rows("accounts")).containsExactly("(ann,other,0)", "(cy,\"other too\",0)");
  }

  @ParameterizedTest
  @CsvSource({"people:name, secret", "people, 3"})
  void aRowThatHadHerKeyBeforeHerUndoneInsertIsReinstated(String place, String key)
      throws Exception {
    attach(
        "create table people (id int primary key, name text); insert into people values (1,"
            + " 'bob')");
    shop.as("bot", "update people set id = 4");
    shop.as("bot", "insert into people values (1, 'secret')");
    shop.as("clerk", "update people set id = 3 where id = 1");
    shop.revoke("bot");
    erase(key, place);
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.rows("people")).containsExactly("(4,bob)");

    var sql = shop.own();
    var left = new ArrayList<Edit>();
    new Journal(sql, new Layouts(sql)).scan(0, Long.MAX_VALUE, null, it -> left.addAll(it.edits()));
    assertThat(left.stream().map(Edit::row).distinct()).as("only his two keys").hasSize(2);
    assertThat(left).as("his move, and his leaving 4 and coming back").hasSize(4);
  }

  @Test
  void soIsOneThatTookHerKeyAfterHerUndoneDelete() throws Exception {
    attach(
        "create table people (id int primary key, name text); insert into people values (1, 'bob'),"
            + " (2, 'secret')");
    shop.as("bot", "update people set id = 4 where id = 1");
    shop.as("bot", "update people set id = 3 where id = 4; update people set id = 1 where id = 2");
    shop.as("bot", "update people set id = 4 where id = 1; delete from people where id = 4");
    shop.as("bot", "update people set id = 2 where id = 3");
    shop.revoke("bot");
    erase("secret", "people:name");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    assertThat(shop.rows("people")).containsExactly("(2,bob)");
  }

  /** The clerk's move stands, and the agent's undo brings her back under her first key too. */
  @Test
  void aRowThatAnUndoHasLeftUnderTwoKeysIsErasedOnlyUnderBoth() throws Exception {
    attach(ACCOUNTS);
    shop.as("bot", "update accounts set mail = 'ann1' where mail = 'ann'");
    shop.as("clerk", "update accounts set mail = 'ann2' where mail = 'ann1'");
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row")).hasSize(1);
    for (String key : List.of("ann", "ann2")) {
      assertThat(refusalsOf("accounts", key)).singleElement().asString().contains("two keys");
    }
    assertThat(shop.rows("accounts")).hasSize(4);

    assertThat(refusalsOf("accounts", "bob")).isEmpty();
    assertThat(refusalsOf("accounts", "ann", "ann2")).isEmpty();
    assertThat(shop.rows("accounts")).containsExactly("(cy,\"other too\",0)");
    assertThat(history()).doesNotContain("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          update customers set id = 9 where id = 8 | select | customers | 8
          delete from orders where id = 2 | update customers set id = 9 where id = 8 | customers | 8
          delete from customers where id = 8 | select | customers:name | new
          """)
  void anothersChildThatAnUndoHasPutUnderHerKeyIsNotDeleted(
      String undone, String standing, String place, String key) throws Exception {
    attach(FAMILY.replace("on delete cascade", "on delete cascade on update cascade"));
    shop.as("bot", undone);
    shop.as("clerk", standing, "insert into customers values (8, 'new')");
    shop.as("clerk", "insert into orders values (3, 8, 'new')");
    shop.revoke("bot");
    assertThat(shop.rows("orders")).contains("(2,8,other)");

    assertThat(refusalsOf(place, key)).singleElement().asString().contains("rows of orders");
    assertThat(shop.rows("lines")).hasSize(2);

    shop.as("clerk", "update orders set customer = 7 where id = 2");
    assertThat(refusalsOf(place, key)).isEmpty();
    assertThat(shop.rows("orders")).containsExactly("(1,7,secret)", "(2,7,other)");
  }

  @Test
  void butThoseOfAnEarlierRowThatWasDeletedWithHerKeyAre() throws Exception {
    attach(FAMILY);
    shop.as("bot", "delete from customers where id = 7");
    shop.as("clerk", "insert into customers values (7, 'secret again')");
    shop.revoke("bot");
    erase("7", "customers");
    assertThat(shop.rows("orders")).containsExactly("(2,8,other)");
  }

  private List<String> refusalsOf(String place, String... keys) throws SQLException {
    long id = shop.unpick.startErasing(List.of("shop." + place), keys).id();
    shop.settle();
    return shop.unpick.erasure(id).refused();
  }

  @Test
  void sheIsFollowedThroughAnUndoAndItsReinstatement() throws Exception {
    attach(ACCOUNTS);
    shop.as("bot", "update accounts set mail = mail || '2'");
    shop.revoke("bot");
    shop.order(new Control.Reinstate(shop.unpick.author(), "bot", true));
    erase("ann2", "accounts");
    undoTheBot();
    assertThat(shop.admin.texts("select mail from accounts order by 1"))
        .containsExactly("bob", "cy");
  }

  @Test
  void herEarlierRowGoesToo_thoughItsUndoneDeleteNeverBroughtItBack() throws Exception {
    attach(ACCOUNTS);
    shop.as("bot", "delete from accounts where mail = 'ann'");
    shop.as("clerk", "insert into accounts values ('ann', 'secret again')");
    shop.revoke("bot");
    erase("ann", "accounts");
    assertTheJournalIsEmpty();
  }

  @Test
  void soDoAllCopiesOfARowWithNoKey() throws Exception {
    attach("create table visits (who int, note text)");
    shop.as("clerk", "insert into visits values (7, 'secret'), (7, 'secret')");
    shop.as("bot", "insert into visits values (7, 'secret'), (7, 'secret too'), (7, 'secret too')");
    shop.revoke("bot");
    erase("7", "visits:who");
    assertTheJournalIsEmpty();
  }

  private void assertTheJournalIsEmpty() throws SQLException {
    var sql = shop.own();
    var left = new ArrayList<Edit>();
    new Journal(sql, new Layouts(sql)).scan(0, Long.MAX_VALUE, null, it -> left.addAll(it.edits()));
    assertThat(left).isEmpty();
  }
}
