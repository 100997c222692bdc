package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import java.time.Duration;
import java.util.List;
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

  @Test
  void aListingUpToATimeHasTheActionsWhosePositionsAreFarAhead() {
    restart(Duration.ofDays(2));
    add("early", 1);
    restart(Duration.ZERO);
    add("bot", 1);
    add("bot", 2);
    var range = new TimeRange(0, unpick.now().plusSeconds(60).toEpochMilli() * 1000);
    Inspector inspector = unpick.cluster().inspector(Viewer.operator("olga"));

    assertThat(Page.all(paging -> inspector.requests("bot", range, paging))).hasSize(2);
    assertThat(Page.all(paging -> inspector.exportHistory("bank", range, paging)))
        .extracting(record -> record.action().principal())
        .containsExactly("ann", "bot", "bot");
  }

  @Test
  void aListingUpToATimeIsWholeAfterAnEarlierReleaseSetTheClockBack() {
    restart(Duration.ofDays(2));
    add("early", 1);
    restart(Duration.ZERO);
    add("bot", 1);
    // An earlier release did not note the step back.
    long last = partition.store().lastBatch();
    var unnoted = new Batch.Put(Spaces.META, new byte[] {'<'}, null);
    partition
        .store()
        .apply(
            new Batch(
                last,
                last,
                List.of(
                    unnoted, new Batch.Put(Spaces.META, new byte[] {'F'}, Codec.NUMBER.encode(2L))),
                List.of(),
                List.of(),
                0));
    restart(Duration.ZERO);
    var range = new TimeRange(0, unpick.now().plusSeconds(60).toEpochMilli() * 1000);
    Inspector inspector = unpick.cluster().inspector(Viewer.operator("olga"));

    List<String> listed =
        Page.all(paging -> inspector.exportHistory("bank", range, paging)).stream()
            .map(record -> String.valueOf(record.action().principal()))
            .toList();

    assertThat(listed).containsExactly("ann", "bot");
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
