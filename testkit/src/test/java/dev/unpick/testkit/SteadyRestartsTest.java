package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One shop is always restarting, for four to five seconds. A leader dies every second, and each
 * fifth is the coordinator's. All the while every shop sells at a price that an agent has spoilt.
 */
final class SteadyRestartsTest {
  private static final int SHOPS = 12;
  private static final long SECOND = 1_000_000;
  private static final int TRIES_PER_SECOND = 10;

  record Sale(String key) {}

  private final List<Shop> shops = new ArrayList<>();
  private TestCluster unpick;
  private Timeline time;
  private SplittableRandom random;
  private int restarting;
  private int restarts;
  private int kills;
  private int mostRefusals;
  private boolean isOver;

  private final class Shop {
    final Table tab;
    final Field<Long> price;
    final Field<Long> total;
    final Service service;
    final int partition = shops.size() + 1;
    long awayUntil;
    long sold;
    int refusals;

    Shop(boolean declares) {
      String name = "shop" + partition;
      tab = Table.of(name, "tab");
      price = tab.integer("price");
      total = tab.integer("total");
      Handler<Sale> sell =
          Handler.of(
              new Endpoint<>(name, "sell", Sale.class, "key"),
              1,
              (context, in) -> {
                Row row = context.row(tab, in.key());
                row.set(total, row.get(total) + row.get(price));
              });
      service =
          Service.named(name).tables(tab).handler(declares ? sell.writes(total) : sell).build();
    }

    /** It repeats a sale until that is saved. */
    void keepSelling() {
      long sale = sold;
      String input = Json.write(new Sale("a"));
      unpick
          .cluster()
          .group(partition)
          .submit(
              new Command.Invoke(Caller.of("till"), "sale-" + sale, "sell", input, List.of()),
              reply -> {
                if (reply instanceof Reply.Done) {
                  sold = Math.max(sold, sale + 1);
                  refusals = 0;
                } else if (reply instanceof Reply.Refused it
                    && it.problem() == Problem.UNDER_REPAIR) {
                  mostRefusals = Math.max(mostRefusals, ++refusals);
                }
              });
      if (!isOver || refusals > 0 || time.now() < awayUntil + SECOND) {
        time.after(SECOND / TRIES_PER_SECOND, this::keepSelling);
      }
    }

    void goAway(long micros) {
      awayUntil = Math.max(awayUntil, time.now() + micros);
      Group group = unpick.cluster().group(partition);
      group.stop(0);
      time.after(
          micros,
          () -> {
            if (time.now() >= awayUntil) {
              group.start();
            }
          });
    }
  }

  private void restartShops() {
    if (!isOver) {
      restarts++;
      long micros = random.nextLong(4 * SECOND, 5 * SECOND);
      restarting = (restarting + random.nextInt(1, SHOPS)) % SHOPS;
      shops.get(restarting).goAway(micros);
      time.after(micros - SECOND / 5, this::restartShops);
    }
  }

  private void killLeaders() {
    if (isOver) {
      return;
    }
    long micros = random.nextLong(SECOND * 6 / 10, SECOND * 18 / 10);
    if (kills++ % 5 == 1) {
      unpick.cluster().coordinator().stop(0);
      time.after(micros, unpick.cluster().coordinator()::start);
    } else {
      shops.get(random.nextInt(SHOPS)).goAway(micros);
    }
    time.after(SECOND, this::killLeaders);
  }

  private void openShops(long seed, boolean declares) {
    var catalog = new Catalog();
    while (shops.size() < SHOPS) {
      shops.add(new Shop(declares));
      catalog.add(shops.getLast().service, 1);
    }
    unpick = TestCluster.of(catalog, Settings.defaults("test"));
    time = unpick.cluster().timeline();
    random = new SplittableRandom(seed);
    for (Shop shop : shops) {
      unpick.as("ann").insert(shop.tab, "a", Map.of("price", 1, "total", 0));
      unpick.as("bot").set(shop.price, "a", 9L);
    }
    shops.forEach(Shop::keepSelling);
  }

  private void repair(long seed, boolean declares) {
    openShops(seed, declares);
    restartShops();
    RepairView repair = unpick.startRevoking("bot");
    killLeaders();
    while (!isOver && restarts < 40) {
      unpick
          .cluster()
          .coordinator()
          .submit(
              new Control.Show(repair.id()),
              reply ->
                  isOver |=
                      reply instanceof Reply.Repairs it
                          && it.repairs().getFirst().state() == RepairView.State.DONE);
      time.runFor(Duration.ofMillis(100));
    }
    assertThat(isOver).isTrue();
    time.runFor(Duration.ofSeconds(8));
    shops.forEach(shop -> assertThat(unpick.get(shop.total, "a")).isEqualTo(shop.sold));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void shopsThatCannotReachEachOtherAreRepairedWithinThreeRestarts(long seed) {
    repair(seed, true);

    assertThat(restarts).isLessThanOrEqualTo(3);
    assertThat(mostRefusals).isLessThan(3 * TRIES_PER_SECOND);
  }

  /** Any might change any other, so all have to stay sealed while one is away. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void shopsThatDeclareNothingAreRepairedWithinSix(long seed) {
    repair(seed, false);

    assertThat(restarts).isLessThanOrEqualTo(6);
  }

  /** The three restarts before it make the outage look like a fourth. */
  @Test
  void salesGoOnInAnOutageThatFollowsRestarts() {
    openShops(1, false);
    for (int shop = 0; shop < 4; shop++) {
      shops.get(shop).goAway((shop < 3 ? 4 : 60) * SECOND);
      if (shop == 0) {
        unpick.startRevoking("bot");
      }
      time.runFor(Duration.ofSeconds(3));
    }

    time.runFor(Duration.ofSeconds(12));

    assertThat(shops.getLast().refusals).as("the seal has been lifted").isZero();
    KnownBug.stillBreaks(() -> assertThat(mostRefusals).isLessThan(3 * TRIES_PER_SECOND));
  }
}
