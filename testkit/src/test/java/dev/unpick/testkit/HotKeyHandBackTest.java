package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A hot key's next job starts before its last one is merged. */
final class HotKeyHandBackTest {
  record Step(String key) {}

  private final Table order = Table.of("shop", "order");
  private final Field<Long> price = order.integer("price");
  private final Field<Long> fee = order.integer("fee");
  private final Field<Long> total = order.integer("total");
  private final Table parcel = Table.of("shop", "parcel");
  private final Field<Long> postage = parcel.integer("postage");
  private final Field<Long> due = parcel.integer("due");
  private final Endpoint<Step> quote = new Endpoint<>("shop", "quote", Step.class, "key");
  private final Endpoint<Step> setFee = new Endpoint<>("shop", "set-fee", Step.class, "key");
  private final Endpoint<Step> bill = new Endpoint<>("shop", "bill", Step.class, "key");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(shop(), 1),
          new Settings("test", Duration.ofDays(30), 1000, 1, () -> {}));
  private int visited;

  private Service shop() {
    return Service.named("shop")
        .tables(order, parcel)
        .handler(
            Handler.of(
                quote,
                1,
                (context, in) -> {
                  var row = context.row(order, in.key());
                  row.set(total, row.get(price));
                }))
        .handler(
            Handler.of(
                setFee,
                1,
                (context, in) -> {
                  var row = context.row(order, in.key());
                  row.set(fee, row.get(price) / 10);
                }))
        .handler(
            Handler.of(
                bill,
                1,
                (context, in) -> {
                  var row = context.row(parcel, in.key());
                  row.set(due, row.get(postage) + context.row(order, in.key()).get(fee));
                }))
        .build();
  }

  @Test
  void aCellThatIsSetWhileAJobChangesItHasItsNewValueInTheNextJob() {
    var hot = new Step("hot");
    unpick.as("ann").insert(order, "hot", Map.of("price", 100));
    unpick.as("ann").insert(parcel, "hot", Map.of("postage", 3));
    unpick.as("bot").set(price, "hot", 500L);
    unpick.as("bot").set(postage, "hot", 50L);
    for (int quotes = 0; quotes < 20; quotes++) {
      unpick.as("ann").call(quote, hot);
    }
    unpick.as("ann").call(setFee, hot);
    unpick.settleAfterEachWrite(false);
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long jobDelay(int group) {
                return 100_000;
              }

              @Override
              public void visited(int group, int visits) {
                visited += visits;
              }
            });

    RepairView repair = unpick.startRevoking("bot");
    assertThat(unpick.cluster().timeline().runUntil(() -> visited > 0, Duration.ofSeconds(5)))
        .isTrue();
    unpick.cluster().timeline().runFor(Duration.ofMillis(20));
    unpick.as("ann").set(fee, "hot", 8L);
    unpick.as("ann").call(bill, hot);
    unpick.finish(repair);

    assertThat(unpick.get(due, "hot")).isEqualTo(3 + 8);
  }
}
