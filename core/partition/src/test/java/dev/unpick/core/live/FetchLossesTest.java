package dev.unpick.core.live;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FetchLossesTest {
  private final FetchLosses losses = new FetchLosses(50);

  @Test
  void eachSilentPartitionGetsOneProbeAtATime() {
    assertThat(resent(1, 1000)).isOne();
    assertThat(resent(1, 1049)).isZero();
    assertThat(resent(2, 1049)).isOne();
    assertThat(resent(1, 1050)).isOne();
  }

  @Test
  void anAnswerShowsThatEarlierFetchesWereLost() {
    assertThat(resent(1, 1000)).isOne();

    losses.answered(1, 40);

    assertThat(resent(1, 1001)).isEqualTo(40);
  }

  /** Of a hundred overdue fetches, which left at the times from 1 on. */
  private long resent(int partition, long now) {
    return LongStream.rangeClosed(1, 100)
        .filter(sentAt -> losses.shouldResend(partition, sentAt, now))
        .count();
  }
}
