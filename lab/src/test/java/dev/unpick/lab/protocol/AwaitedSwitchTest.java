package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A key that a write waits for switches at once, however many jobs the node has queued. */
final class AwaitedSwitchTest {
  record Sell(String item) {}

  private static final int ITEMS = 600;
  private static final Duration BACKLOG = Duration.ofSeconds(1);
  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEM.integer("price");
  private static final Field<Long> PAID = ITEM.integer("paid");
  private static final Endpoint<Sell> SELL = new Endpoint<>("shop", "sell", Sell.class, "item");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(ITEM)
              .handler(Handler.of(SELL, 1, AwaitedSwitchTest::sell))
              .build());
  private final MemoryCluster cluster = unpick.cluster();

  private static void sell(Context context, Sell in) {
    Row item = context.row(ITEM, in.item);
    item.set(PAID, item.get(PRICE));
  }

  @Test
  void aRefusedWriteDoesNotWaitForTheQueueOfJobs() {
    for (int item = 0; item < ITEMS; item++) {
      unpick.as("ann").insert(ITEM, "i" + item, Map.of("price", 10));
      unpick.as("bot").set(PRICE, "i" + item, 1L);
    }
    unpick.settleAfterEachWrite(false);
    cluster.setConditions(
        new Conditions() {
          @Override
          public long backlogDelay(int group) {
            return BACKLOG.toNanos() / 1000;
          }

          @Override
          public int workers(int group) {
            return 1;
          }
        });
    RepairView repair = unpick.startRevoking("bot");
    cluster.timeline().runUntil(() -> isRepaired(0), Duration.ofMinutes(1));
    String last = "i" + (ITEMS - 1);
    var replies = new ArrayList<Reply>();

    var sale =
        new Command.Invoke(Caller.of("ann"), "", "sell", "{\"item\":\"" + last + "\"}", List.of());
    cluster.partitionOf("shop", last).submit(sale, replies::add);
    cluster.timeline().runUntil(() -> isRepaired(ITEMS - 1), BACKLOG.dividedBy(2));

    assertThat(replies).singleElement().isInstanceOf(Reply.Refused.class);
    assertThat(isRepaired(ITEMS - 1)).isTrue();
    assertThat(isRepaired(ITEMS / 2)).as("the others wait their turn").isFalse();
    unpick.finish(repair);
    assertThat(IntStream.range(0, ITEMS)).allMatch(this::isRepaired);
  }

  private boolean isRepaired(int item) {
    return Objects.equals(unpick.get(PRICE, "i" + item), 10L);
  }
}
