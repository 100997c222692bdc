package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.testkit.Purchases.Payment;
import org.junit.jupiter.api.Test;

/** The steps from what a receiver holds to what is right, with several payees and currencies. */
final class PayeesTest {
  private final Purchases shop = new Purchases();
  private final TestCluster unpick = shop.unpick;

  @Test
  void oneOrdersChargeIsNeverAdjustedIntoAnothers() {
    shop.item("tea", "EUR", 0);
    shop.item("rice", "JPY", 500);
    unpick.as("bot").set(shop.price, "tea", 90_000L);
    unpick.as("bot").set(shop.price, "rice", 0L);
    shop.buy("ann", "tea", "charge");
    shop.buy("ann", "rice", "charge");

    unpick.revoke("bot");

    assertThat(unpick.receivers().sent(shop.charge))
        .containsExactly(
            new Payment("EUR", 90_000), new Payment("EUR", -90_000), new Payment("JPY", 500));
  }
}
