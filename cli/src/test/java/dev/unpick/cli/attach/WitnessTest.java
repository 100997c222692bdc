package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trigger that shows a sum's rows, and what happens when it cannot. */
final class WitnessTest extends WithRules {
  private static final String SUM = "derive: {orders.total: sum(lines.pence)}";

  /** The order is older than the installation. The arguments are the types of its key. */
  private void openWithKeys(String parent, String child) throws Exception {
    open(
        """
        create table orders (id %s primary key, total bigint, note text);
        create table lines (id int primary key, ord %s references orders, pence int);
        create index on lines (ord);
        insert into orders values ('1', 0); insert into lines values (1, '1', 100), (2, '1', 100);
        """
            .formatted(parent, child),
        SUM);
  }

  private void assertAWrongSumIsPutRight() throws SQLException {
    shop.as("bot", "update lines set pence = 900 where id = 1");
    shop.as("clerk", "update orders set total = (select sum(pence) from lines)");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select total from orders")).containsExactly("200");
  }

  @Test
  void theTwoSidesOfAForeignKeyMayHaveOtherCollations() throws Exception {
    openWithKeys("text collate \"C\"", "text collate \"POSIX\"");
    assertAWrongSumIsPutRight();
  }

  @Test
  void aKeyMayBeWidenedUnderASessionThatHasWritten() throws Exception {
    openWithKeys("int", "int");
    shop.admin.script("alter table lines drop constraint lines_ord_fkey");
    shop.as("clerk", "update orders set note = 'seen'");
    shop.admin.script("alter table orders alter id type bigint; update lines set pence = pence");
    assertAWrongSumIsPutRight();
  }

  @Test
  void aWriteDoesNotWaitForALockOnTheSummedTable() throws Exception {
    openWithKeys("int", "int");
    Sql migration = shop.connect("test");
    migration.script("begin; lock table lines");
    shop.as("clerk", "set lock_timeout = '20s'", "update orders set note = 'seen'");
    migration.script("rollback");
    shop.settle();
    assertThat(shop.rows("orders")).containsExactly("(1,0,seen)");
    assertThat(shop.faults()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alter table orders disable trigger user",
        "drop trigger \"~unpick witness\" on orders"
      })
  void aWitnessIsPutBackAtOnce(String migration) throws Exception {
    openWithKeys("int", "int");
    shop.admin.script(migration);
    assertAWrongSumIsPutRight();
  }

  @Test
  void aSummedRowHasOneKeyInEveryTimeZone() throws Exception {
    open(
        """
        create table orders (id int primary key, total bigint);
        create table lines (ord int references orders, at timestamptz, id int, pence int, primary key (ord, at));
        insert into orders values (1, 0);
        insert into lines values (1, '2020-01-01 10:00Z', 1, 100), (1, '2020-01-01 11:00Z', 2, 100);
        """,
        SUM);
    shop.as("clerk", "set timezone = 'Europe/Paris'");
    assertAWrongSumIsPutRight();
  }

  @Test
  void aColumnThatIsSentAsAWholeNumberCannotGetDecimalPlaces() throws Exception {
    open();
    assertThatThrownBy(() -> shop.admin.script("alter table bills alter pence type numeric(12, 2)"))
        .hasMessageContaining("bills.pence, of the type whole number");
    shop.admin.script("alter table bills alter pence type numeric(22)");
    run("web", order("ann", "tea"));
    run("biller", ShopSql.bill("ann"));
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 100L));
  }

  @Test
  void aWitnessMakesNoSerializableTransactionFail() throws Exception {
    openWithKeys("int", "int");
    Sql other = shop.connect("clerk");
    other.script(
        "begin isolation level serializable; select note from orders; update lines set pence = 1");
    shop.as("clerk", "begin isolation level serializable; update orders set note = 'seen'; commit");
    other.script("commit");
    assertThat(shop.rows("lines")).containsExactly("(1,1,1)", "(2,1,1)");
  }

  @Test
  void aSerializableTransactionsNewOrderNeedsNoWitness() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE, ShopSql.RULES.replace("lines.pence)", "lines.pence) * 2"));
    shop.as("bot", BAD_TEA);
    shop.as(
        "clerk",
        "begin isolation level serializable; %s; update orders set total = 600; commit"
            .formatted(order("ann", "tea")));
    shop.revoke("bot");
    assertThat(total("ann")).isEqualTo("200");
  }

  /** The trigger stands in for a lock that upkeep holds on the inbox. */
  @Test
  void aWitnessWaitsForTheInboxAsLongAsItsWriterWould() throws Exception {
    openWithKeys("int", "int");
    shop.admin.script(
        """
        create function patience() returns trigger language plpgsql as $$ begin
          new.label := current_setting('lock_timeout'); return new; end $$;
        create trigger patience before insert on unpick.inbox for each row execute function patience()
        """);
    shop.as("clerk", "set lock_timeout = '20s'", "update orders set note = 'seen'");
    assertThat(shop.admin.texts("select label from unpick.inbox where statement = 'saw'"))
        .containsExactly("20s");
  }

  @Test
  void aTransactionMayBecomeReadOnlyBeforeItsCommit() throws Exception {
    openWithKeys("int", "int");
    shop.as("clerk", "begin; update orders set note = 'seen'; set transaction read only; commit");
    assertThat(shop.rows("orders")).containsExactly("(1,0,seen)");
  }
}
