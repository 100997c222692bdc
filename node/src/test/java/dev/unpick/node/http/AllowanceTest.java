package dev.unpick.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AllowanceTest {
  private static final long LARGE = 8 << 20;

  private long nanos;
  private final Allowance allowance = new Allowance(2 * LARGE, () -> nanos);
  private final List<String> cutOff = new ArrayList<>();

  private boolean hold(String name, long bytes, boolean awaitsClient) {
    Allowance.Holding holding = allowance.new Holding(() -> cutOff.add(name));
    holding.awaitsClient(awaitsClient);
    return holding.take(bytes);
  }

  @Test
  void aLargeBodyDisplacesOnlyTheOneThatHasStalledLongest() {
    hold("first", LARGE, true);
    hold("second", LARGE, true);
    assertThat(hold("early", LARGE, true)).isFalse();

    nanos += Allowance.GRACE_NANOS;

    assertThat(hold("late", LARGE, true)).isTrue();
    assertThat(cutOff).containsExactly("first");
  }

  @Test
  void whatWaitsForTheNodeIsNeverCutOffAndStillLeavesRoomForAnOrder() {
    hold("first", LARGE, false);
    hold("second", LARGE, false);
    nanos += Allowance.GRACE_NANOS;

    assertThat(hold("batch", LARGE, true)).isFalse();
    assertThat(hold("order", 100, true)).isTrue();
    assertThat(cutOff).isEmpty();
  }

  @Test
  void anOrderGetsInAtOnceEvenIfSmallBodiesHaveFilledTheReserve() {
    for (int body = 0; cutOff.isEmpty(); body++) {
      assertThat(hold("body " + body, Allowance.SMALL_BYTES, true)).isTrue();
    }

    assertThat(hold("order", 100, true)).isTrue();
    assertThat(cutOff).containsExactly("body 0", "body 1");
  }
}
