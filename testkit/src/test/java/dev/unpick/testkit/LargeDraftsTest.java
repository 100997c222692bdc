package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a leader holds of a repair does not grow with that repair. A new leader loads just what the
 * old one held, so that is what is weighed.
 */
final class LargeDraftsTest {
  record Order(String key, int number, int chars) {}

  private static final Conditions SHORT_OF_MEMORY =
      new Conditions() {
        @Override
        public long memory(int group) {
          return 1 << 20;
        }
      };

  private final Table menu = Table.of("tariff", "menu");
  private final Field<Long> price = menu.integer("price");
  private final Field<String> photo = menu.text("photo");
  private final Table tab = Table.of("shop", "tab");
  private final Field<Long> owed = tab.counter("owed");
  private final Field<String> latest = tab.text("latest");
  private final Table invoice = Table.scannable("shop", "invoice");
  private final Field<String> body = invoice.text("body");
  private final Endpoint<Order> order = new Endpoint<>("shop", "order", Order.class, "key");
  private final Endpoint<Order> print = new Endpoint<>("shop", "print", Order.class, "key");
  private final Catalog catalog =
      new Catalog()
          .add(Service.named("tariff").tables(menu).build(), 1)
          .add(
              Service.named("shop")
                  .tables(tab, invoice)
                  .handler(Handler.of(order, 1, this::order))
                  .handler(Handler.of(print, 1, this::print))
                  .build(),
              1);

  private void order(Context context, Order in) {
    long each = context.lookUp(menu, "tea").get(price);
    String text = each + "x".repeat(in.chars());
    context.row(tab, in.key()).upsert().add(owed, each).set(latest, text);
    context.row(invoice, in.key() + "/" + in.number()).insert().set(body, text);
  }

  private void print(Context context, Order in) {
    RowView item = context.lookUp(menu, "tea");
    context.row(tab, in.key()).upsert().add(owed, item.get(price) + item.get(photo).length());
  }

  private TestCluster spoiled(int photoChars) {
    var unpick = TestCluster.of(catalog, Settings.defaults("test"));
    unpick.settleAfterEachWrite(false);
    unpick.as("ann").insert(menu, "tea", Map.of("price", 1, "photo", "p".repeat(photoChars)));
    unpick.as("bot").set(price, "tea", 9L);
    return unpick;
  }

  /** The bytes of the logs from which a leader of the shop recovers. */
  private static long held(TestCluster unpick) {
    unpick.settle();
    Store store = unpick.cluster().partitionOf("shop", "a").store();
    long bytes = 0;
    for (long epoch :
        unpick.repairs().stream()
            .flatMap(repair -> repair.partitions().stream())
            .map(RepairView.Share::epoch)
            .distinct()
            .toList()) {
      for (byte log : new byte[] {'K', 'Q', 'R'}) {
        byte[] end = {(byte) (log + 1)};
        for (Store.Entry entry :
            store.scan(Spaces.ofEpoch(epoch), new byte[] {log}, end, Integer.MAX_VALUE)) {
          bytes += entry.bytes();
        }
      }
    }
    return bytes;
  }

  @Test
  void aBusyKeysDraftGoesToTheStore() {
    int orders = 3000;
    TestCluster unpick = spoiled(0);
    for (int number = 0; number < orders; number++) {
      unpick.as("till").call(order, new Order("a", number, 2000));
    }

    RepairView plan = unpick.plan("bot");
    assertThat(held(unpick)).isBetween(1L, 3L << 20);
    unpick.cluster().groups().forEach(Group::restart);
    unpick.as("till").call(order, new Order("a", orders, 0));
    unpick.apply(plan);

    assertThat(unpick.get(owed, "a")).isEqualTo(orders + 1);
    assertThat(unpick.get(latest, "a")).isEqualTo("1");
    for (int number = 0; number < orders; number++) {
      assertThat(unpick.get(body, "a/" + number)).startsWith("1x");
    }
  }

  @Test
  void manyKeysKeepWithinTheLeadersShareOfMemory() {
    int keys = 1500;
    TestCluster unpick = spoiled(0);
    unpick.cluster().setConditions(SHORT_OF_MEMORY);
    for (int number = 0; number < keys; number++) {
      unpick.as("till").call(order, new Order("k" + number, 0, 500));
    }

    RepairView plan = unpick.plan("bot");
    assertThat(held(unpick)).isBetween(1L, 1L << 20);
    unpick.apply(plan);

    for (int number = 0; number < keys; number++) {
      assertThat(unpick.get(owed, "k" + number)).isEqualTo(1);
    }
  }

  @Test
  void aLeaderWithLessMemorySpillsWhatItFinds() {
    int orders = 1200;
    TestCluster unpick = spoiled(0);
    for (int number = 0; number < orders; number++) {
      unpick.as("till").call(order, new Order("k" + number % 2, number, 900));
    }
    RepairView plan = unpick.plan("bot");
    assertThat(held(unpick)).isGreaterThan(2L << 20);

    unpick.cluster().setConditions(SHORT_OF_MEMORY);
    unpick.cluster().groups().forEach(Group::restart);

    assertThat(held(unpick)).isLessThan(1L << 20);
    unpick.apply(plan);
    assertThat(unpick.get(owed, "k1")).isEqualTo(orders / 2);
    for (int number = 0; number < orders; number++) {
      assertThat(unpick.get(body, "k" + number % 2 + "/" + number)).startsWith("1x");
    }
  }

  @Test
  void aLeaderThatIsShortOfMemoryTakesTurnsWithMediumActions() {
    var turns = new AtomicInteger();
    var unpick =
        TestCluster.of(
            catalog, Settings.defaults("test").withLargeTurn(() -> turns.incrementAndGet() > 0));
    unpick.as("ann").insert(menu, "tea", Map.of("price", 1));
    var medium = new Order("a", 0, 250_000);
    unpick.as("till").call(order, medium);
    unpick.as("till").call(order, medium);
    assertThat(turns).hasValue(0);

    unpick.cluster().setConditions(SHORT_OF_MEMORY);
    unpick.as("till").call(order, medium);

    assertThat(turns).hasPositiveValue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersAboutARowWithALargeFieldAreNotKeptWhole(boolean fieldIsRead) {
    int orders = 100;
    int photoChars = 200_000;
    TestCluster unpick = spoiled(photoChars);
    RepairView plan = unpick.plan("bot");

    for (int number = 0; number < orders; number++) {
      unpick.as("till").call(fieldIsRead ? print : order, new Order("a", number, 0));
      unpick.settle();
    }

    assertThat(held(unpick)).isBetween(1L, 9L << 20);
    unpick.apply(plan);
    assertThat(unpick.get(owed, "a")).isEqualTo(orders * (fieldIsRead ? photoChars + 1L : 1));
  }
}
