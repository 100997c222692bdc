package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Store;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class UptimeTest {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final long START = 20_000 * DAY;

  private final Store store = new MemoryStore();
  private long term;

  /** Leads from one day to another, and returns the day before which history is then due. */
  private long lead(long fromDay, long toDay, long retentionDays) {
    var staging = new Staging(store, ++term, 16);
    var uptime = new Uptime(staging, START + fromDay * DAY);
    long due = uptime.dueBefore(START + toDay * DAY, retentionDays * DAY, 0, START);
    if (staging.hasChanges()) {
      assertThat(store.apply(Objects.requireNonNull(staging.seal()))).isTrue();
    }
    return (due - START) / DAY;
  }

  @Test
  void aLowerRetentionTakesEffectAtOnce() {
    assertThat(lead(0, 40, 30)).isEqualTo(10);

    assertThat(lead(40, 40, 7)).isEqualTo(33);
  }

  @Test
  void aLowerRetentionTakesEffectAtOnceAfterAnOutageToo() {
    lead(0, 40, 30);
    assertThat(lead(100, 102, 30)).isEqualTo(12);

    assertThat(lead(102, 102, 7)).isEqualTo(35);
  }
}
