package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.store.Spaces;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SerialsThroughFailoversTest {
  private static final int SALES = 1100;

  record Sale(String till, long id) {}

  private final Table tills = Table.of("shop", "till");
  private final Field<Boolean> invoices = tills.flag("invoices");
  private final Table sales = Table.of("shop", "sale");
  private final Field<Long> invoice = sales.integer("invoice");
  private final Endpoint<Sale> sell = new Endpoint<>("shop", "sell", Sale.class, "till");

  private void sell(Context on, Sale sale) {
    if (on.row(tills, sale.till).get(invoices)) {
      on.row(sales, sale.till + "/" + sale.id).insert().set(invoice, on.serial("invoice", "it"));
    }
  }

  @Test
  void theNumbersThatJobsDrawAreNotRepeated_andOnlyAFailoverLeavesAGap() {
    Service shop =
        Service.named("shop").tables(tills, sales).handler(Handler.of(sell, 1, this::sell)).build();
    var unpick = TestCluster.of(new Catalog().add(shop, 1), Settings.defaults("test"));
    unpick.as("ann").insert(tills, "front", Map.of("invoices", true));
    unpick.as("bot").set(invoices, "front", false);
    for (long id = 0; id < SALES; id++) {
      unpick.as("ann").call(sell, new Sale("front", id));
    }

    // Each job is committed before the next has run.
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long jobDelay(int group) {
                return 5000;
              }
            });
    var repair = unpick.startRevoking("bot");
    var drafted = new AtomicInteger();
    unpick
        .cluster()
        .onCommit(
            (_, batch) ->
                drafted.addAndGet(
                    batch.puts().stream().anyMatch(put -> put.space() >= Spaces.ofRevisions(0))
                        ? 1
                        : 0));
    for (int failovers = 0; failovers < 2; failovers++) {
      // A leader's first job pauses for a number, and its second draws the rest.
      drafted.set(0);
      assertThat(
              unpick.cluster().timeline().runUntil(() -> drafted.get() >= 2, Duration.ofMinutes(1)))
          .isTrue();
      unpick.cluster().group(1).restart();
    }
    unpick.finish(repair);

    long[] numbers =
        LongStream.range(0, SALES).map(id -> unpick.get(invoice, "front/" + id)).sorted().toArray();
    assertThat(numbers).startsWith(1).doesNotHaveDuplicates();
    assertThat(IntStream.range(1, SALES).filter(it -> numbers[it] != numbers[it - 1] + 1))
        .hasSizeLessThanOrEqualTo(2);
  }
}
