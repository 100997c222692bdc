package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An idempotency key names a request, however its JSON is laid out. */
final class RetypedRequestTest {
  record Sale(String id, BigDecimal price) {}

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

  @Test
  void onlyOtherValuesMakeAnotherRequest() {
    unpick.as("ann").insert(till, "a", Map.of());
    var first = (Reply.Done) send("{\"id\":\"a\",\"price\":1.10}");

    assertThat(send("{ \"price\": 1.10, \"id\": \"a\" }"))
        .isInstanceOfSatisfying(
            Reply.Done.class, again -> assertThat(again.action()).isEqualTo(first.action()));
    assertThat(send("{\"id\":\"a\",\"price\":1.1}"))
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.problem()).isEqualTo(Problem.KEY_REUSED));
    assertThat(unpick.get(sales, "a")).isEqualTo(1);
  }

  private Reply send(String input) {
    MemoryCluster cluster = unpick.cluster();
    return cluster.call(
        cluster.partitionOf("shop", "a"),
        new Command.Invoke(Caller.of("ann"), "one-key", "sell", input, List.of()));
  }
}
