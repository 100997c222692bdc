package dev.unpick.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class FenceAdmissionTest {
  private final FenceAdmission admission = new FenceAdmission();

  @Test
  void aWriterThatTriesSeldomGetsItsTurnBesideEagerOnes_andOnesThatLeave() {
    var passed = new ArrayList<Long>();
    for (long millis = 0; millis < 5000; millis++) {
      admission.frontierMoved(millis * 1000);
      admission.earn(millis % 100 == 0 ? 8 : 0);
      for (long writer : new long[] {1, 2, 1000 + millis, millis % 500 == 50 ? 3 : 1}) {
        if (admission.pass(writer, millis * 1000)) {
          passed.add(writer);
        }
      }
    }

    assertThat(passed).hasSizeBetween(47, 50);
    assertThat(passed).filteredOn(writer -> writer == 3).hasSizeGreaterThanOrEqualTo(3);
  }
}
