package dev.unpick.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeakSearchTest {
  /** The first few rates fail, whatever they are. */
  private static long peak(PeakSearch search, long capacity, int coldRates) {
    for (int tried = 0; !search.isOver(); tried++) {
      assertThat(tried).isLessThan(30);
      search.record(tried >= coldRates && search.rate() <= capacity);
    }
    return search.peak();
  }

  @Test
  void endsJustBelowTheCapacity() {
    for (long capacity = 1000; capacity < 1_000_000; capacity += capacity / 7) {
      assertThat(peak(PeakSearch.from(25_000), capacity, 0))
          .isBetween(capacity * 94 / 100, capacity);
    }
    assertThat(peak(PeakSearch.from(25_000), 0, 0)).isZero();
    assertThat(peak(PeakSearch.above(25_000), 20_000, 0)).isEqualTo(25_000);
  }

  @Test
  void aColdStartDoesNotCapThePeak() {
    assertThat(peak(PeakSearch.from(200_000), 300_000, 2)).isBetween(282_000L, 300_000L);
  }
}
