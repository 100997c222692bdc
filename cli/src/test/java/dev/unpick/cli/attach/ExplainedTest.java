package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work is in the group that is usually kept only if rules explain all that it derived. */
class ExplainedTest extends WithRules {
  private static final String CHECKOUT = ShopSql.total("a") + ShopSql.bill("a");
  private static final String COPY =
      "update lines set pence = items.pence from items where items.sku = lines.sku;";

  /** Nobody writes ham's row while it is attached. */
  @BeforeEach
  void openShop() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE + "insert into items values ('ham', 700, 9)", ShopSql.RULES);
  }

  @Test
  void aCopyFromAWrongParentThatHasNeverChangedIsUnexplained() throws Exception {
    run("web", order("a", "tea"));
    shop.as("bot", "update lines set sku = 'ham', qty = 3");
    run("clerk", COPY + CHECKOUT);
    shop.revoke("bot");
    assertThat(groups()).isEqualTo(Map.of("+unexplained:shop.lines.pence", 1L));
  }

  @Test
  void aCopyFromTheRightOneIsNoObstacle() throws Exception {
    run("web", order("a", "tea"));
    run("web", "insert into lines values ('a', 1, 'ham', 1, null);" + ShopSql.total("a"));
    shop.as("bot", BAD_TEA);
    run("clerk", COPY + CHECKOUT);
    shop.revoke("bot");
    assertThat(groups()).isEqualTo(Map.of("+explained", 1L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "pence = 300 | 0, sku, 2, 300 | shop.lines.pence",
        "pence = 300 | 7, sku, 2, 300 | shop.lines.pence",
        "qty = 5     | 7, sku, 6, 100 | shop.lines.qty"
      })
  void aWrongValueThatIsDeletedAndInsertedAgainIsLookedAt(String harm, String saved, String group)
      throws Exception {
    run("web", order("a", "tea"));
    shop.as("bot", "update lines set " + harm + ";" + ShopSql.total("a"));
    run(
        "clerk",
        "delete from lines; insert into lines select 'a', %s from items where sku = 'tea'; %s"
            .formatted(saved, CHECKOUT));
    shop.revoke("bot");
    assertThat(groups()).isEqualTo(Map.of(group, 1L));
  }

  @Test
  void oneValueThatItsRuleDoesNotGiveKeepsATransactionOutOfTheExplained() throws Exception {
    run("web", order("earlier", "jam"));
    shop.as("bot", BAD_TEA);
    run("web", order("a", "tea") + "insert into lines values ('a', 1, 'jam', 1, 5);" + CHECKOUT);
    shop.revoke("bot");
    assertThat(groups()).isEqualTo(Map.of("+unexplained:shop.lines.pence", 1L));
    keepAll();
    assertThat(paid()).isEqualTo(Map.of("a", 105L));
  }
}
