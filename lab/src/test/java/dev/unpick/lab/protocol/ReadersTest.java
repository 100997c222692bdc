package dev.unpick.lab.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.RepairView;
import org.junit.jupiter.api.Test;

/** A notice goes to those who have read its cell, and to nobody else. */
final class ReadersTest extends ThreeDepots {
  private long told(RepairView repair, Depot reader) {
    return unpick.show(repair).partitions().stream()
        .mapToLong(share -> share.tally().messages().getOrDefault(group(reader).number(), 0L))
        .sum();
  }

  @Test
  void aReaderOfAnotherRowIsNotTold() {
    bot.set(north.value, "a", 9L);
    ann.call(south.fetch, via(north));
    ann.call(east.fetch, new Depot.Via("b", north.name));

    RepairView repair = unpick.revoke("bot");

    assertThat(unpick.get(south.copy, "a")).isEqualTo(1);
    assertThat(told(repair, south)).isEqualTo(1);
    assertThat(told(repair, east)).isZero();
  }

  @Test
  void aReaderOfAnotherCellIsNotTold() {
    bot.set(north.copy, "a", 9L);
    ann.call(south.fetch, via(north));

    assertThat(told(unpick.revoke("bot"), south)).isZero();
  }
}
