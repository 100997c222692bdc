package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a counter held in the past is found quickly, also after repairs have moved it. */
final class RepairedCountersTest {
  record In(String key, long number) {}

  private static final Table BINS = Table.of("store", "bins");
  private static final Field<Long> STOCK = BINS.counter("stock");
  private static final Field<Long> EXTRA = BINS.integer("extra");
  private static final Table COUNTS = Table.of("store", "counts");
  private static final Field<Long> FOUND = COUNTS.integer("found");
  private static final Endpoint<In> ADD = new Endpoint<>("store", "add", In.class, "key");
  private static final Endpoint<In> COUNT = new Endpoint<>("store", "count", In.class, "key");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("store")
              .tables(BINS, COUNTS)
              .handler(Handler.of(ADD, 1, (it, in) -> it.row(BINS, in.key).add(STOCK, in.number)))
              .handler(Handler.of(COUNT, 1, RepairedCountersTest::count))
              .build());

  /** It reads the stock only in a replay, so its record does not have that value. */
  private static void count(Context context, In in) {
    var bin = context.row(BINS, in.key);
    long found = bin.get(EXTRA) == 0 ? bin.get(STOCK) : -1;
    context.row(COUNTS, in.key + "/" + in.number).upsert().set(FOUND, found);
  }

  private void add(String principal, long amount, int times) {
    for (int time = 0; time < times; time++) {
      unpick.as(principal).call(ADD, new In("tea", amount));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 700})
  void aLaterRepairReadsNoneOfItsOtherAdds(int wrongAdds) {
    unpick.settleAfterEachWrite(false);
    unpick.as("owner").insert(BINS, "tea", Map.of("stock", 0, "extra", 0));
    unpick.as("hider").set(EXTRA, "tea", 1L);
    for (int count = 0; count < 3; count++) {
      add("bot", 1000, wrongAdds);
      add("other-bot", -7, 2);
      add("supplier", 1, 10);
      unpick.as("clerk").call(COUNT, new In("tea", count));
      add("supplier", 1, 1500);
    }
    unpick.revoke("bot");
    add("supplier", 1, 10);
    unpick.as("clerk").call(COUNT, new In("tea", 3));
    add("supplier", 1, 10);
    unpick.revoke("other-bot");
    Group store = unpick.cluster().partitionOf("store", "tea");
    store.restart();
    long before = store.storeReads();

    unpick.revoke("hider");

    assertThat(store.storeReads() - before).isLessThan(500);
    for (int count = 0; count <= 3; count++) {
      assertThat(unpick.get(FOUND, "tea/" + count)).isEqualTo(10 + 1510L * count);
    }
  }
}
