package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.postgres.Sql;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The journal has each row's changes in the order in which they were made. */
class OrderOfChangesTest extends OnPostgres {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          primary key | after insert  | update t set n = n + 1 where id = 9100                 | insert into t select generate_series(9000, 9100)
          primary key | after insert  | delete from t where id between 9000 and 9002           | insert into t select generate_series(9000, 9004)
          primary key | before insert | update t set n = 1 where id = new.id - 1               | insert into t select generate_series(9000, 10500)
          primary key | after update  | update t set n = n + 1 where id = 100                  | update t set n = 7 where id <= 100
          primary key | after delete  | insert into t select generate_series(1, 1500) where old.id = 1 | delete from t
          """)
  void thoughATriggerChangesOtherRowsOfItsStatement(
      String key, String fires, String reaction, String statement) throws Exception {
    attach(
        """
        create table t (id int %s, n int default 0);
        insert into t select generate_series(1, 1500);
        create function react() returns trigger language plpgsql as $$ begin %s; return new; end $$;
        create trigger react %s on t for each row when (pg_trigger_depth() = 0) execute function react()
        """
            .formatted(key, reaction, fires));
    isUndoneAlone(statement);
  }

  @Test
  void alsoInATableWithNoKey() throws Exception {
    attach(
        """
        create table t (id int);
        create function react() returns trigger language plpgsql as $$ begin delete from t where id < 3; return new; end $$;
        create trigger react after insert on t for each row execute function react()
        """);

    shop.as("bot", "insert into t select generate_series(0, 4)");
    shop.settle();

    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void thoughATriggerFollowsTwoCascades() throws Exception {
    attach(
        """
        create table people (id int primary key);
        create table t (id int primary key, n int,
          a int references people on delete set null, b int references people on delete set null);
        insert into people values (1);
        insert into t select generate_series(1, 700), 0, 1, 1;
        create function react() returns trigger language plpgsql as $$ begin update t set n = 1; return null; end $$;
        create trigger react after delete on people for each row execute function react()
        """);

    isUndoneAlone("delete from people");
  }

  @Test
  void thoughAFunctionPutsADeletedRowBack() throws Exception {
    attach(
        """
        create table t (id int primary key, n int);
        insert into t select generate_series(1, 1500), 0;
        create function renew(int) returns void language sql as 'insert into t values ($1, 1)'
        """);

    isUndoneAlone("delete from t returning renew(id)");
  }

  private void isUndoneAlone(String statement) throws Exception {
    List<String> before = shop.rows("t");

    shop.as("bot", statement);
    shop.settle();

    assertThat(shop.faults()).isEmpty();
    assertThat(shop.asked("wrong-row")).isEmpty();
    shop.revoke("bot");
    assertThat(shop.refusals()).isEmpty();
    assertThat(shop.rows("t")).isEqualTo(before);
  }

  @Test
  void thoughAnInsertWaitsForItsDeferrableKey() throws Exception {
    assertThat(rowsAfterAnInsertThatWaited("deferrable")).containsExactly("(2,y)");
  }

  @Test
  void orWaitsAtItsCommit() throws Exception {
    assertThat(rowsAfterAnInsertThatWaited("initially deferred")).containsExactly("(2,y)");
  }

  @Test
  void aMigrationCanStillWriteUnderSuchAKeyAndThenAlterTheTable() throws Exception {
    attach("create table t (id int primary key initially deferred)");
    shop.admin.script("begin; insert into t values (1); alter table t add note text; commit");
    assertThat(shop.faults()).isEmpty();
    assertThat(shop.rows("unpick.due_turns")).isEmpty();
  }

  private List<String> rowsAfterAnInsertThatWaited(String key) throws Exception {
    attach(
        "create table t (id int primary key %s, note text); insert into t values (1, 'old'), (2, 'x')"
            .formatted(key));
    Sql clerk = shop.connect("clerk");
    Sql bot = shop.connect("bot");
    clerk.script("begin; delete from t where id = 1");
    var insert = new FutureTask<>(() -> bot.run("insert into t values (1, 'wrong')"));
    Thread.startVirtualThread(insert);
    while (shop.admin.number("select count(*) from pg_locks where not granted") == 0) {
      Thread.sleep(10);
    }
    clerk.script("update t set note = 'y' where id = 2; commit");
    insert.get();
    shop.revoke("bot");
    return shop.rows("t");
  }
}
