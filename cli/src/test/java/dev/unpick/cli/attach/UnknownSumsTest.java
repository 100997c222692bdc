package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.view.Decision;
import dev.unpick.postgres.Sql;
import dev.unpick.testsupport.KnownBug;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sum that lacks a source has no result. It stands, and a person is asked if it may be wrong. */
final class UnknownSumsTest extends WithRules {
  private static final String SUM = "derive: {orders.total: sum(lines.qty * lines.pence)}";

  private static final String TOTAL =
      "update orders set total = (select sum(qty * pence) from lines where ord = id)";

  private static final String BAD_LINE = "update lines set pence = 300 where (ord, n) = ('o1', 1)";

  /** Each line is worth 100, and o1 comes last. */
  private static String orders(int orders, int lines) {
    return """
    insert into orders (id) select 'o' || n from generate_series(%d, 1, -1) n;
    insert into lines select id, n, 'tea', 1, 100 from orders, generate_series(1, %d) n;
    """
        .formatted(orders, lines);
  }

  private void openWithOld(int orders, int lines) throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE + orders(orders, lines), SUM);
  }

  private void assertAskedWithNoResult(String total) throws SQLException {
    assertThat(groups()).isEqualTo(Map.of("+unexplained:shop.orders.total", 1L));
    Decision asked = shop.asked("wrong-row").getFirst();
    assertThatThrownBy(() -> shop.decide("replace", asked, "{\"as\": \"rules\"}"))
        .hasMessageContaining("A rule has no result");
    keepAll();
    assertThat(total("o1")).isEqualTo(total);
  }

  /** The witnesses show too much, the transaction has several parts, or one sum is too long. */
  @ParameterizedTest
  @CsvSource({"300, 4, 600", "900, 2, 400", "1, 501, 50300"})
  void aSumOfOldRowsThatWereNotAllShown(int orders, int lines, String total) throws Exception {
    openWithOld(orders, lines);
    shop.as("bot", BAD_LINE);
    shop.as("clerk", TOTAL);
    shop.revoke("bot");
    assertAskedWithNoResult(total);
  }

  @Test
  void aSumForWhichItsActionHadNoRoom() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE, SUM);
    shop.as("clerk", orders(7, 480));
    shop.as("bot", BAD_LINE);
    shop.as("clerk", TOTAL);
    shop.revoke("bot");
    assertThat(shop.asked("wrong-row").getFirst().detail()).contains("orders.total of o1 stands");
    assertAskedWithNoResult("48200");
  }

  @Test
  void aLongSumThatTheAgentWroteToo() throws Exception {
    openWithOld(1, 501);
    shop.as("bot", "begin; %s; %s; commit".formatted(BAD_LINE, TOTAL));
    shop.as("clerk", TOTAL);
    shop.revoke("bot");
    assertAskedWithNoResult("50300");
  }

  @Test
  void aLongSumThatWasReadBeforeTheUndoAndWrittenAfterIt() throws Exception {
    openWithOld(1, 501);
    shop.as("bot", BAD_LINE);
    Sql clerk = shop.connect("clerk");
    clerk.script("begin; select sum(pence) from lines");
    shop.revoke("bot");
    clerk.script("update orders set total = 50300; commit");
    shop.settle();
    assertAskedWithNoResult("50300");
  }

  @Test
  void nobodyIsAskedAboutALongSumFromBeforeTheWrongRow_orAfterItsUndo() throws Exception {
    openWithOld(1, 501);
    shop.as("clerk", TOTAL);
    shop.as("bot", BAD_LINE);
    shop.revoke("bot");
    shop.as("clerk", TOTAL);
    shop.settle();
    assertThat(groups()).isEmpty();
  }

  @Test
  void aSumWhoseWitnessFailed() throws Exception {
    openWithOld(1, 2);
    shop.as("bot", BAD_LINE);
    Sql migration = shop.connect("test");
    migration.script("begin; lock table lines");
    shop.as("clerk", "set lock_timeout = '20s'", "update orders set total = 400");
    migration.script("rollback");
    shop.revoke("bot");
    assertAskedWithNoResult("400");
  }

  @Test
  void aSumOfARowThatWasDeletedBeforeItHadAColumn() throws Exception {
    openWithOld(1, 2);
    shop.as("bot", "delete from lines where n = 1");
    shop.admin.script("alter table lines add packs int not null default 1");
    install(SUM.replace("lines.qty", "lines.packs"));
    shop.as("clerk", TOTAL);
    shop.revoke("bot");
    assertAskedWithNoResult("100");
  }

  @Test
  void aFullListHidesNoRowFromAnotherSum() throws Exception {
    open(
        ShopSql.SCHEMA
            + CATALOGUE
            + orders(600, 1)
            + "alter table items add sold bigint; create index on lines (sku)",
        "derive: {orders.total: sum(lines.qty * lines.pence), items.sold: sum(lines.qty)}");
    shop.as("clerk", "update items set sold = 600 where sku = 'tea'");
    shop.as("bot", "insert into lines values ('o1', 2, 'jam', 1, 50)");
    shop.as("clerk", TOTAL + " where id = 'o1'");
    shop.settle();
    assertThat(groups()).isEmpty();

    shop.revoke("bot");
    assertThat(total("o1")).isEqualTo("100");
  }

  /** Its undo changes no row of that sum. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          update lines set pence = 300 where n = 1 | update lines set pence = 100 where n = 1 | 50300
          update lines set qty = qty + 1 where ord = 'o1' and n = 1 | update lines set qty = qty - 1 where ord = 'o1' and n = 1 | 50200
          insert into lines values ('o1', 0, 'tea', 1, 7) | delete from lines where n = 0 | 50107
          """)
  void aLongSumOfAWrongRowThatTheAgentHasPutRightItself(String wrong, String right, String total)
      throws Exception {
    openWithOld(1, 501);
    shop.as("bot", wrong);
    shop.as("clerk", TOTAL);
    shop.as("bot", right);
    shop.revoke("bot");
    assertAskedWithNoResult(total);
  }

  @Test
  void soIsOneAmongMoreOrdersThanAPartCanName() throws Exception {
    String many = "insert into orders (id) select 'a' || n from generate_series(1, 2500) n;";
    open(ShopSql.SCHEMA + CATALOGUE + orders(1, 501) + many, SUM);
    shop.as("bot", "insert into lines select id, 0, 'tea', 1, 7 from orders order by id");
    shop.as("clerk", TOTAL + " where id = 'o1'");
    shop.as("bot", "delete from lines where n = 0");
    shop.revoke("bot");
    assertAskedWithNoResult("50107");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "set session_replication_role = replica; %s",
        "begin; %s; set transaction read only; commit"
      })
  void aSumOfOldRowsThatWasWrittenWithNoWitness(String around) throws Exception {
    openWithOld(1, 2);
    shop.as("bot", BAD_LINE);
    shop.as("test", around.formatted(TOTAL));
    shop.revoke("bot");
    assertAskedWithNoResult("400");
  }

  @Test
  void aWitnessThatFindsNoRowsLeavesItsSumKnown() throws Exception {
    open(
        ShopSql.SCHEMA + CATALOGUE + orders(1, 2),
        "derive: {orders.total: 'coalesce(sum(lines.pence), 0) * 2'}");
    shop.as("bot", "delete from lines");
    shop.as("clerk", "update orders set total = 0");
    shop.revoke("bot");
    assertThat(total("o1")).isEqualTo("400");
  }

  @Test
  void aPlainSumCountsIfTheRowsThatUnpickHasGiveIt() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("a", "tea", "jam"));
    run("clerk", "set transaction isolation level serializable;" + ShopSql.oneMore("a"));
    shop.revoke("bot");
    assertThat(total("a")).isEqualTo("250");
  }

  /** Its witness reads nothing, since that could make a transaction fail. */
  @Test
  void aSerializableSumOfOldRowsIsRepaired() throws Exception {
    openWithOld(1, 2);
    shop.as("bot", BAD_LINE);
    shop.as("clerk", "begin isolation level serializable; %s; commit".formatted(TOTAL));
    shop.revoke("bot");
    assertThat(groups()).containsOnlyKeys("+unexplained:shop.orders.total");
    KnownBug.stillBreaks(() -> assertThat(total("o1")).isEqualTo("200"));
  }
}
