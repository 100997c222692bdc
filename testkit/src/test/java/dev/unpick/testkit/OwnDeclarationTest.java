package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.history.Releases;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Code declares for itself a table or an endpoint that is defined elsewhere. */
final class OwnDeclarationTest {
  record Order(String id, String product) {}

  private final Table product = Table.of("shop", "product");
  private final Field<Long> price = product.integer("price");
  private final Field<Long> weight = product.integer("weight");
  private final Table parcel = Table.of("post", "parcel");
  private final Field<Long> grams = parcel.integer("grams");
  private final Field<Long> postage = parcel.integer("postage");
  private final Endpoint<Order> ship = new Endpoint<>("post", "ship", Order.class, "id");
  private final Table theirs = Table.of("shop", "product");

  private TestCluster shipping(Consumer<Context> body) {
    var unpick =
        TestCluster.of(
            Service.named("shop").tables(product).build(),
            Service.named("post")
                .tables(parcel)
                .handler(Handler.of(ship, 1, (context, _) -> body.accept(context)))
                .build());
    unpick.as("ann").insert(product, "tea", Map.of("price", 400, "weight", 250));
    return unpick;
  }

  private TestCluster weighingBy(Field<Long> field) {
    return shipping(
        context ->
            context
                .row(parcel, "17")
                .insert()
                .set(grams, context.lookUp(theirs, "tea").find(field).orElse(0L)));
  }

  private void ship(TestCluster unpick) {
    unpick.as("ann").call(ship, new Order("17", "tea"));
  }

  private void assertFails(TestCluster unpick, String message) {
    assertThatThrownBy(() -> ship(unpick)).hasMessageContaining(message);
    assertThat(unpick.exists(parcel, "17")).isFalse();
  }

  @Test
  void aLookedUpFieldIsFoundByItsNameLiveAndInARepair() {
    Field<Long> theirWeight = theirs.integer("weight");
    TestCluster unpick = weighingBy(theirWeight);
    unpick.as("bot").set(weight, "tea", 1L);
    ship(unpick);
    assertThat(unpick.get(grams, "17")).isEqualTo(1);

    unpick.revoke("bot");

    assertThat(unpick.get(grams, "17")).isEqualTo(250);
    assertThat(unpick.get(theirWeight, "tea")).isEqualTo(250);
  }

  @Test
  void soIsAFieldThatIsWritten() {
    Table mine = Table.of("post", "parcel");
    Field<Long> myPostage = mine.integer("postage");
    TestCluster unpick = shipping(context -> context.row(mine, "17").insert().set(myPostage, 5L));

    ship(unpick);

    assertThat(unpick.get(postage, "17")).isEqualTo(5);
    assertThat(unpick.get(grams, "17")).isNull();
  }

  @Test
  void aFieldThatTheTableLacksFailsTheAction() {
    assertFails(
        weighingBy(theirs.integer("mass")),
        "shop.product has no field mass. It has: [price, weight]");
  }

  @Test
  void soDoesAnotherType() {
    assertFails(
        weighingBy(theirs.counter("price")),
        "shop.product.price has the type INTEGER, but the handler declares it as COUNTER");
  }

  @Test
  void soDoesAFieldThatIsDeclaredOnlyOnceHandlersRun() {
    TestCluster unpick =
        shipping(
            context -> {
              Field<?> late = parcel.field("late").orElseGet(() -> parcel.text("late"));
              context.row(parcel, "17").insert().clear(late);
            });

    assertFails(unpick, "post.parcel has no field late");
  }

  @Test
  void soDoesAScanOfATableThatIsNotScannable() {
    Table mine = Table.scannable("post", "parcel");

    assertFails(shipping(context -> context.scan(mine, "17/", 1)), "needs a scannable table");
  }

  @Test
  void soDoesACallByAnotherKey() {
    var byProduct = new Endpoint<>("post", "ship", Order.class, "product");
    TestCluster unpick =
        shipping(
            context -> {
              if (context.key().equals("17")) {
                context.call("again", byProduct, new Order("18", "tea"));
              }
            });

    assertFails(unpick, "has the key id, but the caller declares product");
  }

  @Test
  void anActionFromBeforeTheUpgradeIsReplayedByNumberAsItRan() {
    Field<Long> cost = theirs.integer("cost");
    var upgraded = new boolean[1];
    TestCluster unpick =
        shipping(
            context -> {
              // Until then the test stands in for the old rule, under which cost meant price.
              long read =
                  upgraded[0]
                      ? context.lookUp(theirs, "tea").get(cost)
                      : context.lookUp(product, "tea").get(price);
              context.row(parcel, "17").insert().set(postage, read);
            });
    unpick.as("bot").set(price, "tea", 1L);
    ship(unpick);
    upgraded[0] = true;
    markUpgrade(unpick);

    unpick.revoke("bot");

    assertThat(unpick.get(postage, "17")).isEqualTo(400);
    assertThat(unpick.decisions()).isEmpty();
    assertThatThrownBy(() -> ship(unpick)).hasMessageContaining("has no field cost");
  }

  private static void markUpgrade(TestCluster unpick) {
    byte[] key = {Tables.Meta.RELEASES};
    for (Group group : unpick.cluster().partitions()) {
      group.stop(0);
      byte[] stored = Objects.requireNonNull(group.store().get(Spaces.META, key));
      var marked =
          new Releases(Releases.CODEC.decode(stored).activations(), group.wallClock() + 1000);
      var put = new Batch.Put(Spaces.META, key, Releases.CODEC.encode(marked));
      long last = group.store().lastBatch();
      group.commit(new Batch(last + 1, last, List.of(put), List.of(), List.of(), 0));
      group.start();
    }
  }
}
