package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.history.Revised;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It must pass what is right by itself, and notice whatever a partition wrongly took on trust. */
final class ParallelReplayTest {
  record Order(String key, long price) {}

  private final Table prices = Table.of("list", "prices");
  private final Field<Long> price = prices.integer("price");
  private final Endpoint<Order> look = new Endpoint<>("shop", "look", Order.class, "key");
  private final Endpoint<Order> buy = new Endpoint<>("shop", "buy", Order.class, "key");
  private final Endpoint<Order> tell = new Endpoint<>("list", "tell", Order.class, "key");
  private final Service list =
      Service.named("list").tables(prices).handler(Handler.of(tell, 1, (_, _) -> {})).build();
  private final Service shop =
      Service.named("shop")
          .handler(Handler.of(look, 1, (context, _) -> context.lookUp(prices, "a").get(price)))
          .handler(Handler.of(buy, 1, this::buy))
          .build();
  private final Catalog catalog = new Catalog().add(list, 1).add(shop, 1);
  private final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  private final Store listStore = unpick.cluster().group(1).store();
  private final Store shopStore = unpick.cluster().group(2).store();
  private final ActionId looked;

  private void buy(Context context, Order order) {
    long listed = context.lookUp(prices, "a").get(price);
    context.call("always", tell, new Order("always", listed));
    if (listed == order.price()) {
      context.call("match", tell, new Order("match", listed));
    }
  }

  ParallelReplayTest() {
    Actor ann = unpick.as("ann");
    ann.insert(prices, "a", Map.of("price", 0));
    for (long version = 1; version <= 5; version++) {
      ann.set(price, "a", version);
      ann.call(look, new Order("early", 0));
    }
    unpick.as("bot").set(price, "a", 1L);
    looked = ann.call(look, new Order("late", 0)).action();
    ann.call(buy, new Order("x", 5));
    ann.set(price, "a", 7L);
    unpick.revoke("bot");
  }

  private Oracle oracle() {
    return Oracle.of(catalog, List.of(listStore, shopStore), unpick.repairs());
  }

  private Report check(int window) {
    try (var threads = Executors.newFixedThreadPool(2)) {
      return oracle().checkInParallel(window, _ -> {}, threads);
    }
  }

  private void forgetRevision(Store store, Position action) {
    var put = Forgery.forgetting(store, action);
    store.apply(
        new Batch(store.lastBatch() + 1, store.lastBatch(), List.of(put), List.of(), List.of(), 0));
  }

  private Position revisedCall(String key) {
    return unpick.revised().values().stream()
        .map(Revised::action)
        .filter(action -> action.key().equals(key))
        .findFirst()
        .orElseThrow()
        .position();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void passesARightRepairWithTheSerialCounts(int window) {
    assertThat(check(window)).isEqualTo(oracle().checkSerially());
    assertThat(check(window).isClean()).isTrue();
    assertThat(check(window).changedActions()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void findsAReaderThatWasSkipped(int window) {
    forgetRevision(shopStore, looked.position());
    assertThat(check(window).examples()).singleElement().asString().contains("never revised");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void findsACallThatKeptItsOldInput(int window) {
    forgetRevision(listStore, revisedCall("always"));
    assertThat(check(window).examples()).singleElement().asString().contains("another input");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1000})
  void findsACallThatWasNotMade(int window) {
    forgetRevision(listStore, revisedCall("match"));
    assertThat(check(window).examples()).singleElement().asString().contains("did not make");
  }
}
