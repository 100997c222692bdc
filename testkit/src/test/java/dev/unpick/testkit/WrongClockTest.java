package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An idempotency key lasts its 24 hours, whatever the clocks say. */
final class WrongClockTest extends OneAccount {
  @BeforeEach
  void openTheAccount() {
    open(0);
  }

  @Test
  void aRetryUnderClocksThatAreADayAheadAddsOnce() {
    add100();
    restart(Duration.ofHours(25));
    add100();

    assertThat(unpick.get(balance, "a")).isEqualTo(100);
  }

  @Test
  void aRequestUnderClocksThatWereDaysBehindIsKnownOnceTheyAreSet() {
    unpick.advance(Duration.ofDays(3));
    restart(Duration.ofDays(-2));
    add100();
    restart(Duration.ZERO);
    add100();

    assertThat(unpick.get(balance, "a")).isEqualTo(100);
  }

  @Test
  void aKeyEndsAfterADayOfRunning_acrossLeaders() {
    add100();
    unpick.advance(Duration.ofHours(12));
    add100();
    restart(Duration.ZERO);
    unpick.advance(Duration.ofHours(11).plusMinutes(59));
    add100();
    assertThat(unpick.get(balance, "a")).isEqualTo(100);

    unpick.advance(Duration.ofMinutes(30));
    add100();
    assertThat(unpick.get(balance, "a")).isEqualTo(200);
  }

  private void add100() {
    unpick.cluster().call(partition, request("ann", "one-key", "{\"id\":\"a\",\"amount\":100}"));
  }

  private void restart(Duration ahead) {
    for (Group group : unpick.cluster().groups()) {
      group.skew(ahead);
      group.restart();
    }
    unpick.settle();
  }
}
