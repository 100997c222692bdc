package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.Billing;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that takes over, and gets the same revocations, comes to the same rows. */
class LostUndosTest extends WithRules {
  private List<String> repairTwoIncidents(String first) throws Exception {
    open();
    shop.as("bot", first);
    shop.revoke("bot");
    shop.as("clerk", "update items set pence = pence + 200");
    orderAndBill("bob", "tea", "jam");
    shop.revoke("clerk");
    keepAll();
    assertThat(total("bob")).isEqualTo("150");
    List<String> right = rows();
    shop.close();
    shop = new Shop(shop, catalog());
    return right;
  }

  private List<String> rows() throws SQLException {
    return shop.rows("(select * from lines join orders on id = ord join bills using (id))");
  }

  @ParameterizedTest
  @CsvSource({
    "update items set stock = 5 where sku = 'tea', bot, clerk",
    "update items set pence = pence + 7 where sku = 'tea', bot, clerk",
    "update items set pence = pence + 7 where sku = 'tea', clerk, bot",
    "update items set pence = 7 where sku = 'tea', bot, clerk",
    "update items set pence = 7 where sku = 'tea', clerk, bot"
  })
  void workAfterALostUndoIsRepairedAgain(String first, String one, String other) throws Exception {
    List<String> right = repairTwoIncidents(first);
    shop.revoke(one);
    shop.revoke(other);
    shop.unpick.settle();
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.unpick.get(Billing.TOTAL, "bob/bob")).isEqualTo(150);
    assertThat(shop.faults()).isEmpty();
  }

  @Test
  void whileOneRevocationIsMissingItsPriceDoesNotComeBackUnasked() throws Exception {
    List<String> right = repairTwoIncidents("update items set pence = 7 where sku = 'tea'");
    shop.revoke("clerk");
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.refusals()).isNotEmpty().allMatch(it -> it.contains("given again"));
    shop.revoke("bot");
    assertThat(rows()).isEqualTo(right);
    assertThat(shop.refusals()).isEmpty();
  }
}
