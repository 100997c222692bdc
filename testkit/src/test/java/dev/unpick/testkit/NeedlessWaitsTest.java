package dev.unpick.testkit;

import static dev.unpick.testkit.ShopAndBank.ACCOUNTS;
import static dev.unpick.testkit.ShopAndBank.CHECKOUT;
import static dev.unpick.testkit.ShopAndBank.LIMIT;
import static dev.unpick.testkit.ShopAndBank.LINES;
import static dev.unpick.testkit.ShopAndBank.ORDERS;
import static dev.unpick.testkit.ShopAndBank.PRICE;
import static dev.unpick.testkit.ShopAndBank.VISITS;
import static dev.unpick.testkit.ShopAndBank.bank;
import static dev.unpick.testkit.ShopAndBank.post;
import static dev.unpick.testkit.ShopAndBank.shop;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.testkit.ShopAndBank.In;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * What the bank cannot reach does not wait for it. The repair has no room in memory for its keys.
 */
final class NeedlessWaitsTest {
  private static final List<String> KEYS = List.of("b", "c", "d");

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(shop(), 1).add(bank().build(), 1).add(post(), 1),
          new Settings("test", Duration.ofDays(30), 1, 1, () -> {}));

  private void spoilVisits(String key) {
    for (long visits = 1; visits <= 10; visits++) {
      unpick.as("bot").set(VISITS, key, visits);
    }
  }

  @Test
  void eachKeyGetsItsTurnThoughTheFrontierHasStoppedHalfway() {
    Actor ann = unpick.as("ann");
    ann.insert(ACCOUNTS, "a", Map.of("limit", 50));
    ann.insert(ORDERS, "a", Map.of("held", 0));
    ann.insert(LINES, "a/1", Map.of("price", 10));
    KEYS.forEach(key -> ann.insert(ORDERS, key, Map.of("held", 0, "visits", 0)));
    KEYS.forEach(this::spoilVisits);
    unpick.as("bot").set(PRICE, "a/1", 20L);
    for (int time = 0; time < 2; time++) {
      ann.call(CHECKOUT, new In("a", 0));
      KEYS.forEach(this::spoilVisits);
    }
    Group shop = unpick.cluster().group(1);
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public int workers(int group) {
                return 1;
              }
            });
    shop.holdRepair(true);
    unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));

    unpick.cluster().group(2).stop(0);
    shop.holdRepair(false);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    assertThat(KEYS).map(key -> unpick.get(VISITS, key)).containsOnly(0L);
    long reads = shop.storeReads();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    assertThat(shop.storeReads() - reads).isLessThan(1000);
  }

  @Test
  void anInsertDoesNotWaitForOneUnderAnotherKey() {
    Actor ann = unpick.as("ann");
    ann.insert(ACCOUNTS, "a", Map.of("limit", 50));
    unpick.as("eve").set(LIMIT, "a", 500L);
    ann.cite(ann.readRow(ACCOUNTS, "a").receipt()).insert(LINES, "a/1", Map.of("price", 1));
    unpick.revoke("eve");
    unpick.as("bot").insert(LINES, "b/1", Map.of("price", 99));
    unpick.cluster().group(2).stop(0);

    RepairView repair = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(3));

    assertThat(unpick.get(PRICE, "b/1")).isNull();
    unpick.cluster().group(2).start();
    unpick.finish(repair);
    assertThat(unpick.get(PRICE, "b/1")).isNull();
  }
}
