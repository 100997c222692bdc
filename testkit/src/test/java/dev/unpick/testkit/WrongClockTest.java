package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An idempotency key lasts its 24 hours, whatever the clocks say. */
final class WrongClockTest {
  record Deposit(String id) {}

  private final Table account = Table.of("bank", "account");
  private final Field<Long> balance = account.counter("balance");
  private final Endpoint<Deposit> deposit = new Endpoint<>("bank", "deposit", Deposit.class, "id");
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("bank")
              .tables(account)
              .handler(
                  Handler.of(
                      deposit, 1, (context, in) -> context.row(account, in.id()).add(balance, 100)))
              .build());

  @BeforeEach
  void openTheAccount() {
    unpick.as("ann").insert(account, "a", Map.of());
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
    MemoryCluster cluster = unpick.cluster();
    cluster.call(
        cluster.partitionOf("bank", "a"),
        new Command.Invoke(Caller.of("ann"), "one-key", "deposit", "{\"id\":\"a\"}", List.of()));
  }

  private void restart(Duration ahead) {
    for (Group group : unpick.cluster().groups()) {
      group.skew(ahead);
      group.restart();
    }
    unpick.settle();
  }
}
