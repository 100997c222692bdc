package dev.unpick.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class PeerClocksTest {
  private static final Instant OWN = Instant.parse("2030-01-01T00:00:00Z");

  private long nanos;
  private final PeerClocks clocks = new PeerClocks(() -> nanos);

  @Test
  void itTakesAMajority_whichLastsUntilItsNodesComeBackRight() {
    clocks.saw("a", OWN.plusSeconds(500), true, OWN);
    assertThat(clocks.otherTime()).isNull();

    clocks.saw("b", OWN.plusSeconds(300), true, OWN);
    nanos += Duration.ofSeconds(100).toNanos();
    assertThat(clocks.otherTime()).isEqualTo(OWN.plusSeconds(400));

    clocks.saw("b", OWN.plusSeconds(101), true, OWN.plusSeconds(100));
    assertThat(clocks.otherTime()).isNull();
  }

  @Test
  void nodesThatWereShutOutAndHaveGoneLoseTheirVotes() {
    clocks.saw("a", Instant.EPOCH, false, OWN);
    clocks.saw("b", Instant.EPOCH, false, OWN);
    assertThat(clocks.otherTime()).isEqualTo(Instant.EPOCH);

    nanos += Duration.ofMinutes(2).toNanos();
    assertThat(clocks.otherTime()).isNull();
  }
}
