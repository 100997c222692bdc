package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Limits;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request can make a counter wrap, which would turn a debt into a fortune. */
final class CounterRangeTest {
  record Move(String id, long amount) {}

  private final Table account = Table.of("bank", "account");
  private final Field<Long> balance = account.counter("balance");
  private final Endpoint<Move> move = new Endpoint<>("bank", "move", Move.class, "id");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("bank")
              .tables(account)
              .handler(
                  Handler.of(
                      move,
                      1,
                      (context, in) -> context.row(account, in.id()).add(balance, in.amount())))
              .build());
  private final Actor ann = unpick.as("ann");

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE, Limits.COUNTER, -Limits.COUNTER})
  void anAddThatLeavesTheRangeIsRejected(long amount) {
    long start = Long.signum(amount);
    ann.insert(account, "a", Map.of("balance", start));

    assertThatThrownBy(() -> ann.call(move, new Move("a", amount))).hasMessageContaining("10^18");
    assertThat(unpick.get(balance, "a")).isEqualTo(start);

    ann.call(move, new Move("a", start * (Limits.COUNTER - 1)));
    assertThat(unpick.get(balance, "a")).isEqualTo(start * Limits.COUNTER);
  }

  @Test
  void aCounterCannotBeSetNextToTheEdge() {
    assertThatThrownBy(() -> ann.insert(account, "a", Map.of("balance", Long.MAX_VALUE)))
        .hasMessageContaining("10^18");
  }

  @Test
  void anAddThatARepairWouldTakeOutOfRangeAwaitsADecision() {
    ann.insert(account, "a", Map.of("balance", Limits.COUNTER));
    unpick.as("bot").call(move, new Move("a", -Limits.COUNTER));
    ann.call(move, new Move("a", Limits.COUNTER));

    unpick.revoke("bot");

    assertThat(unpick.decisions()).hasSize(1);
  }
}
