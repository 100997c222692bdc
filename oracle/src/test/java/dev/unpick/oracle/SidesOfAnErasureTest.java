package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The oracle works out on which side of an erasure a call belongs. These tests ask only the oracle,
 * so that the planted faults which name them show what it sees by itself.
 */
final class SidesOfAnErasureTest {
  record In(String key) {}

  private static final Field<Long> PRICE = Table.of("shop", "prices").integer("price");
  private static final Field<Long> OWED = Table.of("billing", "accounts").counter("owed");
  private static final Endpoint<In> BUY = new Endpoint<>("shop", "buy", In.class, "key");
  private static final Endpoint<In> BILL = new Endpoint<>("billing", "bill", In.class, "key");
  private static final List<String> EVERYWHERE = List.of("shop", "billing");

  private final TestCluster unpick = TestCluster.of(catalog(), Settings.defaults("test"));
  private final Group billing = unpick.cluster().partitionOf("billing", "ann");

  private static Catalog catalog() {
    Service shop =
        Service.named("shop")
            .tables(PRICE.table())
            .handler(Handler.of(BUY, 1, SidesOfAnErasureTest::buy))
            .build();
    Service billing =
        Service.named("billing")
            .tables(OWED.table())
            .handler(
                Handler.of(BILL, 1, (it, in) -> it.row(OWED.table(), in.key).upsert().add(OWED, 1)))
            .build();
    return new Catalog().add(shop, 1).add(billing, 1);
  }

  private static void buy(Context context, In in) {
    if (context.lookUp(PRICE.table(), "tea").get(PRICE) < 100) {
      context.call("bill", BILL, in);
    }
  }

  @BeforeEach
  void setAPrice() {
    unpick.as("clerk").insert(PRICE.table(), "tea", Map.of("price", 10));
  }

  @Test
  void aCallThatARepairAddsToALaterRequestLiesBehindIt() {
    billing.skew(Duration.ofSeconds(20));
    unpick.as("bot").set(PRICE, "tea", 300L);
    unpick.erase(EVERYWHERE, "ann");
    unpick.as("ann").call(BUY, new In("ann"));

    unpick.revoke("bot");

    assertThat(errors()).isEmpty();
  }

  @Test
  void oneOfAnEarlierRequestLiesBeforeIt() {
    unpick.as("bot").set(PRICE, "tea", 300L);
    unpick.as("ann").call(BUY, new In("ann"));
    unpick.erase(EVERYWHERE, "ann");

    unpick.revoke("bot");

    assertThat(errors()).isEmpty();
  }

  @Test
  void onlyTheLiveCallOfAnEarlierRequestLosesItsWrites() {
    unpick.settleAfterEachWrite(false);
    billing.stop(0);
    unpick.as("ann").call(BUY, new In("ann"));
    unpick.startErasing(EVERYWHERE, "ann");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    unpick.as("ann").call(BUY, new In("ann"));
    billing.start();
    unpick.settle();

    assertThat(errors()).isEmpty();
  }

  private List<String> errors() {
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    return Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check().examples();
  }
}
