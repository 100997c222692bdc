package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class FastestClockTest {
  private static final long SECOND = 1_000_000;

  private long now = 1000 * SECOND;
  private final FastestClock coordinator = on("coordinator");
  private final FastestClock fast = on("fast");

  private FastestClock on(String node) {
    return new FastestClock(node, () -> now - node.length() * SECOND);
  }

  private Control.Revoke dated() {
    var _ = coordinator.tell(now);
    var order = new Control.Revoke(new Control.Author("olga", "Wrong", ""), List.of(), true);
    return (Control.Revoke) coordinator.date(List.of(order)).getFirst();
  }

  private void hearFast(long lead) {
    coordinator.handle("fast", fast.tell(now + lead), _ -> {});
  }

  @Test
  void aClockThatFallsSilentRunsOn() {
    hearFast(2 * SECOND);
    now += 3600 * SECOND;
    var _ = coordinator.tell(now);

    assertThat(coordinator.micros()).isEqualTo(now + 2 * SECOND);
  }

  @Test
  void aReadingThatWasDelayedChangesNothing() {
    hearFast(2 * SECOND);
    byte[] late = fast.tell(now + 2 * SECOND);
    now += 5 * SECOND;
    coordinator.handle("fast", late, _ -> {});

    assertThat(coordinator.micros()).isEqualTo(now + 2 * SECOND);
  }

  @Test
  void aNodeThatRestartsLearnsOfASilentClockFromItsFellows() {
    hearFast(2 * SECOND);
    now += 60 * SECOND;
    FastestClock restarted = on("other");
    restarted.handle("coordinator", coordinator.tell(now), _ -> {});

    assertThat(restarted.micros()).isEqualTo(now + 2 * SECOND);
  }

  @Test
  void aClockThatIsPutRightCountsUntilItsDatesHavePassed_whateverOthersRemember() {
    hearFast(60 * SECOND);
    long dated = now + 60 * SECOND;
    FastestClock fellow = on("other");
    fellow.handle("coordinator", coordinator.tell(now), _ -> {});
    for (int second = 0; second < 80; second++) {
      now += SECOND;
      hearFast(0);
      coordinator.handle("other", fellow.tell(now), _ -> {});
      assertThat(coordinator.micros()).isGreaterThanOrEqualTo(dated);
    }

    assertThat(coordinator.micros()).isEqualTo(now);
  }

  @Test
  void aNodeThatHasLeftIsForgotten() {
    hearFast(2 * SECOND);
    coordinator.retain(Set.of("coordinator"));
    now += 3 * SECOND;
    var _ = coordinator.tell(now);

    assertThat(coordinator.micros()).isEqualTo(now);
  }

  @Test
  void aSlowClockDoesNotDateAnOrder() {
    coordinator.retain(Set.of("coordinator", "fast"));
    hearFast(-120 * SECOND);

    assertThat(dated().earliestMicros()).isEqualTo(now);
  }

  @Test
  void aClockThatNobodyHasHeardMayBeTenMinutesAhead() {
    coordinator.retain(Set.of("coordinator", "fast"));

    assertThat(dated().earliestMicros()).isEqualTo(now + 600 * SECOND);
  }
}
