package dev.unpick.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Repairs that were published in an outage, and whose revisions a later one has replaced. */
final class ReplacedRepairsTest {
  record Item(String key) {}

  private static final Table SUPPLIES = Table.of("depot", "supply");
  private static final Field<Long> COST = SUPPLIES.integer("cost");
  private static final Table ITEMS = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Field<Long> SHELF = ITEMS.integer("shelf");
  private static final Field<Long> SIGN = ITEMS.integer("sign");
  private static final Endpoint<Item> REPRICE =
      new Endpoint<>("shop", "reprice", Item.class, "key");
  private static final Endpoint<Item> OFFER = new Endpoint<>("shop", "offer", Item.class, "key");

  private final Catalog catalog =
      new Catalog()
          .add(Service.named("depot").tables(SUPPLIES).build(), 1)
          .add(
              Service.named("shop")
                  .tables(ITEMS)
                  .handler(Handler.of(REPRICE, 1, ReplacedRepairsTest::reprice).writes(PRICE))
                  .handler(Handler.of(OFFER, 1, ReplacedRepairsTest::offer).writes(PRICE, SIGN))
                  .build(),
              1);
  private final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  private final Group depot = unpick.cluster().group(1);
  private RepairView first;
  private ActionId moved;

  private static void reprice(Context context, Item item) {
    context.row(ITEMS, item.key).set(PRICE, 2 * context.lookUp(SUPPLIES, item.key).get(COST));
  }

  private static void offer(Context context, Item item) {
    Row row = context.row(ITEMS, item.key);
    row.set(SIGN, row.get(SHELF)).set(PRICE, 75L);
  }

  @BeforeEach
  void revokeInAnOutage() {
    Actor staff = unpick.as("staff");
    staff.insert(SUPPLIES, "tea", Map.of("cost", 50));
    List.of("tea", "jam").forEach(key -> staff.insert(ITEMS, key, Map.of("price", 90, "shelf", 1)));
    unpick.as("bot").set(COST, "tea", 1L);
    unpick.as("bot").set(SHELF, "tea", 9L);
    staff.call(REPRICE, new Item("tea"));
    staff.call(OFFER, new Item("tea"));
    moved = staff.set(SHELF, "jam", 2L).action();
    depot.stop(0);
    first = unpick.startRevoking("bot");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));
    assertThat(unpick.get(SIGN, "tea")).isEqualTo(1);
  }

  @Test
  void oneThatPublishedABlindWriteEarlyIsVerified() {
    depot.start();
    unpick.finish(first);
    unpick.reinstate("bot");

    assertVerified(first);
  }

  @Test
  void soIsOneThatOvertookIt() {
    RepairView second =
        unpick.order(
            new Control.Amend(unpick.author(), null, List.of(Ruling.Verdict.cancel(moved)), false));
    second =
        unpick.await(
            unpick.order(new Control.Apply(unpick.author(), second.id(), null)),
            RepairView.State.DONE);
    assertThat(second.overtakes()).isTrue();
    depot.start();
    unpick.finish(first);
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), second.id())));

    assertVerified(second);
  }

  private void assertVerified(RepairView repair) {
    var stores = unpick.cluster().groups().stream().map(Group::store).toList();
    var verifier =
        new RepairVerifier(new ClusterCopy(unpick.now(), catalog, stores), repair.id(), null);
    Verification found = verifier.verify(verifier.oracle());
    assertThat(found.result())
        .as("%s %s", found.gaps(), found.examples())
        .isEqualTo(Verification.Result.VERIFIED);
  }
}
