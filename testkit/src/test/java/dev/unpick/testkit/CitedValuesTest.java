package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An action whose citation has changed keeps only the wrong values that its author had cited. */
final class CitedValuesTest {
  record Sale(String key) {}

  private static final Table ITEMS = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Field<Long> FEE = ITEMS.integer("fee");
  private static final Field<Long> STOCK = ITEMS.counter("stock");
  private static final Table BILLS = Table.of("shop", "bill");
  private static final Field<Long> TOTAL = BILLS.integer("total");
  private static final Endpoint<Sale> SELL = new Endpoint<>("shop", "sell", Sale.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(ITEMS, BILLS)
              .handler(Handler.of(SELL, 1, CitedValuesTest::sell))
              .build());
  private final Actor clerk = unpick.as("clerk");

  private static void sell(Context context, Sale in) {
    Row item = context.row(ITEMS, in.key);
    long total = item.exists() && item.atLeast(STOCK, 5) ? item.get(PRICE) + item.get(FEE) : 0;
    context.row(BILLS, in.key).upsert().set(TOTAL, total);
  }

  @BeforeEach
  void stock() {
    unpick.as("ann").insert(ITEMS, "tea", Map.of("price", 10, "fee", 1, "stock", 9));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherRevokedValueStaysGone_inEitherSequence(boolean citedFirst) {
    unpick.as("pricer").set(PRICE, "tea", 1000L);
    unpick.as("bot").set(FEE, "tea", 50L);
    clerk.read(FEE, "tea");
    clerk.call(SELL, new Sale("tea"));

    unpick.revoke(citedFirst ? "bot" : "pricer");
    RepairView last = unpick.revoke(citedFirst ? "pricer" : "bot");

    assertThat(unpick.get(TOTAL, "tea")).isEqualTo(60);
    assertThat(unpick.decisions()).hasSize(1);
    assertThat(last.partitions()).allMatch(it -> it.tally().relapses() == 0);
  }

  @Test
  void soDoesALaterValueOfTheCitedCell() {
    unpick.as("bot").set(PRICE, "tea", 20L);
    clerk.read(PRICE, "tea");
    unpick.as("pricer").set(PRICE, "tea", 1000L);
    clerk.call(SELL, new Sale("tea"));

    unpick.revoke("pricer");
    unpick.revoke("bot");

    assertThat(unpick.get(TOTAL, "tea")).isEqualTo(11);
  }

  @Test
  void aCitedRowThatHasGoneStaysWhole() {
    unpick.as("bot").insert(ITEMS, "jam", Map.of("price", 7, "fee", 2, "stock", 9));
    clerk.read(PRICE, "jam");
    clerk.call(SELL, new Sale("jam"));

    unpick.revoke("bot");

    assertThat(unpick.get(TOTAL, "jam")).isEqualTo(9);
  }

  @Test
  void soDoesAGuardOnACitedCounter() {
    unpick.as("ann").insert(ITEMS, "jam", Map.of("price", 7, "fee", 2));
    unpick.as("bot").set(STOCK, "jam", 9L);
    clerk.read(STOCK, "jam");
    clerk.call(SELL, new Sale("jam"));

    unpick.revoke("bot");

    assertThat(unpick.get(TOTAL, "jam")).isEqualTo(9);
  }
}
