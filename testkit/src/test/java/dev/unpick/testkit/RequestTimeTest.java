package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.store.Archive;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request's time tells it from those before and after it in its partition. */
final class RequestTimeTest extends OneAccount {
  @BeforeEach
  void openTheAccount() {
    open(0);
  }

  @Test
  void sinceThe91stOfABatchUndoesTheLastTen() {
    addAtOnce(100);

    unpick.revoke("bot", timeOfAdd(91), unpick.now().plusSeconds(60));

    assertThat(unpick.get(balance, "a")).isEqualTo(90);
  }

  @Test
  void untilThe11thOfABatchUndoesTheFirstTen() {
    addAtOnce(100);

    unpick.revoke("bot", Instant.EPOCH, timeOfAdd(11));

    assertThat(unpick.get(balance, "a")).isEqualTo(90);
  }

  @Test
  void aNewLeaderWithASlowerClockDatesNothingBeforeWhatCameEarlier() {
    addAtOnce(10);
    partition.skew(Duration.ofMinutes(-1));
    partition.restart();
    addAtOnce(10);

    unpick.revoke("bot", timeOfAdd(6), unpick.now().plusSeconds(60));

    assertThat(unpick.get(balance, "a")).isEqualTo(5);
  }

  private void addAtOnce(int count) {
    for (int i = 0; i < count; i++) {
      partition.submit(request("bot", "", "{\"id\":\"a\",\"amount\":1}"), _ -> {});
    }
    unpick.settle();
  }

  /** Counted from 1, since the account's insert comes first. */
  private Instant timeOfAdd(int number) {
    long micros = new Archive(partition.store()).actions(0, 1000).get(number).wallMicros();
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
