package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writes wait for what is left to draft under a seal, so that does not wait for a node's budget.
 */
final class DraftingUnderASealTest {
  record Sale(String item) {}

  private static final int SALES = 600;
  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEM.integer("price");
  private static final Field<Long> TOTAL = ITEM.integer("total");
  private static final Endpoint<Sale> SELL = new Endpoint<>("shop", "sell", Sale.class, "item");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(ITEM)
              .handler(Handler.of(SELL, 1, DraftingUnderASealTest::sell).writes(TOTAL))
              .build(),
          Service.named("idle").tables(Table.of("idle", "nothing")).build());
  private final MemoryCluster cluster = unpick.cluster();
  private long sold;
  private int refused;

  private static void sell(Context context, Sale in) {
    Row item = context.row(ITEM, in.item);
    item.set(TOTAL, item.get(TOTAL) + item.get(PRICE));
  }

  private void trySelling() {
    String input = Json.write(new Sale("tea"));
    cluster
        .partitionOf("shop", "tea")
        .submit(
            new Command.Invoke(Caller.of("till"), "", "sell", input, List.of()),
            reply -> {
              sold += reply instanceof Reply.Done ? 1 : 0;
              refused += reply instanceof Reply.Refused ? 1 : 0;
            });
    cluster.timeline().runFor(Duration.ofMillis(10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsLeftToDraftPassesTheQueueOfJobs(boolean inAnOutage) {
    unpick.as("ann").insert(ITEM, "tea", Map.of("price", 3, "total", 0));
    unpick.as("bot").set(PRICE, "tea", 1L);
    unpick.settleAfterEachWrite(false);
    cluster.setConditions(
        new Conditions() {
          @Override
          public long backlogDelay(int group) {
            return refused == 0 ? 95_000 : 1_000_000;
          }

          // The seal then arrives in the middle of a job, with more sales queued behind it.
          @Override
          public long[] messageDelays(int from, int to) {
            return new long[] {8_000};
          }
        });
    if (inAnOutage) {
      cluster.partitionOf("idle", "any").stop(0);
    }
    RepairView repair = unpick.startRevoking("bot");

    for (int sale = 0; sale < SALES; sale++) {
      trySelling();
    }

    // A hundred tries fail in each wait for the queue. Only a healthy repair's switch has one.
    assertThat(refused).isBetween(1, inAnOutage ? 50 : 150);
    assertThat(unpick.get(TOTAL, "tea")).isEqualTo(3 * sold);
    if (inAnOutage) {
      cluster.partitionOf("idle", "any").start();
    }
    cluster.setConditions(Conditions.CALM);
    unpick.finish(repair);
  }
}
