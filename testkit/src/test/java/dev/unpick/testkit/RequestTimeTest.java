package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.store.Archive;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request's time tells it from those before and after it in its partition. */
final class RequestTimeTest {
  record Sale(String id) {}

  private final Table till = Table.of("shop", "till");
  private final Field<Long> sales = till.counter("sales");
  private final Endpoint<Sale> sell = new Endpoint<>("shop", "sell", Sale.class, "id");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(till)
              .handler(
                  Handler.of(sell, 1, (context, in) -> context.row(till, in.id()).add(sales, 1)))
              .build());
  private final Group partition = unpick.cluster().partitionOf("shop", "a");

  @BeforeEach
  void openTheTill() {
    unpick.as("ann").insert(till, "a", Map.of());
  }

  @Test
  void sinceThe91stOfABatchUndoesTheLastTen() {
    sellAtOnce(100);

    unpick.revoke("bot", timeOfSale(91), unpick.now().plusSeconds(60));

    assertThat(unpick.get(sales, "a")).isEqualTo(90);
  }

  @Test
  void untilThe11thOfABatchUndoesTheFirstTen() {
    sellAtOnce(100);

    unpick.revoke("bot", Instant.EPOCH, timeOfSale(11));

    assertThat(unpick.get(sales, "a")).isEqualTo(90);
  }

  @Test
  void aNewLeaderWithASlowerClockDatesNothingBeforeWhatCameEarlier() {
    sellAtOnce(10);
    partition.skew(Duration.ofMinutes(-1));
    partition.restart();
    sellAtOnce(10);

    unpick.revoke("bot", timeOfSale(6), unpick.now().plusSeconds(60));

    assertThat(unpick.get(sales, "a")).isEqualTo(5);
  }

  private void sellAtOnce(int count) {
    for (int i = 0; i < count; i++) {
      partition.submit(
          new Command.Invoke(Caller.of("bot"), "", "sell", "{\"id\":\"a\"}", List.of()), _ -> {});
    }
    unpick.settle();
  }

  /** Counted from 1, since the till's insert comes first. */
  private Instant timeOfSale(int number) {
    long micros = new Archive(partition.store()).actions(0, 1000).get(number).wallMicros();
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
