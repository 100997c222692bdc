package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannedStopTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 125, 1000})
  void busyLeadersGoToAYoungNodeOneByOne_andTheLastHasTimeToArrive(int leaders) {
    var delays = IntStream.range(0, leaders).mapToObj(it -> PlannedStop.delayOf(it, leaders));

    assertThat(delays)
        .startsWith(Duration.ZERO)
        .doesNotHaveDuplicates()
        .allMatch(it -> it.plusSeconds(5).compareTo(StopLimits.HANDOVERS) < 0);
  }
}
