package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.setup.Installation;
import dev.unpick.lab.attach.Billing;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.postgres.Sql;
import dev.unpick.testsupport.KnownBug;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is sent is a whole transaction's net inserts, and each is a call, a decision or listed. */
class SendsTest extends WithRules {
  private static final String ONLY_SENDS = ShopSql.RULES.substring(ShopSql.RULES.indexOf("send:"));
  private static final String ORDER = "insert into orders values ('o', 'o', null, 100);";

  /** More cells than one part of a transaction takes. */
  private static final String PADDING =
      "insert into items select 'pad' || n, 1, 1 from generate_series(1, 1100) n;";

  private Map<String, Long> billed() throws SQLException {
    var sums = new TreeMap<String, Long>();
    shop.admin.forEach(
        "select customer, sum(pence) from bills group by 1",
        row -> sums.put(row.getString(1), row.getLong(2)));
    return sums;
  }

  private static String bill(String id, int pence) {
    return "insert into bills values ('%s', '%1$s', 'o', %d);".formatted(id, pence);
  }

  @Test
  void aLargeTransactionsBillsAreSentAsTheyWereCommitted() throws Exception {
    open(ShopSql.SCHEMA + ORDER, ONLY_SENDS);
    run(
        "biller",
        """
        insert into bills select n, 'c' || n, 'o', 1000 from generate_series(1, 900) n;
        update bills set pence = pence - 100; delete from bills where customer like '%0'
        """);
    shop.settle();
    assertThat(paid()).hasSize(810).isEqualTo(billed());
    assertThat(groups()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update bills set id = 'INV-' || id",
        "do $$ begin update bills set id = 'INV-' || id; end $$",
        "update bills set id = 'x' || id;" + PADDING + "update bills set id = 'y' || id, pence = 7",
        "savepoint s; delete from bills; rollback to s; update bills set id = 'x' || id",
        "do $$ begin insert into bills values ('n', 'n', 'o', 5); update bills set id = 'x' || id;"
            + " end $$"
      })
  void aNewBillIsSentOnceWhateverKeysItGets_andAnOldOneIsNotSentAgain(String renumbering)
      throws Exception {
    open(ShopSql.SCHEMA + ORDER + bill("old", 7), ONLY_SENDS);
    run("biller", bill("new", 200) + renumbering);
    shop.settle();
    Map<String, Long> due = billed();
    due.remove("old");
    assertThat(paid()).containsKey("new").isEqualTo(due);
    assertThat(groups()).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void soIsOneThatATriggerNumbers() throws Exception {
    open(
        ShopSql.SCHEMA
            + ORDER
            + """
            create function number() returns trigger language plpgsql as
              $$ begin update bills set id = 'INV-' || id, pence = pence + 1 where id like 'b%'; return null; end $$;
            create trigger number after insert on bills for each row execute function number();
            """,
        ONLY_SENDS);
    run("biller", "insert into bills values ('b1', 'ann', 'o', 100), ('b2', 'bob', 'o', 200)");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 101L, "bob", 201L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRepairAmendsABillWhicheverPartWorkedItOut(boolean atItsInsert) throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("o", "tea"));
    run(
        "biller",
        bill("b", atItsInsert ? 300 : 0)
            + PADDING
            + (atItsInsert ? "update bills set customer = 'b'" : "update bills set pence = 300"));
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("b", 300L));
    shop.revoke("bot");
    keepAll();
    assertThat(paid()).isEqualTo(Map.of("b", 100L)).isEqualTo(billed());
  }

  @Test
  void aLongValueIsSentThoughItsRowWasUpdated() throws Exception {
    open(
        ShopSql.SCHEMA + ORDER + "alter table bills add memo text, add status text",
        "send:\n"
            + "  bills: {to: billing.bill, input: {customer: customer, order: memo, pence:"
            + " pence}}");
    var inputs = new ArrayList<Map<String, String>>();
    shop.requests =
        sync -> {
          sync.entries().stream()
              .filter(it -> it.ruled() != null)
              .forEach(it -> inputs.add(it.ruled().sends().getFirst().rows().getFirst().values()));
          return sync;
        };
    run(
        "biller",
        """
        insert into bills select 'b', 'ann', 'o', 1, string_agg(md5(n::text), '') from generate_series(1, 200) n;
        update bills set status = 'ready'
        """);
    shop.settle();
    assertThat(inputs.getFirst())
        .containsEntry("memo", shop.admin.texts("select memo from bills").getFirst());
  }

  @Test
  void aBillThatCannotBeReadIsAskedAbout() throws Exception {
    shop =
        new Shop(
            server.newDatabase("encoding 'WIN1252' template template0"),
            ShopSql.SCHEMA + ORDER + "alter table bills add note text",
            "test",
            catalog());
    install(ONLY_SENDS);
    run("biller", "insert into bills values ('b', 'ann', 'o', 200, chr(157));" + bill("bob", 50));
    run("clerk", "update bills set pence = 1");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("bob", 50L));
    assertThat(groups()).isEqualTo(Map.of("+unsent:shop.bills", 1L));
    assertThat(shop.asked("wrong-row").getFirst().detail()).contains("unpick.unread");
  }

  @Test
  void soIsOneThatMayOnlyHaveMovedFromAnotherPartition() throws Exception {
    String send = ": {to: billing.bill, input: {customer: id, order: id, pence: pence}}\n";
    open(
        """
        create table bills (id text, year int, pence int, primary key (id, year)) partition by list (year);
        create table old partition of bills for values in (1); create table new partition of bills default;
        create table audit (said text);
        create function audit() returns trigger language plpgsql as $$ begin insert into audit values (tg_op); return null; end $$;
        create trigger audit after insert or delete on bills for each row execute function audit();
        """,
        "send:\n  old" + send + "  new" + send);
    run("biller", "insert into bills values ('ann', 1, 100), ('bob', 2, 50)");
    run("clerk", "update bills set year = 2");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L, "bob", 50L));
    assertThat(groups()).isEqualTo(Map.of("+unsent:shop.new", 1L));
  }

  private void openRegions(String more) throws Exception {
    String send = ": {to: billing.bill, input: {customer: id, order: id, pence: pence}}\n";
    open(
        """
        create table bills (id text, region text, pence int, primary key (id, region)) partition by list (region);
        create table north partition of bills for values in ('n'); create table south partition of bills for values in ('s');
        create table history partition of bills default;
        create table customers (id text primary key, region text);
        """
            + more,
        "send:\n  north" + send + "  south" + send);
    run("biller", "insert into bills values ('ann', 'n', 100)");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "do $$ begin %s; end $$", "savepoint s; %s"})
  void aNewBillIsSentThoughAnotherWasDeletedInAnotherPartition(String around) throws Exception {
    openRegions("");
    run("biller", around.formatted("delete from bills; insert into bills values ('bob', 's', 50)"));
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L, "bob", 50L));
    assertThat(groups()).isEmpty();
  }

  @Test
  void alsoIfAYoungerTransactionHadLastWrittenThat() throws Exception {
    openRegions("");
    shop.as("clerk", "begin", "insert into customers values ('bob')");
    run("biller", "update bills set pence = 7");
    shop.as("clerk", "delete from bills", "insert into bills values ('bob', 's', 50)", "commit");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L, "bob", 50L));
    assertThat(groups()).isEmpty();
  }

  /** The deleted tuple has one number for both of those commands. */
  @Test
  void alsoIfItsOwnTransactionHad() throws Exception {
    openRegions("");
    run(
        "biller",
        "update bills set pence = 7; delete from bills; insert into bills values ('bob', 's', 50)");
    shop.settle();
    assertThat(paid().containsKey("bob") || groups().containsKey("+unsent:shop.south")).isTrue();
    KnownBug.stillBreaks(() -> assertThat(groups()).isEmpty());
  }

  /** Most of these write one of the move's tuples twice, which hides its command's number. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "update bills set pence = 7; update bills set pence = 8; MOVE",
        "savepoint s; update bills set pence = 7; release s; insert into customers values (1);"
            + " MOVE",
        "select from bills for update; MOVE; update bills set pence = 7",
        "set local my.touch = on; insert into customers values (1); MOVE",
        "merge into bills using (values (1)) one on true when matched then update set region = 's'",
        "with gone as (delete from bills returning *) insert into bills select id, 's', pence from"
            + " gone"
      })
  void aBillThatMovesIsNotSentAgain_whateverElseIsDoneToIt(String work) throws Exception {
    openRegions(
        """
        create function touch() returns trigger language plpgsql as
          $$ begin update bills set pence = 7 where current_setting('my.touch', true) = 'on'; return null; end $$;
        create trigger touch after delete on north for each row execute function touch();
        """);
    run("clerk", work.replace("MOVE", "update bills set region = 's'"));
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L));
    assertThat(groups()).containsKey("+unsent:shop.south");
  }

  @Test
  void aNewBillIsSentBesideOneThatMoves() throws Exception {
    openRegions("");
    run(
        "biller",
        "update bills set region = 's'; insert into bills values ('bob', 's', 50); update bills set"
            + " pence = 7");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L, "bob", 7L));
    assertThat(groups()).isEqualTo(Map.of("+unsent:shop.south", 1L));
  }

  @Test
  void aBillThatOneTriggerMovesAndAnotherArchivesIsNotSentAgain() throws Exception {
    openRegions(
        """
        insert into customers values ('ann', 'n');
        create function follow() returns trigger language plpgsql as
          $$ begin update bills set region = new.region where id = new.id and region <> 'h'; return null; end $$;
        create trigger follow after update on customers for each row execute function follow();
        create function keep() returns trigger language plpgsql as
          $$ begin insert into bills values (old.id, 'h', old.pence); return null; end $$;
        create trigger keep after delete on north for each row execute function keep();
        """);
    run("clerk", "update customers set region = 's'");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L));
    assertThat(groups()).isEqualTo(Map.of("+unsent:shop.south", 1L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "NEW; alter table bills add noise float default random(); update bills set ord = ord |"
            + " false",
        "NEW; cluster bills using bills_pkey; update bills set id = concat('x', id) | false",
        "NEW; cluster bills using bills_pkey | true",
        "update bills set ord = ord; alter table bills alter ord type varchar(9); NEW | true",
        "delete from bills; cluster bills using bills_pkey; NEW; update bills set id = 'x' | true"
      })
  void aRewriteSendsNoOldBill_andANewOneIsSentOrAskedAbout(String migration, boolean isSent)
      throws Exception {
    open(ShopSql.SCHEMA + ORDER + bill("zed", 1) + bill("old", 7), ONLY_SENDS);
    shop.admin.script("begin;" + migration.replace("NEW", bill("new", 200)) + "; commit");
    shop.settle();
    assertThat(paid()).isEqualTo(isSent ? Map.of("new", 200L) : Map.of());
    assertThat(groups()).isEqualTo(isSent ? Map.of() : Map.of("+unsent:shop.bills", 1L));
  }

  @Test
  void aRemovalAfterTheDatabasesRestoreDoesNotCallAChargedBillUnsent() throws Exception {
    open(ShopSql.SCHEMA + ORDER, ONLY_SENDS);
    shop.settle();
    run("biller", bill("ann", 1));
    shop.admin.script("create temp table backup as table unpick.small_entries");
    shop.settle();
    shop.admin.script("delete from unpick.journal; insert into unpick.small_entries table backup");
    var said = new ArrayList<String>();
    new Removal(shop::sync, said::add).run(shop.own(), Installation.require(shop.admin, "shop"));
    assertThat(said).singleElement().asString().contains("may have been sent", "bills ann");
  }

  @Test
  void aRemovalListsABillThatCommitsWhileItWaits() throws Exception {
    open(ShopSql.SCHEMA + ORDER, ONLY_SENDS);
    run("biller", bill("sent", 1));
    shop.settle();
    run("biller", bill("early", 1));
    shop.as("clerk", "begin", bill("late", 1));
    var said = new ArrayList<String>();
    Sql watcher = shop.connect("test");
    try (var thread = Executors.newSingleThreadExecutor()) {
      var committed =
          thread.submit(
              () -> {
                while (watcher.number("select count(*) from pg_locks where not granted") == 0) {
                  Thread.sleep(5);
                }
                shop.as("clerk", "commit");
                return true;
              });
      try {
        new Removal(shop::sync, said::add)
            .run(shop.own(), Installation.require(shop.admin, "shop"));
        assertThat(committed.get()).isTrue();
      } finally {
        thread.shutdownNow();
      }
    }
    assertThat(said).singleElement().asString().contains("bills early", "bills late");
    assertThat(said.getFirst()).doesNotContain("bills sent");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void billsThatWaitInTheDatabaseAreNotChargedBeforeAPlanThatChangesThem(boolean applied)
      throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE + ORDER, ShopSql.RULES);
    shop.settle();
    shop.as("bot", bill("bot", 100), BAD_TEA);
    orderAndBill("ann", "tea");
    orderAndBill("bob", "jam");

    RepairView plan =
        shop.order(
            new Control.Revoke(
                shop.unpick.author(), List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE)), false));
    shop.unpick.settle();
    assertThat(paid()).isEqualTo(Map.of("bob", 50L));

    if (applied) {
      shop.order(new Control.Apply(shop.unpick.author(), plan.id(), null));
      keepAll();
      assertThat(shop.unpick.receivers().sent(Billing.CHARGE))
          .isEqualTo(List.of(new Billing.Charge("bob", 50), new Billing.Charge("ann", 100)));
    } else {
      shop.order(new Control.Discard(shop.unpick.author(), plan.id()));
      shop.unpick.settle();
      assertThat(paid()).isEqualTo(billed());
    }
  }
}
