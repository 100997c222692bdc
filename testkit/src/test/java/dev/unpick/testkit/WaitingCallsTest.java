package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Calls that cannot run as they arrive. */
final class WaitingCallsTest {
  record Post(String key, String house, int count, String note) {}

  private final Table rate = Table.of("tariff", "rate");
  private final Field<Long> each = rate.integer("each");
  private final Table account = Table.scannable("bill", "account");
  private final Field<Long> owed = account.counter("owed");
  private final Field<Long> last = account.integer("last");
  private final Endpoint<Post> send = new Endpoint<>("shop", "send", Post.class, "key");
  private final Endpoint<Post> charge = bill("charge", "key");
  private final Endpoint<Post> plain = bill("plain", "key");
  private final Endpoint<Post> credit = bill("credit", "key");
  private final Endpoint<Post> fill = bill("fill", "key");
  private final Endpoint<Post> clear = bill("clear", "key");
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(Service.named("tariff").tables(rate).build(), 1)
              .add(Service.named("shop").handler(Handler.of(send, 1, this::send)).build(), 1)
              .add(
                  Service.named("bill")
                      .tables(account)
                      .handler(Handler.of(charge, 1, this::charge))
                      .handler(Handler.of(plain, 1, (context, _) -> add(context, 1)))
                      .handler(Handler.of(credit, 1, (context, _) -> add(context, 1)))
                      .handler(
                          Handler.of(bill("credit", "house"), 2, (context, _) -> add(context, 2)))
                      .handler(Handler.of(fill, 1, this::fill))
                      .handler(Handler.of(clear, 1, this::clear))
                      .build(),
                  1),
          Settings.defaults("test"));
  private final Actor till = unpick.as("till");
  private final Group tariff = unpick.cluster().partitionOf("tariff", "tea");
  private final Group bill = unpick.cluster().partitionOf("bill", "a");

  private static Endpoint<Post> bill(String name, String key) {
    return new Endpoint<>("bill", name, Post.class, key);
  }

  /** The house names the callee. */
  private void send(Context context, Post in) {
    context.call("it", bill(in.house(), "key"), in);
  }

  private void charge(Context context, Post in) {
    Row row = add(context, context.lookUp(rate, "tea").get(each));
    if (row.find(last).orElse(-1L) >= in.count()) {
      throw new IllegalStateException("Out of order");
    }
    row.set(last, (long) in.count());
  }

  private Row add(Context context, long amount) {
    return context.row(account, context.key()).upsert().add(owed, amount);
  }

  private void fill(Context context, Post in) {
    for (int row = 0; row < 500; row++) {
      context.row(account, in.key() + "/" + in.note() + in.count() + "-" + row).insert();
    }
  }

  private void clear(Context context, Post in) {
    context.scan(account, in.key() + "/", 10_000).forEach(Row::delete);
  }

  private void takeTariffDown() {
    till.insert(rate, "tea", Map.of("each", 3));
    unpick.settleAfterEachWrite(false);
    tariff.stop(0);
  }

  private void run(int seconds) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(seconds));
  }

  @Test
  void oneKeysBacklogHoldsUpNoOtherKey_andANewLeaderDoesNotLoadIt() {
    int calls = 180;
    takeTariffDown();
    for (int call = 0; call < calls; call++) {
      till.call(send, new Post("a", "charge", call, "x".repeat(200_000)));
    }
    till.call(send, new Post("b", "plain", 0, ""));
    run(2);
    assertThat(unpick.get(owed, "b")).isEqualTo(1);

    long before = bill.storeReads();
    bill.restart();
    assertThat(bill.storeReads() - before).isLessThan(calls);
    tariff.start();
    unpick.settle();

    assertThat(unpick.get(owed, "a")).isEqualTo(3L * calls);
  }

  @Test
  void moreLanesThanFitInMemoryTakeTurns() {
    int keys = 200;
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long memory(int group) {
                return 64 << 10;
              }
            });
    takeTariffDown();
    for (int call = 0; call < 3 * keys; call++) {
      till.call(send, new Post("k" + call % keys, "charge", call, ""));
    }
    till.call(send, new Post("b", "plain", 0, ""));
    run(3);
    assertThat(unpick.get(owed, "b")).isEqualTo(1);

    bill.restart();
    till.call(send, new Post("k7", "charge", 3 * keys, ""));
    tariff.start();
    unpick.settle();

    for (int key = 0; key < keys; key++) {
      assertThat(unpick.get(owed, "k" + key)).isEqualTo(key == 7 ? 12 : 9);
    }
  }

  @Test
  void aCallRunsOnlyAVersionThatHasItsKey() {
    till.call(send, new Post("ann", "credit", 0, ""));
    till.call(send, new Post("credit", "credit", 0, ""));

    assertThat(unpick.get(owed, "ann")).isEqualTo(1);
    assertThat(unpick.get(owed, "credit")).isEqualTo(2);
  }

  @Test
  void aCallWhoseKeysAloneAreTooMuchToSaveAwaitsADecision() {
    for (int page = 0; page < 20; page++) {
      till.call(fill, new Post("a", "", page, "字".repeat(230)));
    }

    till.call(send, new Post("a", "clear", 0, ""));

    assertThat(unpick.decisions())
        .singleElement()
        .matches(it -> it.doubt().detail().contains("too large"));
  }
}
