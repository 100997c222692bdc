package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fifty shops charge each other under live traffic, and four or five of them are always down. */
final class RollingRestartsTest {
  record In(String key, long amount) {}

  private static final int SHOPS = 50;
  private static final long DOWN_MICROS = 4_500_000;
  private static final int MOST_RESTARTS = 60;
  private static final String KEY = "tea";

  private final List<Shop> shops = IntStream.range(0, SHOPS).mapToObj(Shop::new).toList();
  private final TestCluster unpick = TestCluster.of(catalog(), Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();
  private int requests;
  private int restarts;
  private boolean calm;

  private final class Shop {
    final int number;
    final Table books;
    final Field<Long> price;
    final Field<Long> charges;
    final Field<Long> total;
    final Endpoint<In> sell;
    final Endpoint<In> charge;

    Shop(int number) {
      this.number = number;
      books = Table.of(name(), "books");
      price = books.integer("price");
      charges = books.counter("charges");
      total = books.integer("total");
      sell = new Endpoint<>(name(), "sell", In.class, "key");
      charge = new Endpoint<>(name(), "charge", In.class, "key");
    }

    String name() {
      return "shop" + number;
    }

    Service service() {
      Endpoint<In> next = shops.get((number + 1) % SHOPS).charge;
      return Service.named(name())
          .tables(books)
          .handler(
              Handler.of(
                  sell, 1, (it, _) -> it.call("next", next, new In(KEY, row(it).get(price)))))
          .handler(Handler.of(charge, 1, this::book))
          .build();
    }

    Row row(Context context) {
      return context.row(books, KEY);
    }

    void book(Context context, In in) {
      row(context).add(charges, 1);
      row(context).set(total, row(context).get(total) + in.amount);
    }
  }

  private Catalog catalog() {
    var catalog = new Catalog();
    for (Shop shop : shops) {
      catalog = catalog.add(shop.service(), 1);
    }
    return catalog;
  }

  private Group anyThatIsUp(Random random) {
    List<Group> up = cluster.partitions().stream().filter(Group::isUp).toList();
    return up.get(random.nextInt(up.size()));
  }

  private void restartOneEachSecond(Random random) {
    Group victim = anyThatIsUp(random);
    victim.stop(0);
    restarts++;
    cluster.timeline().after(DOWN_MICROS, victim::start);
    repeatAfter(1_000_000, () -> restartOneEachSecond(random));
  }

  private void keepSelling(Random random) {
    String input = Json.write(new In(KEY, 0));
    var sale = new Command.Invoke(Caller.of("ann"), "sale" + requests++, "sell", input, List.of());
    anyThatIsUp(random).submit(sale, _ -> {});
    repeatAfter(50_000, () -> keepSelling(random));
  }

  private void repeatAfter(long micros, Runnable step) {
    if (!calm) {
      cluster.timeline().after(micros, step);
    }
  }

  /** The handlers declare nothing, so the seal has to reach every shop. */
  @Test
  void aRepairEnds() {
    for (Shop shop : shops) {
      unpick.as("ann").insert(shop.books, KEY, Map.of("price", 2, "charges", 0, "total", 0));
      unpick.as("bot").set(shop.price, KEY, 9L);
    }
    shops.forEach(shop -> unpick.as("ann").call(shop.sell, new In(KEY, 0)));
    unpick.settleAfterEachWrite(false);
    var random = new Random(1);
    restartOneEachSecond(random);
    keepSelling(random);
    cluster.timeline().runFor(Duration.ofSeconds(5));

    RepairView repair = unpick.startRevoking("bot");
    while (unpick.show(repair).state() != RepairView.State.DONE) {
      assertThat(restarts).isLessThan(MOST_RESTARTS);
      cluster.timeline().runFor(Duration.ofSeconds(1));
    }

    calm = true;
    cluster.timeline().runFor(Duration.ofSeconds(10));
    for (Shop shop : shops) {
      assertThat(unpick.get(shop.total, KEY))
          .isPositive()
          .isEqualTo(2 * unpick.get(shop.charges, KEY));
    }
  }
}
