package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Why;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One action bills two items, and an agent has changed the price of each. */
final class BulkWhyTest {
  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEM.integer("price");
  private static final Table LINE = Table.of("shop", "line");
  private static final Field<Long> SUM = LINE.integer("sum");

  record Key(String key, String line) {}

  private static final Endpoint<Key> BILL = new Endpoint<>("shop", "bill", Key.class, "key");
  private static final Endpoint<Key> COPY = new Endpoint<>("shop", "copy", Key.class, "key");

  private final TestCluster test =
      TestCluster.of(
          Service.named("shop")
              .tables(ITEM, LINE)
              .handler(Handler.of(BILL, 1, BulkWhyTest::bill))
              .handler(
                  Handler.of(COPY, 1, (on, in) -> on.row(LINE, in.key + "/" + in.line).get(SUM)))
              .build());

  private static void bill(Context context, Key in) {
    long total = 0;
    for (String item : List.of("tea", "jam")) {
      long price = context.lookUp(ITEM, item).get(PRICE);
      context.row(LINE, in.key + "/" + item).insert().set(SUM, price);
      total += price;
    }
    context.row(LINE, in.key + "/total").insert().set(SUM, total);
  }

  private Why whyWasALineWrong(String line) {
    for (String item : List.of("tea", "jam")) {
      test.as("ann").insert(ITEM, item, Map.of("price", 5));
      test.as("bot").set(PRICE, item, 9L);
    }
    test.as("ann").call(BILL, new Key("ann", ""));
    ActionId reader = test.as("ann").call(COPY, new Key("ann", line)).action();
    RepairView repair = test.revoke("bot");
    return Teashop.inspect(test).why(reader, repair.id());
  }

  @ParameterizedTest
  @ValueSource(strings = {"tea", "jam"})
  void aLineLeadsToItsOwnItem(String item) {
    Why why = whyWasALineWrong(item);

    assertThat(why.steps().getLast().affected().action().key()).isEqualTo(item);
    assertThat(why.ruling()).contains("revoked bot");
  }

  @Test
  void onePathIsNotShownAsTheOnlyOne() {
    assertThat(whyWasALineWrong("total").steps().get(1).because())
        .isEqualTo("It read wrong values of 2 rows. This is one of them.");
  }
}
