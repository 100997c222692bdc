package dev.unpick.verify;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A price list and a shop that bills by it, in memory, with copies that a test can spoil. */
final class Shop {
  static final int LIST = 1;
  static final int SHOP = 2;

  record Order(String customer, String item) {}

  record Bill(String customer, long amount) {}

  final Table items = Table.of("list", "item");
  final Field<Long> price = items.integer("price");
  final Table accounts = Table.of("shop", "account");
  final Field<Long> owed = accounts.counter("owed");
  final Table lines = Table.scannable("shop", "line");
  final Field<Long> amount = lines.integer("amount");
  final Endpoint<Order> buy = new Endpoint<>("shop", "buy", Order.class, "customer");
  private final Endpoint<Bill> tell = new Endpoint<>("list", "tell", Bill.class, "customer");
  private final EffectKind<Bill> mail = EffectKind.through("mail", "bill", Bill.class).voidable();
  private final Catalog catalog =
      new Catalog()
          .add(
              Service.named("list")
                  .tables(items)
                  .handler(Handler.of(tell, 1, (_, _) -> {}))
                  .build(),
              1)
          .add(
              Service.named("shop")
                  .tables(accounts, lines)
                  .effect(mail)
                  .handler(Handler.of(buy, 1, this::buy))
                  .build(),
              1);
  final TestCluster unpick = TestCluster.of(catalog, Settings.defaults("test"));
  final Actor ann = unpick.as("ann");

  Shop() {
    List.of("tea", "jam", "salt").forEach(item -> ann.insert(items, item, Map.of("price", 5)));
    List.of("bob", "eve").forEach(customer -> ann.insert(accounts, customer, Map.of()));
    ann.call(buy, new Order("bob", "tea"));
  }

  private void buy(Context context, Order order) {
    long due = context.lookUp(items, order.item()).get(price);
    String customer = order.customer();
    int earlier = context.scan(lines, customer + "/", customer + "0", 100).size();
    context.row(lines, customer + "/" + earlier).insert().set(amount, due);
    context.row(accounts, customer).add(owed, due);
    context.effect("bill", mail, customer, new Bill(customer, due));
    context.call("tell", tell, new Bill(customer, due));
  }

  /** The bot spoils the price of tea, and Bob is billed by it. */
  void damage() {
    unpick.as("bot").set(price, "tea", 1L);
    ann.call(buy, new Order("bob", "tea"));
    ann.call(buy, new Order("eve", "jam"));
  }

  void letHistoryExpire() {
    unpick.advance(Duration.ofDays(33));
    ann.call(buy, new Order("eve", "jam"));
    unpick.advance(Duration.ofSeconds(5));
  }

  ClusterCopy copy() {
    return copy(LIST, _ -> List.of());
  }

  static List<Store> storesOf(TestCluster unpick) {
    var stores = new ArrayList<Store>();
    for (var group : unpick.cluster().groups()) {
      var store = new MemoryStore();
      group.log().forEach(store::apply);
      stores.add(store);
    }
    return stores;
  }

  /** With some more puts in one partition. */
  ClusterCopy copy(int partition, Function<Store, List<Batch.Put>> spoiler) {
    List<Store> stores = storesOf(unpick);
    Store spoiled = stores.get(partition);
    spoiled.apply(
        new Batch(
            spoiled.lastBatch() + 1,
            spoiled.lastBatch(),
            spoiler.apply(spoiled),
            List.of(),
            List.of(),
            0));
    return new ClusterCopy(unpick.now(), catalog, stores);
  }

  ClusterCopy copyWith(Field<Long> field, String key, long value) {
    Deployment service = catalog.serviceOrThrow(field.table().service());
    byte[] row = Keys.of(new RowRef(service.tableNumberOrThrow(field.table().name()), key));
    byte[] cells = Codec.CELLS.encode(Cells.of(Value.Flag.TRUE, Value.of(field, value)));
    return copy(service.firstPartition(), _ -> List.of(new Batch.Put(Spaces.ROWS, row, cells)));
  }
}
