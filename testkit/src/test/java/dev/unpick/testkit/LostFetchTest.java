package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class LostFetchTest {
  record At(String key) {}

  private static final int SHOP = 1;
  private static final int POST = 2;
  private static final int TILL = 3;

  private final Table products = Table.of("shop", "products");
  private final Field<Long> price = products.integer("price");
  private final Table tariffs = Table.of("post", "tariffs");
  private final Field<Long> postage = tariffs.integer("postage");
  private final Table bills = Table.of("till", "bills");
  private final Field<Long> total = bills.integer("total");
  private final Endpoint<At> order = new Endpoint<>("till", "order", At.class, "key");
  private final Endpoint<At> bill = new Endpoint<>("till", "bill", At.class, "key");
  private final Service till =
      Service.named("till")
          .tables(bills)
          .handler(Handler.of(order, 1, (context, in) -> context.call("bill", bill, in)))
          .handler(Handler.of(bill, 1, this::bill))
          .build();
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("shop").tables(products).build(), 1)
              .add(Service.named("post").tables(tariffs).build(), 1)
              .add(till, 1),
          Settings.defaults("test"));

  private void bill(Context context, At in) {
    long sum =
        context.lookUp(products, in.key).get(price) + context.lookUp(tariffs, in.key).get(postage);
    context.row(bills, in.key).insert().set(total, sum);
  }

  private Network.Hold holdAnswersOf(int source) {
    return unpick.cluster().network().hold((from, to) -> from == source && to == TILL);
  }

  private void pass(long millis) {
    unpick.cluster().timeline().runFor(Duration.ofMillis(millis));
  }

  @Test
  void aSmallRowThatIsFetchedAgainIsNotAwaitedAsLongAsALargeOne() {
    Actor ann = unpick.as("ann");
    ann.insert(products, "tea", Map.of("price", 10));
    ann.insert(tariffs, "tea", Map.of("postage", 2));
    Network.Hold late = holdAnswersOf(POST);
    ann.call(order, new At("tea"));
    unpick.revoke("somebody"); // What was fetched before a repair is fetched again.
    Network.Hold lost = holdAnswersOf(SHOP);
    late.release();
    pass(50);
    assertThat(lost.size()).isPositive();

    lost.drop();
    pass(400);

    assertThat(unpick.get(total, "tea")).isEqualTo(12);
  }
}
