package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The runbook's last step after a start with the clocks ahead. */
final class ClocksSetBackTest {
  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final Table quote = Table.of("sales", "quote");
  private final Field<Long> total = quote.integer("total");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop").tables(product).build(),
          Service.named("sales").tables(quote).build());

  @Test
  void aRepairBringsAnIdlePartitionsReceiptsUpToDate() {
    unpick.as("ann").insert(product, "tea", Map.of("price", 400));
    Group idle = unpick.cluster().partitionOf("shop", "tea");
    idle.stop(0);
    for (Group group :
        List.of(unpick.cluster().coordinator(), unpick.cluster().partitionOf("sales", "q"))) {
      group.skew(Duration.ofDays(60));
      group.restart();
    }
    unpick.as("ann").insert(quote, "q", Map.of("total", 0));
    restart(Duration.ZERO);
    assertThatThrownBy(this::quoteThePrice).hasMessageContaining("A receipt lasts");

    unpick.revoke("nobody");

    quoteThePrice();
    assertThat(unpick.get(total, "q")).isEqualTo(400);
  }

  @Test
  void aServiceThatIsAddedAfterwardsKeepsItsHistory() {
    restart(Duration.ofDays(100));
    for (int day = 0; day < 35; day++) {
      unpick.as("ann").upsert(product, "tea", Map.of("price", day));
      unpick.as("ann").upsert(quote, "q", Map.of("total", day));
      unpick.advance(Duration.ofDays(1));
    }
    restart(Duration.ZERO);
    unpick.revoke("nobody");
    Table wallet = Table.of("bank", "wallet");
    wallet.integer("balance");
    unpick.deploy(
        Service.named("shop").tables(product).build(),
        Service.named("sales").tables(quote).build(),
        Service.named("bank").tables(wallet).build());

    unpick.as("bot").insert(wallet, "kim", Map.of("balance", 100));
    unpick.advance(Duration.ofDays(1));
    unpick.revoke("bot");

    assertThat(unpick.exists(wallet, "kim")).isFalse();
  }

  private void quoteThePrice() {
    Actor ann = unpick.as("ann");
    ann.set(total, "q", ann.read(price, "tea"));
  }

  private void restart(Duration ahead) {
    for (Group group : unpick.cluster().groups()) {
      group.skew(ahead);
      group.restart();
    }
    unpick.settle();
  }
}
