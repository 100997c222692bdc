package dev.unpick.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Problem;
import org.junit.jupiter.api.Test;

class LatenciesTest {
  private static final Gateway.Result SAVED =
      new Gateway.Saved(new ActionId(1, Position.live(1, 1)));
  private static final Span RUN = new Span(0, 4_000_000);

  private final Latencies latencies = new Latencies();

  @Test
  void aStallCountsWholeAlthoughItStraddlesTwoSeconds() {
    var stall = new Span(1_700_000, 2_300_000);
    for (long due = 0; due < RUN.toMicros(); due += 1000) {
      latencies.record(due, stall.contains(due) ? stall.toMicros() : due, false, SAVED);
    }

    assertThat(latencies.leastSecondShare(RUN)).isEqualTo(0.4);
  }

  @Test
  void anotherSendersRequestsCountLikeItsOwn() {
    var other = new Latencies();
    other.record(0, 2_000_000, false, SAVED);
    other.record(0, 500_000, true, SAVED);
    for (int i = 0; i < 2; i++) {
      latencies.record(0, 1000, false, SAVED);
    }

    latencies.include(other.tenths());

    assertThat(latencies.percentileMillis(RUN, 50)).isEqualTo(1.0);
    assertThat(latencies.percentileMillis(RUN, 100)).isBetween(2000.0, 2020.0);
    assertThat(latencies.nearDamagePercentileMillis(RUN, 100)).isBetween(500.0, 505.0);
    assertThat(latencies.leastSecondShare(RUN)).isEqualTo(0.75);
  }

  @Test
  void aWriteThatWasGivenUpIsOwedAndARejectedOneIsNot() {
    latencies.record(0, 10, false, SAVED);
    latencies.record(0, 10, false, new Gateway.Refused(Problem.REJECTED, ""));
    latencies.record(0, 10, false, new Gateway.Refused(Problem.UNDER_REPAIR, ""));

    assertThat(latencies.leastSecondShare(RUN)).isEqualTo(0.5);
  }
}
