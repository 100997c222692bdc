package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shop's prices come from a supplier, which is down. Sales at wrong prices are to go on. */
final class WritesInAnOutageTest {
  record In(String key) {}

  private static final Table COSTS = Table.of("supplier", "costs");
  private static final Field<Long> COST = COSTS.integer("cost");
  private static final Table ITEMS = Table.of("shop", "items");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Field<Long> TOTAL = ITEMS.integer("total");
  private static final Field<Long> SHELF = ITEMS.integer("shelf");
  private static final Field<Long> LABEL = ITEMS.integer("label");
  private static final Endpoint<In> REPRICE = new Endpoint<>("shop", "reprice", In.class, "key");
  private static final Endpoint<In> SELL = new Endpoint<>("shop", "sell", In.class, "key");
  private static final Endpoint<In> PRINT = new Endpoint<>("shop", "print", In.class, "key");
  private static final int SHOP = 1;
  private static final int SUPPLIER = 2;
  private static final long RETRY_MICROS = 5000;

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(shop(), 1).add(Service.named("supplier").tables(COSTS).build(), 1),
          new Settings("test", Duration.ofDays(30), 2048, 1, () -> {}));
  private final Timeline time = unpick.cluster().timeline();
  private final Set<String> served = new HashSet<>();
  private int requests;

  private static Service shop() {
    return Service.named("shop")
        .tables(ITEMS)
        .handler(
            Handler.of(REPRICE, 1, (it, _) -> item(it).set(PRICE, it.lookUp(COSTS, "a").get(COST)))
                .writes(PRICE))
        .handler(
            Handler.of(SELL, 1, (it, _) -> item(it).set(TOTAL, item(it).get(PRICE))).writes(TOTAL))
        .handler(
            Handler.of(PRINT, 1, (it, _) -> item(it).set(LABEL, item(it).get(SHELF))).writes(LABEL))
        .build();
  }

  private static Row item(Context context) {
    return context.row(ITEMS, context.key());
  }

  /** Only the supplier knows these items' right prices. One more has a wrong shelf alone. */
  private List<String> spoil(int items, Map<String, ?> wrong) {
    Actor ann = unpick.as("ann");
    ann.insert(COSTS, "a", Map.of("cost", 5));
    ann.insert(ITEMS, "free", Map.of("shelf", 1));
    unpick.as("bot").set(SHELF, "free", 9L);
    List<String> keys = IntStream.range(0, items).mapToObj(number -> "item" + number).toList();
    for (String key : keys) {
      ann.insert(ITEMS, key, Map.of("shelf", 1));
      ann.call(REPRICE, new In(key));
      ann.call(SELL, new In(key));
      unpick.as("bot").upsert(ITEMS, key, wrong);
    }
    unpick.settleAfterEachWrite(false);
    return keys;
  }

  private void keepCalling(Endpoint<In> handler, String key) {
    String input = Json.write(new In(key));
    var command =
        new Command.Invoke(Caller.of("till"), "r" + requests++, handler.name(), input, List.of());
    unpick
        .cluster()
        .group(SHOP)
        .submit(
            command,
            reply -> {
              boolean saved = reply instanceof Reply.Done;
              if (saved) {
                served.add(key);
              }
              time.after((saved ? 100 : 1) * RETRY_MICROS, () -> keepCalling(handler, key));
            });
  }

  /** The keys that have had a write saved in the last of some seconds. */
  private Set<String> servedAfter(int seconds) {
    time.runFor(Duration.ofSeconds(seconds - 1));
    served.clear();
    time.runFor(Duration.ofSeconds(1));
    return served;
  }

  @Test
  void aSealEndsThoughTheKeysThatWritesWaitForDoNotFitInMemory() {
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long memory(int group) {
                return 1 << 10;
              }

              @Override
              public int workers(int group) {
                return 1;
              }

              @Override
              public long jobDelay(int group) {
                return 3 * RETRY_MICROS;
              }
            });
    List<String> keys = spoil(40, Map.of("price", 99));
    unpick.cluster().group(SUPPLIER).stop(0);
    keys.forEach(key -> keepCalling(SELL, key));

    unpick.startRevoking("bot");

    assertThat(servedAfter(8)).containsAll(keys);
    assertThat(unpick.get(SHELF, "free")).isEqualTo(1);
  }

  /** The shelf is out of the supplier's reach, but one action has set it with the price. */
  @Test
  void aWriteGoesOnThatReadsWhatOnlyWaitsWithAHeldValue() {
    List<String> keys = spoil(1, Map.of("price", 99, "shelf", 9));
    unpick.cluster().group(SUPPLIER).stop(0);
    keys.forEach(key -> keepCalling(PRINT, key));

    unpick.startRevoking("bot");

    Set<String> late = servedAfter(5);
    assertThat(unpick.get(SHELF, "free")).isEqualTo(1);
    KnownBug.stillBreaks(() -> assertThat(late).containsAll(keys));
  }
}
