package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No request can make a counter wrap, which would turn a debt into a fortune. */
final class CounterRangeTest extends OneAccount {
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, Long.MIN_VALUE, Limits.COUNTER, -Limits.COUNTER})
  void anAddThatLeavesTheRangeIsRejected(long amount) {
    long start = Long.signum(amount);
    open(start);

    assertThatThrownBy(() -> add("ann", amount)).hasMessageContaining("10^18");
    assertThat(unpick.get(balance, "a")).isEqualTo(start);

    add("ann", start * (Limits.COUNTER - 1));
    assertThat(unpick.get(balance, "a")).isEqualTo(start * Limits.COUNTER);
  }

  @Test
  void aCounterCanBeSetToZero() {
    open(5);

    unpick.as("ann").set(balance, "a", 0L);

    assertThat(unpick.get(balance, "a")).isZero();
  }

  @Test
  void aCounterCannotBeSetNextToTheEdge() {
    assertThatThrownBy(() -> open(Long.MAX_VALUE)).hasMessageContaining("10^18");
  }

  @Test
  void anAddThatARepairWouldTakeOutOfRangeAwaitsADecision() {
    open(Limits.COUNTER);
    add("bot", -Limits.COUNTER);
    add("ann", Limits.COUNTER);

    unpick.revoke("bot");

    assertThat(unpick.decisions()).hasSize(1);
  }

  @Test
  void addsThatAwaitADecisionDoNotWrapTheCounter() {
    open(0);
    for (int round = 0; round < 10; round++) {
      add("bot", -Limits.COUNTER);
      add("ann", Limits.COUNTER);
    }

    unpick.revoke("bot");

    assertThat(unpick.get(balance, "a")).isEqualTo(Limits.COUNTER);
  }
}
