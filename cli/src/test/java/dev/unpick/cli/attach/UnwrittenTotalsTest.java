package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.view.Decision;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule changes only cells that were written, so work that left one out is not explained. */
class UnwrittenTotalsTest extends WithRules {
  private static final String UNWRITTEN = "+unwritten:shop.orders.total";

  /** Its lines have ids of their own, so they can move between orders. */
  private void openAndMoveALineToB() throws Exception {
    open(
        ShopSql.SCHEMA.replace(
                "primary key (ord, n)", "id int generated always as identity primary key")
            + "create index on lines (ord);"
            + CATALOGUE,
        ShopSql.RULES);
    run("web", order("a", "tea", "jam") + order("b", "tea"));
    run(
        "bot",
        "update lines set ord = 'b' where id = 2;" + ShopSql.total("a") + ShopSql.total("b"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update lines set qty = 3 where id = 2;",
        "update lines set qty = qty + 2 where id = 2;",
        "delete from lines where id = 2;"
      })
  void aLineWasChangedUnderTheWrongOrder(String change) throws Exception {
    openAndMoveALineToB();
    run("clerk", change + ShopSql.total("b"));
    shop.revoke("bot");

    assertThat(groups()).isEqualTo(Map.of(UNWRITTEN, 1L));
    assertThat(shop.asked("wrong-row").getFirst().detail()).contains("lines 2", "orders.total");
  }

  @Test
  void butNotIfItsRightOrderWasTotalledToo_orOnlyAnotherLineChanged() throws Exception {
    openAndMoveALineToB();
    run(
        "clerk",
        "update lines set qty = 3 where id = 2;" + ShopSql.total("a") + ShopSql.total("b"));
    run("clerk", "update lines set qty = 2 where id = 3;" + ShopSql.total("b"));
    shop.revoke("bot");

    assertThat(groups()).isEqualTo(Map.of("+explained", 2L));
    assertThat(total("a") + " " + total("b")).isEqualTo("250 200");
  }

  /** An ORM writes only the columns that have changed. */
  @Test
  void aWrongPriceOfNothingLeftTheTotalAsItWas() throws Exception {
    open();
    run("web", order("a", "jam"));
    shop.as("bot", ShopSql.setPrice("tea", 0));
    run("web", "insert into lines values ('a', 1, 'tea', 1, 0)");
    run("web", "update lines set qty = 2 where n = 1");
    run("clerk", "update lines set note = 'Fragile' where n = 1");
    shop.revoke("bot");

    assertThat(groups()).isEqualTo(Map.of(UNWRITTEN, 2L, "+beside:shop.lines.note", 1L));
    assertThat(shop.asked("wrong-row").subList(0, 2))
        .extracting(Decision::detail)
        .allMatch(it -> it.contains("lines a,1"));
  }

  @Test
  void orItLeftAProductInTheSameRowAsItWas() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE, "derive: {lines.pence: qty * items.pence}");
    shop.as("bot", ShopSql.setPrice("tea", 0));
    run("web", "insert into orders values ('a'); insert into lines values ('a', 0, 'tea', 1, 0)");
    run("web", "update lines set qty = 2");
    shop.revoke("bot");

    assertThat(groups()).isEqualTo(Map.of("+explained", 1L, "+unwritten:shop.lines.pence", 1L));
  }
}
