package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairBudgetTest {
  private static final int CORES = 4;
  private static final double FLOOR_CORES = 1;
  private static final long MILLISECOND = 1_000_000;

  /** The system's nanoseconds may start anywhere, and wrap. */
  private long now = Long.MAX_VALUE - 3000 * MILLISECOND;

  private final RepairBudget budget = new RepairBudget(CORES, 2 * CORES, now);

  @Test
  void withNoLiveTrafficARepairHasEveryCoreAndNeverWaits() {
    for (int job = 0; job < 1000; job++) {
      assertThat(budget.startAt(now)).isEqualTo(now);
      budget.spent(CORES * 5 * MILLISECOND, now);
      now += 5 * MILLISECOND;
    }
    assertThat(budget.cores()).isEqualTo(CORES);
  }

  @Test
  void delayedRequestsShrinkItToTheFloorAndItGrowsBack() {
    serve(2, false);

    serve(50, true);
    assertThat(budget.cores()).isEqualTo(FLOOR_CORES);

    serve(2, true);
    assertThat(budget.cores()).isEqualTo(CORES);
  }

  @Test
  void aWaitIsCountedOnce_howeverManyWorkersShareIt() {
    serve(2, false);
    serve(50, true);
    long before = budget.throttledNanos();
    budget.spent(100 * MILLISECOND, now);

    long wait = budget.startAt(now) - now;
    var _ = budget.startAt(now + 1);

    assertThat(budget.throttledNanos() - before).isPositive().isEqualTo(wait);
  }

  @Test
  void butNotWhileJobsFindFreeCores() {
    serve(2, false);
    double most = budget.cores();
    budget.ran(10 * MILLISECOND, 11 * MILLISECOND);
    serve(50, true);
    assertThat(budget.cores()).isEqualTo(most);

    budget.ran(10 * MILLISECOND, 40 * MILLISECOND);
    serve(50, true);
    assertThat(budget.cores()).isLessThan(most);
  }

  @Test
  void anOperatorCanRaiseTheFloorInMidRepair() {
    serve(2, false);
    serve(50, true);
    budget.setPercent(75);
    serve(50, true);
    assertThat(budget.cores()).isEqualTo(3 * FLOOR_CORES);
  }

  @Test
  void aDelayThatRequestsHadAnywayIsNotHeldAgainstTheRepair() {
    serve(50, false);
    serve(50, true);

    assertThat(budget.cores()).isEqualTo(CORES);
  }

  @Test
  void aNodeThatStartsAmidARepairBlamesItOnlyOnceItHasWarmedUp() {
    serve(50, true);
    assertThat(budget.cores()).isEqualTo(CORES);

    now += RepairBudget.STARTING_NANOS;
    serve(50, true);
    assertThat(budget.cores()).isEqualTo(FLOOR_CORES);
  }

  @Test
  void oneSlowRequestAmongManyDoesNotShrinkIt() {
    serve(2, false);
    for (int period = 0; period < 100; period++) {
      now += RepairBudget.PERIOD_NANOS;
      budget.startAt(now);
      for (int request = 0; request < 50; request++) {
        budget.served((request == 0 ? 80 : 2) * MILLISECOND, now);
      }
    }

    assertThat(budget.cores()).isEqualTo(CORES);
  }

  @Test
  void atTheFloorJobsStillGetTheirShare() {
    serve(2, false);
    serve(50, true);
    long start = now;
    for (int job = 0; job < 1000; job++) {
      awaitStart();
      now += 2 * MILLISECOND;
      budget.spent(2 * MILLISECOND, now);
      budget.served(50 * MILLISECOND, now);
    }

    assertThat(2000.0 * MILLISECOND / (double) (now - start))
        .isCloseTo(FLOOR_CORES, withinPercentage(2));
  }

  @Test
  void aVeryLongJobDoesNotSilenceTheNext() {
    serve(2, false);
    serve(50, true);
    budget.spent(60_000 * MILLISECOND, now);

    assertThat(awaitStart()).isBetween(1L, RepairBudget.QUIET_NANOS / 2);
  }

  @Test
  void jobsUseSpareTimeBeyondTheFloor_andSoonHaveTheFloorAgain() {
    serve(2, false);
    serve(50, true);
    budget.exceedWhile(() -> true);
    for (int job = 0; job < 1000; job++) {
      assertThat(awaitStart()).isZero();
      budget.spent(10 * MILLISECOND, now);
    }

    budget.exceedWhile(() -> false);
    assertThat(awaitStart()).isBetween(1L, RepairBudget.QUIET_NANOS / 2);
  }

  /** Returns how long a job has had to wait, while requests were slow. */
  private long awaitStart() {
    long since = now;
    for (long next; (next = budget.startAt(now)) != now; ) {
      now = next;
      budget.served(50 * MILLISECOND, now);
    }
    return now - since;
  }

  @Test
  void aFollowerSeesARepairInItsLeadersBatches() {
    budget.follow(putInto(Spaces.ROWS), now);
    assertThat(budget.isRepairing(now)).isFalse();

    budget.follow(putInto(Spaces.ofEpoch(2)), now);
    assertThat(budget.isRepairing(now)).isTrue();
    assertThat(budget.isRepairing(now + RepairBudget.BETWEEN_DRAFTS_NANOS)).isFalse();
  }

  private static Batch putInto(int space) {
    var put = new Batch.Put(space, new byte[1], new byte[1]);
    return new Batch(2, 1, List.of(put), List.of(), List.of(), 0);
  }

  /** For a hundred periods, with or without jobs. */
  private void serve(long millis, boolean repairing) {
    for (int period = 0; period < 100; period++) {
      now += RepairBudget.PERIOD_NANOS;
      if (repairing) {
        budget.startAt(now);
      }
      budget.served(millis * MILLISECOND, now);
    }
  }
}
