package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy that is saved unchanged may have been worked out again, or only repeated. */
class UnchangedSavesTest extends WithRules {
  private static final String REPRICE =
      "update lines set pence = (select pence from items where sku = lines.sku);";

  @BeforeEach
  void openShop() throws Exception {
    open();
  }

  private String pence() throws SQLException {
    return shop.admin.texts("select pence from lines").getFirst();
  }

  @Test
  void itIsPutRightIfBothReadingsAgree() throws Exception {
    shop.as("bot", ShopSql.triplePrice("tea"));
    run("web", order("a", "tea"));
    run("job", REPRICE + ShopSql.total("a"));
    run("biller", ShopSql.bill("a"));
    shop.revoke("bot");
    assertThat(groups()).containsOnlyKeys("+explained");
    keepAll();
    assertThat(pence()).isEqualTo("100");
    assertThat(paid()).isEqualTo(Map.of("a", 100L));
  }

  @ParameterizedTest
  @CsvSource({"rules, 120", "changes, 100"})
  void otherwiseItStands_andAPersonSaysWhichItWas(String as, String right) throws Exception {
    run("web", order("a", "tea"));
    run("buyer", ShopSql.setPrice("tea", 120));
    shop.as("bot", ShopSql.setPrice("tea", 100));
    run("job", REPRICE);
    shop.revoke("bot");
    assertThat(pence()).isEqualTo("100");
    assertThat(groups()).containsOnlyKeys("+unexplained:shop.lines.pence");

    shop.decide("replace", shop.asked("wrong-row").getFirst(), "{\"as\": \"%s\"}".formatted(as));
    assertThat(pence()).isEqualTo(right);
    assertThat(groups()).isEmpty();
  }

  @Test
  void oneThatItsRuleDoesNotGiveIsNotUnexplained_butCanBeGivenTheRulesResult() throws Exception {
    shop.as("bot", ShopSql.triplePrice("tea"));
    run("web", order("a", "tea"));
    run("buyer", ShopSql.setPrice("tea", 120));
    run("clerk", "update lines set pence = 300, note = 'Fragile'");
    shop.revoke("bot");
    assertThat(listed("items")).noneMatch(it -> it.contains("No rule explains"));
    assertThat(groups()).containsKey("shop.lines.pence");

    var save = shop.asked("wrong-row").stream().filter(it -> it.group().endsWith("lines.pence"));
    shop.decide("replace", save.findFirst().orElseThrow(), "{\"as\": \"rules\"}");
    assertThat(pence()).isEqualTo("120");
  }

  /** The clerk enters the quantity that the agent had entered, so her gross changes nothing. */
  @Test
  void oneThatIsWorkedOutFromARepeatedQuantityIsAskedAbout() throws Exception {
    shop.admin.script("alter table lines add gross int");
    install("derive: {lines.gross: qty * items.pence}");
    String entry =
        "update lines set qty = 6, gross = 6 * (select pence from items where sku = 'tea')";
    run("web", order("a", "tea") + "; update lines set gross = 100");
    shop.as("bot", "begin; %s; %s; commit".formatted(BAD_TEA, entry));
    shop.as("clerk", entry);
    shop.revoke("bot");
    assertThat(groups()).containsKey("+unexplained:shop.lines.gross");
    assertThat(shop.admin.texts("select gross from lines")).containsExactly("1800");

    var save = shop.asked("wrong-row").stream().filter(it -> it.group().endsWith("lines.gross"));
    shop.decide("replace", save.findFirst().orElseThrow(), "{\"as\": \"rules\"}");
    assertThat(shop.admin.texts("select gross from lines")).containsExactly("600");
  }
}
